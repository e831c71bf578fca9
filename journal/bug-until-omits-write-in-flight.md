# `log read --until` omitted a write in flight
Area: clients

**Found by** an independent model tester. With the followers paused for 200 ms, an event was in neither `--until T` nor `--since T` in half of the attempts.

**Cause.** The read ended at the current log index. The leader sets a write's time before the commit, so a write with an earlier time could get a later index.

**Fix.** The command first renews lease 0, which never exists. Every leader refuses that only after the earlier batches have committed, and one of version 4 needs no grant and no entry for it.
It waits up to 5 s for the leader's clock to reach the time, and says so if the time is further ahead. A time more than a minute ago needs neither.

My first version revoked lease 0, which a member with no write grant may not do, so its read failed. I had trusted a comment, and tested only as an admin.

**Cost.** One more round trip for each such read. A client that reaches no leader gets only a note, after up to 10 s, and so does a member with no write grant under an older leader. A local read and one with `--max-staleness` may lag, as before.

**Tests.** `TestReadUntilATimeIncludesAWriteInFlight` and `TestReadUntilAFutureTimeWaitsOrSaysSo`.
