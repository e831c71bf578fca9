# One archive took the backups of two successors
Area: backup

**Found by** an independent model tester. After two `recover --from` of the same backup, `backup --archive` added the second successor's backup to the first one's URL, and `restore --archive` then restored the abandoned history.

**Cause.** The archive told histories apart by the cluster ID and the founding index. That index follows from the base, so all successors of one base have the same.

**Fix.** The catalog has each backup's term. Two positions from the founding index on are of different histories if the step of a recovery separates their terms. A successor's first term comes from the clock, so this needs no new state.
The archiver checks that for each segment until it has passed the founding index, and so do `backup --archive` and the replay of a restore.

**Cost.** One more field in the catalog, which no release has written.

**Test.** `TestArchiveRefusesASecondSuccessorOfTheSameBase`.
