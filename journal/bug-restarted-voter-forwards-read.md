# A restarted voter passed serializable reads to a voter that lagged
Area: clients

**Found by** an independent model tester, with a history checker. A voter reported revision 608 before its restart, and revision 405 with an older value after it.

**Cause.** A voter that lags passes point reads of etcd callers to another voter, with the highest index that it has shown as their floor. That floor is in memory. After a restart only the catch-up
protects the reads, and the decision to forward came before the check for it.

**Fix.** A local read is forwarded only once the replica is readable. A linearizable read needs no floor, and is still forwarded.

**Cost.** Such a voter refuses these reads until it has caught up, like its other local reads.

**Test.** `TestRestartedVoterForwardsOnlyLinearizableReads`.
