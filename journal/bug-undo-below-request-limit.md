# `undo` could not revert many keys under a low request limit

**Found by** an independent model tester. With a `max_request_bytes` of 256 KiB, the `undo` of a delete of 450 keys of 1 KB exited with 4, and so did the command that it advised.

**Cause.** `undo` filled each write to 512 KiB, whatever the cluster's limit was.

**Fix.** If the cluster refuses a write of several keys as too large, `undo` halves the number of keys in each write.

**Cost.** Up to nine refused requests. Those keys are reverted in several writes, not atomically.

**Left.** An import accepts values above any request limit, and no write can put one back. `undo` then exits with 4 and names the limit, but `--dry-run` does not foresee it.

**Test.** `TestUndoSplitsAWriteAboveALowRequestLimit`.
