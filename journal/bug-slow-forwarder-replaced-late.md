# A forwarder with a full uplink was replaced late
Area: consensus

**Found by** CI. `TestSlowForwarderIsReplaced` failed once, with a write p99 of 96 ms against a limit of 85. It then passed 48 times in a row.

**Cause.** A build that recorded the routes on each tick showed this order of events in a failed run.

1. The leader's attempt at direct appends filled its uplink, so it chose forwarders again. It chose the slow voter, which showed no queue while it only sent acknowledgements.
2. The voter behind it reported the queue between them after 220 ms. The leader waited for the forwarder's own report, which was in that queue, and took 550 ms.
3. The two exchanged their roles, but the site was 100 entries behind before the queue had drained. The acknowledgements of the slow voter then took over 100 ms,
   so the leader abandoned the new route and sent those entries again. That filled its uplink, and delayed the writes of every site.

**Fix.** The report of the voter behind the forwarder counts too, if it arrives while only the leader's link to the forwarder is congested. An earlier
report does not count, because it may be about that voter's own uplink. The exchange now follows after 220 ms. No message or format changes.

**Tests.** `TestRecipientReportReplacesAForwarderWithAFullUplink` fails without the fix. `TestEarlierRecipientReportKeepsTheForwarder` fails if any report
of the last 100 ms counts. The simulations ran on 4 busy cores, with `GOMAXPROCS` from 1 to 8. The limit is 50 ms above the control's p99.

| `TestSlowForwarderIsReplaced`, one subtest in each run | Before | After |
|---|---|---|
| Failed runs | 5 of 112 | 0 of 132 |
| Highest p99 above the control's | 72 ms | 30 ms |
| Failed runs with a patch that prefers the slow voter of one site in step 1 | 7 of 32 | 0 of 24 |

The three other tests of `uplink_test.go` passed 6 of 6 runs each, before and after, with similar margins. This was not measured on real processes.

**What remains.** The leader still cannot tell late acknowledgements from a slow route, so step 3 can follow a longer queue. It did not occur in any traced run with the fix.
