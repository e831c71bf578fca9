# A put could name another member's lease, or probe a key that it may not read
Area: writes

**Found by** independent model testers, on real processes with no fault.

**How it showed.** `Lock` with the holder's lease ID returned the holder's lock to another member. A member with only a write grant learned
whether a key existed from the error of a transaction that applied nothing.

**Cause.** The owner of a lease was checked only if the key's lease changed. A put that keeps a value or lease reads the key, but needed no read grant.

**Fix.** Every put that names a lease checks it. Keeping a value or a lease needs a read grant.

**Cost.** A member that may write a key but not read it can no longer use `--keep-lease`, `ignore_value` or `ignore_lease` on it.

**Tests.** `TestPutMayNotNameTheLeaseOfAnotherMember` and `TestPutThatKeepsAValueOrLeaseNeedsAReadGrant` in `internal/state/kv`.
