# A starved leader took its links for full
Area: consensus

**Found by** the scenario `slow-machines` in CI: with three slow voters the write p99 was 142.5 ms, against a limit of 81.1 ms.

**Cause.** The phase before gives every voter a tenth of the CPU. The leader's pings were then late on every link, and its logs show that it took its uplink
for full. It sent each site's appends through one forwarder, and held that route for three times the length of the episode, so through the next phase. A
forwarder that was one of the slow voters then delayed a healthy voter, which the quorum needed. A delay of up to 100 ms does not fail a route.

**Fix.** A leader whose last sample shows starvation, by the rule that the handover uses, counts no congestion and ends the episode.

**Cost.** A leader that has both no CPU and a full uplink sends every copy itself. On an uplink that is really full, a slow forwarder still delays the voter behind it.

**Test.** `TestStarvedLeaderDoesNotTakeItsLinksForFull` in `internal/replication/consensus/core`.
