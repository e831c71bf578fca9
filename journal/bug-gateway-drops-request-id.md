# The JSON gateway made a call without its request ID
Area: clients

**Found by** two independent model testers. A put under `/v3/` with the ID `assign-köln-17`, or with any ID in the header `Request-Id`, applied again when it was repeated, and overwrote a later value.

**Cause.** The gateway turns headers into gRPC metadata. It skips a value that is not printable ASCII, and knows only the header with its own prefix. `/v1/` had its own code, which took both.

**Fix.** One function resolves the ID of every call of the etcd listener. The gateway passes both headers on as binary metadata. Equal values count as one, and different ones are refused.

**Cost.** None was measured.

**Tests.** `TestEachFormOfRequestIDAppliesOnceThroughEachPairOfInterfaces` and `TestGatewayRefusesARequestIDThatItCannotUse`.
