# `log read --until` omitted a write in flight
Area: clients

**Found by** an independent model tester. With the followers paused for 200 ms, an event was in neither `--until T` nor `--since T` in half of the attempts.

**Cause.** The read ended at the current log index. The leader sets a write's time before the commit, so a write with an earlier time could get a later index.

**Fix.** The command first sends a write that changes nothing and needs no grant, the revocation of lease 0. Every leader answers it after the earlier batches.
It waits up to 5 s for the leader's clock to reach the time, and says so if the time is further ahead. If that write fails and the time is within the last minute, the read fails.

**Cost.** One write with no log index for each such read. A local read and one with `--max-staleness` may lag, as before.

**Tests.** `TestReadUntilATimeIncludesAWriteInFlight` and `TestReadUntilAFutureTimeWaitsOrSaysSo`.
