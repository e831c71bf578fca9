# `undo` could not revert many keys under a low request limit
Area: backup

**Found by** an independent model tester. With a `max_request_bytes` of 256 KiB, the `undo` of a delete of 450 keys of 1 KB exited with 4, and so did the command that it advised.

**Cause.** `undo` filled each write to 512 KiB, whatever the cluster's limit was.

**Fix.** If the cluster refuses a write of several keys as too large, `undo` halves the number of keys in the next write, and doubles it after each success.
The first fix never raised that number again, so an independent model tester saw 5,000 writes for 5,000 small keys after two large ones.

**Cost.** Under such a limit, about one refused request for each write. Those keys are reverted in several writes, not atomically.

**Left.** An import accepts values above any request limit, and no write can put one back. `undo` then stops and names the key and the limit, but `--dry-run` does not foresee it,
and the command that it advises stops at the same key.

**Test.** `TestUndoSplitsAWriteAboveALowRequestLimit`.
