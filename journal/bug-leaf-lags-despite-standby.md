# A busy leaf sometimes lags when a feed server fails
Area: feed

**Found by** the scenario `feed-servers`, with a worst leaf's p99 of 313 ms against its limit of 250 ms.

**Measured** on one machine with 32 cores, with five copies of the scenario at once, which makes the limit harder to meet than one copy does. The two builds alternated.

| Build | Runs | Median p99 | Above 250 ms | About 2 s |
|---|---|---|---|---|
| Version 3 | 25 | 204 ms | 4 | 1 |
| Version 4 | 25 | 201 ms | 7 | 2 |

Twenty more runs logged each change of a leaf's sources, and showed two causes. The first failure had no such log, so its cause is not known.

**First cause.** A leaf that starts before the feed servers of its site attaches to another site. It drew its standby from any site but its own, so both streams could end with one site. That gave all three lags of 1.7 s.
A neighbor in another site now avoids the upstream's site too, where a third one exists. That costs nothing. `TestLeafOnARemoteFeedServerDrawsItsStandbyFromAThirdSite` shows it.

**Second cause.** With the first fix, 1 of 20 runs still failed, with four copies at once. The leaf's standby had itself lagged until 0.9 s before its upstream was paused, and the leaf chose it only 0.8 s after the pause.
A replay of the two faults in simulated time, with 1 KB values, showed that in 2 of 120 runs, with lags of 567 and 907 ms. The standby had every entry, but its staleness was 4.7 s, so it refused pulls. Two things added up:

- When the delay of a node's link rises by 600 ms, all its sources fall silent together. The node left each one after 300 ms for the next, which was as silent, and each new pull began with the pacer's first window. Its lag grew to 3.3 s.
- Only the upstream lowers the staleness. Its heartbeats waited behind paced entries, and a paused stream needs two pings for each claim. So the staleness fell about 1 s after the node had caught up from a neighbor.

**Fix.** A silent source is replaced only by one that has sent something during that silence. That alone lowered the standby's lag to 1.8 s in the traces that I read, and left 4 of 120 runs above 400 ms.
A stale node now also accepts pulls while it receives new entries without lag, up to a staleness of 10 s. The refusal guards against a history that a forced recovery has replaced, and such a history has no new entries.
With both, 0 of 100 runs, with values of 300 bytes, were above 400 ms.

**Wrong guess.** I first took the extra two round trips of a pull with 1 KB values for a fault. They come from the send window of an idle connection, which is TCP's initial window, and stay.

**Cost.** Without writes, a neighbor announces only twice a second, so a source that has more and falls silent is left up to 350 ms later.

**Tests.** `TestSilentSourceIsNotReplacedByAnotherSilentOne` and `TestStaleStandbyAcceptsPullsOnlyWhileItReceivesNewEntries`. An ordinary switch still gives a longest lag of 250 to 300 ms.
