# Lists, sweeps and transfers of leases cost as much as the whole cluster
Area: locks

**Found by** an independent model tester, in four forms.

| Trigger | Effect |
|---|---|
| With 500,000 leases, a member that has none lists its leases 100 times at once. | All writes paused for up to 22 s, and SIGTERM took over 10 s. |
| With 200,000 leases, a client is removed, and then another one every 5 s. | The first kept its locks for as long as the removals went on. |
| 30,000 trucks get new keys. | The log grew by 2 GB in a minute. |
| A member with its whole share of leases rotates its key. | It got a second share, and no other member could lock. |

**Cause.** Nothing led from an owner to its leases. A list read the record of every lease, outside the scan slots and without its context. A sweep or a transfer visited every lease,
began again at each member change, and logged its whole list of keys in each step. Until it had finished, the leases of a former key counted against nobody.

**Fix.** From cluster version 4 on, each lease has a second system key, which starts with its owner. The leader builds these keys for an upgraded cluster in steps of 256.
A list reads only the keys of its caller. Every read of many leases also takes a scan slot, meters its memory and ends with its context, which is all that protects a cluster until it has the index.
A sweep or transfer takes turns between its owners, and logs no position: the keys that it has handled are gone from the index. The count of a member includes its former keys.

**Rejected.** An index in each node's memory needs no new state. But every node would have to read all records after each start and install, which is the cost to avoid.

**Cost.** A grant and a revocation each log one more change of 41 bytes, and each lease takes one more key of the index in memory.
The loopback etcd callers of a voter or follower with narrow grants still scan the keys of all leases, because they may use those of any former node.

**Tests.** `TestListOfLeasesReadsOnlyThoseOfItsCaller`, `TestReadsOfManyLeasesWaitForAScanSlotUntilTheirContextEnds`, `TestLeasesOfARemovedMemberEndWhileOthersAreRemoved`,
`TestStepsOfALeaseTransferDoNotLogItsRotations` and `TestLeasesOfFormerKeysCountTowardTheShare`. `TestLeaseIndexIsBuiltAfterTheUpgradeWhileLeasesChange` has the upgrade.
