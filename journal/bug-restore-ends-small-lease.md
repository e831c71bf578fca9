# A restore deleted the keys of a lease that held no lock
Area: backup

**Found by** an independent model tester, from the code. On a real node, the lease with the chosen ID 7 had the keys `truck/7` and `route/a`, and a restore deleted both.

**Cause.** A restore ends each lease that has a key of the form `NAME/LEASE`. With a small ID, an ordinary key has that form by coincidence.

**Fix.** The leader marks the attachment of such a key as plain, and removes the mark when a transaction joins a queue with that key. A restore ignores marked keys.
Ignoring all small IDs was rejected, because a real lock with such a lease would survive, with its old token.

**Left.** A transaction that puts the missing key, and otherwise reads, is the request of etcd's `Campaign`, so it counts as a lock. So does a key that was put
at cluster version 1 or imported from etcd, because nothing records how it was made. [A later fix](bug-restore-deletes-unmarked-keys.md) narrows both.

**Cost.** One byte for each such key.

**Tests.** `TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue`. My first version expected exactly one compare in a join, and a real lock then survived a restore
on a real node. `TestRestoreReleasesTheLockOfEveryMode` therefore uses the requests of package `lock` itself.
