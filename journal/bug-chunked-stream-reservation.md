# A JSON stream kept every byte that it had sent reserved
Area: clients

**Found by** an independent model tester, with no fault. After 87,000 renewals on each of three keep-alive streams, a leaf refused other callers' puts,
and then ended a stream with "context canceled".

**Cause.** The [reservation of a chunked body](bug-chunked-body-reservation.md) and the limit on its size counted the whole body, which a stream never ends.

**Fix.** Both count from the last complete message. The reservation stays at the largest message, as the decoder's buffer does. A refused stream reports the overload.

**Cost.** None.

**Test.** `TestChunkedStreamOutlastsTheLimitsOfOneMessage` in `internal/server/etcdapi`.
