# A range delete of long keys was refused below its limit
Area: clients

**Found by** a reviewer, who reran a model tester's comparison with etcd.

**How it showed.** A prefix delete of 3,000 keys of 4 KB was refused for its "compares and reads", although it had none. The documented limit is 16 MiB.

**Cause.** The scan of a delete is charged to [the read budget of a write](bug-scan-in-write.md). The delete returned the fixed work of each key
to that budget, but not the work of its bytes, so it failed at 8 MB of keys.

**Fix.** It returns both. Previous values still count as reads.

**Cost.** One request can again delete 16 MiB of keys while other writes wait.

**Test.** `TestDeletedKeysDoNotSpendTheReadBudget`.
