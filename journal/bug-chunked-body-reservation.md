# One chunked JSON watch made a leaf refuse other calls
Area: clients

**Found by** an independent tester of the clients. Beside one idle watch of 50 bytes, a leaf answered a chunked read with 429.

**Cause.** The gateway reserved the largest possible body, 4 MiB, for a body of unknown length, until the call ended.

**Fix.** The reservation grows as the body is read. A body that exceeds the share ends its call as overloaded, before a unary call
is sent.

**Test.** `TestChunkedBodyReservesWhatHasArrived`.
