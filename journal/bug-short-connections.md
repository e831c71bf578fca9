# No long message arrived on connections that carried under 100 KB
Area: transport

**Found by** an independent model tester. Behind a proxy that closed each connection after 60 KB, a read or write of 400 KB failed after 5 s.

**Cause.** The multiplexer discarded an incomplete segment of up to 64 KiB, and the reader an incomplete frame of up to 32 KiB, so nothing was left to [resume from](bug-message-outlasts-connection.md).

**Fix.** The multiplexer passes a segment's bytes on before it waits for more, and the reader keeps an incomplete frame.
That passed in the simulation, but real processes still gave up: on a fast link, progress did not restart the retry timeout. A stream that gets further than the earlier ones now does.

On real processes, a read and a write of 400 KB together took 11 s with connections of 60 KB, and 38 s with 40 KB.

**Left.** With 30 KB they fail (`short_connections`). TLS releases only whole records of 16 KiB, and a chunk can span two. Smaller records would lower that limit, but not remove it.

**Cost.** The wire format is the same. `BenchmarkThroughput` showed no difference above its noise in three runs.

**Test.** `TestLongMessagesArriveOnShortConnections` in the simulation.
