# `key rotate` skipped a listed leaf, and `txn` refused a listed range
Area: clients

**Found by** two independent model testers. `key rotate` did not flush a leaf under `[nodes]`, so its pending write was rejected. The `txn` that `outbox list --json` printed for `del --end` could not be queued again.

**Cause.** The rotation looked only at the selected and the local leaves. The listing had the field `end`, which the parser lacked. The same held for a compare of a range.

**Fix.** The rotation flushes each listed leaf. Operations and compares take `prefix`, `end` and `end_base64`.

**Cost.** A rotation waits for the timeout of each listed leaf that does not answer.

**Tests.** `TestKeyRotationFlushesEachListedLeaf` and `TestListedRangesCanBeQueuedAgain`.
