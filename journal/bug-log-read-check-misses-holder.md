# `log read` still printed half a transaction on an unstable link
Area: clients

**Found by** an independent model tester. The link to the only voter with the older log was down, up for one batch, and down again.
The command printed an append without the put of its transaction, and exited with 0.

**Cause.** The [check that an index has only events](bug-log-read-omits-puts.md) searched all voters, and that search also ends as compacted if the holder is unreachable.

**Fix.** The check asks only the node that sent the events.

**Cost.** If that node becomes unreachable just then, the command fails, also for events that a restore kept.

**Test.** `TestWatchOnItsStoppedSourceIsNotReportedAsCompacted` covers the check, but not the timing of the whole command.
