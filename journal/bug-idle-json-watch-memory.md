# An idle JSON watch kept the memory of its last event
Area: clients

**Found by** an independent model tester, with no fault. Four JSON watches on a leaf had read an event of 1.4 MB. A read of that value then failed after 10 s, and the leaf closed two of the watches.

**Cause.** The gateway counted a response until the next one of its call. An idle watch or `Observe` therefore looked like a client that had stopped reading.

**Fix.** The gateway releases the response when it asks for the next one, which it does only after the flush.

**Test.** "an idle JSON watch does not hold its last event" in `TestConnectionMemory`.
