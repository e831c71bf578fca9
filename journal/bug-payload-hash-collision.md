# Two payloads with one hash crashed every voter
Area: writes

**Found by** an independent model tester, with a birthday search of 8 minutes.

**How it showed.** A second put under one request ID was acknowledged and never applied. A transaction that collided with a put stopped each
node that served it, with an index out of range.

**Cause.** An outcome stored only 64 bits of the payload's SHA-256, and the etcd front end indexed the replayed outcome by the new request's operations.

**Fix.** From cluster version 2 on, an outcome stores the whole digest. Outcomes of version 1 still deduplicate by their 64 bits, so a node
also checks that a forwarded request's outcome has a result for each operation, and reports a conflict otherwise.

**Cost.** Each named outcome takes 24 more bytes of log and disk. Until the cluster version rises, a caller can still make two of its own puts collide.

**Tests.** `TestPayloadsWithTheSameShortDigestConflict` and `TestOutcomeOfVersion1ForACollidingPayloadIsRefused` in `internal/state/kv`.
