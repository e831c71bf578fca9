# A test expected one voter to win among four equal logs
Area: testing

**Found by** repeated runs of the tests. `TestRecoveryQuorumElectsTheBestLog` failed about once in 1,000.

**Cause.** The test was wrong. It required the voter that started with the best log to lead. The failing run's log shows that the other three had copied that log 3 s before the election, as R8 says.

**Fix.** The test now requires that the elected leader has exactly that voter's writes, which it records before there is a leader. Its faults and timing are unchanged.
