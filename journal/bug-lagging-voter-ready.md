# A voter that was 11 s behind reported that it was ready
Area: consensus

**Found by** an independent model tester. Reads through it took over 3 s.

**Cause.** Readiness ignored a voter's lag.

**Fix.** A voter compares its applied index with the commit index of 125 ms ago, and the leader tells one whose appends are late. See
[lagging-voters](lagging-voters.md).

**Cost.** A new message between voters. An etcd watch stays on a voter that lags.

**Tests.** `TestClientsLeaveALaggingVoter` and `TestReadinessOutlastsAnElectionAndEquallySlowVoters`.
