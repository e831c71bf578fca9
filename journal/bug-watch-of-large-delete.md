# One watch and one range delete exhausted every voter's memory
Area: clients

**Found by** an independent model tester and a model review. With previous values, a delete of 2 GB took all seven voters past 8 GB in 35 s. At 140
MiB the watch retried for ever with no error.

**Cause.** One log index was one response, and the client took an oversized message for a lost connection.

**Fix.** A large log index arrives in parts or is refused, and the client does not retry an oversized response.

**Cost.** Parts need protocol version 2. `WatchBatches` fails above 256 MiB unless it accepts parts.

**Tests.** `TestLargeLogIndexIsSplitOrRefused`, `TestWatchDoesNotRetryOversizedResponse` and `TestWatchOfLargeDelete`.
