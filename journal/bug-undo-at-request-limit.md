# `undo` could not restore a value near the request limit
Area: backup

**Found by** an independent model tester. A key and value of exactly `max_request_bytes` were overwritten. `undo` exited with 4, and so did the command that it advised.

**Cause.** The write of `undo` repeats the key in its compares, which counted toward the limit.

**Fix.** A write with the marker of `undo` and one operation may exceed the limit by the keys of three compares. Its operation must still fit.

**Cost.** Such a request can be 12 KiB larger. A node of an earlier build still refuses it.

**Test.** `TestUndoRestoresAValueAtTheRequestLimit`.
