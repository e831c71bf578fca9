# A local read could show a lease that the client had seen end
Area: clients

**Found by** a model that read the code. It has been shown only in a test with fake nodes.

**Cause.** A renewal that the spare transport answered raised only the spare client's read floor. So after `ErrLeaseNotFound`, a local `GetLease` could still find the lease on a node that lagged.

**Fix.** The primary client adopts that floor before the caller sees the result.

**Test.** `TestLocalLeaseReadReflectsARefusalOnTheSpareConnection`.
