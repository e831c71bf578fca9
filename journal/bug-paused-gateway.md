# A paused feed server could pass on an attempt after the request ID was forgotten
Area: feed

**Found by** a model reviewer, by reading.

**Cause.** A client sends no attempt near the end of its request ID's window, and allows a quarter of the window for the transit. A feed server that passes
a leaf's writes on is part of that transit, and can hold an attempt for as long as it is paused. Unlike a relay or a tunnel, it may then send the attempt on a new connection.

**Rule.** A named attempt through a feed server carries a committed cluster time from before it was sent. The leader refuses it once a quarter of the ID's window has passed,
or a quarter of the hour for which it keeps a [fence](write-fence.md), whichever is shorter. The refusal has the current time, with which a leaf that still waits repeats the attempt.
The cluster clock never runs faster than real time, and the same clock expires the outcome and the fence. So the rule needs no retention, and no clock on the leaf or the feed server.

| Option | Verdict |
|---|---|
| The feed server refuses attempts after a pause | It cannot tell the age of the bytes in a socket. |
| The leaf raises its fence before it retries a named write | The first fix. A fence is kept for an hour. And a leaf that restarts has a new fence, so a pause of 35 s was enough. |
| The leaf extrapolates the cluster time with its own clock | It would save the refusals. But the cluster clock stands still without a leader, and returns to the last logged time at an election, so the bound would also need the term. Not built. |
| A time that the leader has reported | Chosen. |

**Cost.** A leaf's named write takes a second round trip if its last such refusal is older than the bound: 15 minutes, or 7.5 s for the shortest window. A write whose upload takes longer than the bound fails.

**Result.** `experiments/pausedgateway/run.py` stops a feed server for 35 s while 64 callers write through its leaf with a window of 30 s. The table counts the runs in which a put applied twice.
The resumed server usually notices its closed connections first, so these few runs show the bug, and do not prove its absence.

| Build | The leaf retries | The leaf restarts, and the callers retry |
|---|---|---|
| No fix | 1 of 5 | 1 of 5 |
| The higher fence | 0 of 5 | 2 of 15, with 21 and 59 puts |
| The bound in cluster time | 0 of 5 | 0 of 15 |

**The refusal ended slow writes.** At first it counted as a failure. A write that had waited for its stream, and whose upload took more than the retry timeout of 5 s, then failed with no second attempt.
The first three such refusals of a write now restart that timeout. A model tester sent these puts, with a window of 30 s, through an idle leaf with a simulated uplink of 32 KiB/s. Each figure is from one run.

| Concurrent puts | Time with no request ID | Failed before | Failed now | Time now |
|---|---|---|---|---|
| 1 of 200 KiB | 6.4 s | 1 | 0 | 12.8 s |
| 20 of 10 KiB | 6.5 s | 6 | 0 | 13.0 s |
| 40 of 10 KiB | 13.0 s | 23 | 0 | 25.0 s |
| 300 of 1 KiB | 10.1 s | 128 | 0 | 21.8 s |
| 1 of 300 KiB, which exceeds the bound | 9.6 s | 1 | 1 | 38.4 s |

On real processes, that tester paused each feed server for 9 s and restarted each voter. None of 3,825 such puts failed or applied twice. A lock, and puts after idle times and a restart of all voters, passed too.

**What no node can bound.** An etcd request has no cluster time. A paused node that the caller itself has connected to can hold it, as [any late call](bug-late-etcd-calls.md), so a window must outlast that pause.

**A wrong guess.** A simulation that delayed the leaf's link by 12 s passed without the fix, so it was not kept.

**Tests.** `attempt_age_test.go` in `internal/state/kv` has the rule, and `gateway_test.go` in `rpc` has the leaf and the feed server. `gateway_delay_test.go` in the simulation has idle times and a slow link.
