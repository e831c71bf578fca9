# A restore deleted the data of a small lease from cluster version 1
Area: backup

**Found by** an independent model tester. [The first fix](bug-restore-ends-small-lease.md) left it open.

**Symptom.** At cluster version 1, `truck/7` was put with a value on the lease 7. A restore ended that lease, and deleted all of its keys.

**Cause.** Nothing records whether a lock wrote a key of version 1 or of etcd, so the restore assumed that one did.

**Fix.** A restore no longer ends a lease with an ID below 2^48, which neither peerlog nor, in practice, etcd generates. Its holder learns of the loss at its first renewal.
Of that lease, it deletes only a key that joined a queue at version 2, or that is unmarked and empty, as every lock of the first release and of etcd is.
An unmarked key with a value is put again with a new create index, so no old token holds. The new indexes are distinct and in the old order, so an election has one leader.

| Rejected | Reason |
|---|---|
| Keep the key as it is | The guarded write of a leader that resigned after the backup would apply. |
| Decide by the version, or by the other keys of the lease | `Proclaim` raises the version, and the lease of a real lock may have any other keys. |

**Left.** An empty key has the same bytes as a lock, and was deleted until [a later fix](bug-restore-deletes-empty-key.md). A candidate has the same bytes as data, and delays its election until its lease ends.

**Cost.** A kept key gets new indexes and its next version. The attachment of a key that joined has a new mark.

**Tests.** `TestRestoreKeepsUnmarkedValuesWithNewTokens` and `TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue`.
