# A restore kept an election of the npm package etcd3
Area: backup

**Found by** an independent model tester. A led at the backup, and B took over. After the restore, a write with A's token applied, and no new candidate was elected.

**Cause.** `etcd3` ends a candidate's key with the lease ID in decimal. The restore matched only hexadecimal.

**Fix.** The restore also ends a lease of at least 2^48 that has the key `election/NAME/LEASE` in decimal, with or without a namespace.
The suffix alone is not enough, because service registries end their keys with it too.

**Cost.** Data with exactly that form is deleted with its lease.

**Limit.** An election is not recognized if its namespace ends with a letter, as in `selection/` (`npm_election_in_restore`). The package's `lock(NAME)` is not released either.
It creates an empty key on a new lease if the key is missing, exactly as a program does that records a processed message for a day.
Both send the same requests, so no mark could separate them. Renewals do not either, because a backup can precede the first one, and a presence key is renewed too.
Deleting every such key was rejected: it would lose that data to save a wait of one TTL (`npm_lock_in_restore`).

**Test.** `TestRestoreEndsElectionsOfNpmEtcd3` in `kv`.
