# A restore deleted an empty key of a small lease
Area: backup

**Found by** an independent model tester. [The second fix](bug-restore-deletes-unmarked-keys.md) left it open.

**How it showed.** At cluster version 1, the empty key `truck/7` was put on the lease 7. A restore deleted it.

**Cause.** The restore took every empty and unmarked key `NAME/LEASE` for a lock.

**Fix.** Of a lease below 2^48, a restore deletes only a key that is known to have joined a queue. Every unmarked key stays, with a new token.

**Cost.** A real lock or candidate with such a key delays its successor until its lease ends (`small_lease_election`). That lease cannot be renewed,
`peerlog lease revoke` ends it at once, and the old token guards nothing.

**No rule avoids both.** In one execution, the lease 7 locks `truck`, or campaigns for it. In another, a program puts `truck/7` on the lease 7 with the same value.
Version 1 and etcd store the same state for both, so the backups are equal. The first needs the key deleted, and the second needs it kept.

**Tests.** `TestRestoreKeepsUnmarkedValuesWithNewTokens` and `TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue`.
