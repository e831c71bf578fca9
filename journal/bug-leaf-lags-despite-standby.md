# A busy leaf sometimes lags when a feed server fails
Area: feed

This bug is partly open.

**Found by** the scenario `feed-servers`, with a worst leaf's p99 of 313 ms against its limit of 250 ms.

**Measured** on one machine with 32 cores, with five copies of the scenario at once, which makes the limit harder to meet than one copy does. The two builds alternated.

| Build | Runs | Median p99 | Above 250 ms | About 2 s |
|---|---|---|---|---|
| Version 3 | 25 | 204 ms | 4 | 1 |
| Version 4 | 25 | 201 ms | 7 | 2 |

Twenty more runs logged each change of a leaf's sources, and showed two causes. The first failure had no such log, so its cause is not known.

**First cause, fixed.** A leaf that starts before the feed servers of its site attaches to another site. It drew its standby from any site but its own, so both streams could end with one site. That gave all three lags of 1.7 s.
A neighbor in another site now avoids the upstream's site too, where a third one exists. That costs nothing. `TestLeafOnARemoteFeedServerDrawsItsStandbyFromAThirdSite` shows it.

**Second cause, open.** In one run the leaf's standby had itself lagged until 0.9 s before its upstream was paused, and the leaf chose it only 0.8 s after the pause. By reading, that server was still stale, and so refused pulls.
With the fix, 1 of 20 runs failed, again at the pause, with four copies at once. Without it, 6 of 20 had failed, with five at once.
An ordinary switch gives a longest lag of 250 to 300 ms, which leaves the p99 little margin.
