# An outage of reads deleted events, or stopped the cluster for good
Area: storage

**Found by** an independent model tester, who saw in the code that reads of the history were retried with no delay.

**How it showed.** On three voters that had each returned by snapshot, `strace` made reads fail with `EIO` for 6 s while writes worked.

| Reads that failed | Result before | After |
|---|---|---|
| History segments | All voters deleted them: 0 of 20 events | 20 of 20 |
| The history manifest, at the start | The same | 20 of 20 |
| Every file of the replica, at the start | All voters moved their replicas to `damaged/`, and none served again | 20 of 20 |

A read-only remount cannot do this, because the probe's write fails.

**Cause.** The [earlier fix](bug-outage-deletes-history.md) took a synced write as proof that a failed read is a bad sector. The probe of the live log also
tested `data_dir`, although the log may be on another mount.

**Fix.** The probe runs in the directory of the failed file, and on Linux reads its file back from the device. No probe can prove that an error is permanent,
so an unreadable history segment is no longer deleted. It becomes a gap, and the store keeps trying to copy its entries from the file.
The file goes once other segments cover its whole range. Dropping it at the first copied piece was rejected: voters that can each read only a part would delete each other's rest.
The history manifest has a second copy. `restore --from-node` fails on an unreadable segment, where it would have omitted its events.

At first, readers were told that such a range was not retained, so `log read` exited with 0 and a backup omitted it. Now a reader waits or moves to another node,
and the node refuses to send a backup's events, until the file is readable, copied or deleted (`TestUnreadableHistoryIsNotReportedAsCompacted`).

**Left.** A live file that alone is unreadable for a second still moves the replica to `damaged/`.
A failed checksum still drops its whole segment.

**Cost.** Each change of the history writes one more small file, with two syncs. A read that meets a bad sector takes 2 s longer. A node whose two history manifests
are both unreadable does not start until they are readable or deleted. The manifest gains an optional list; no release has read that file.

**Tests.** `TestUnreadableHistoryReturnsAfterTheOutage`, `TestHistoryThatIsUnreadableAtTheStartStaysUntilItIsCopied`, `TestUnreadableHistoryManifestKeepsTheHistory`,
`TestOfflineReaderFailsOnUnreadableHistory` and `TestOutageOfReadsIsNotTakenForAnUnreadableSector`.
