# `log read` from a future index exited with 0
Area: clients

**Found by** an independent model tester. A consumer with a wrong index or cursor got no events and no error.

**Cause.** The command ends at the current index, and an end below the start counted as an empty range.

**Fix.** A start beyond the next index is an error. With `--local`, that is the node's next index.

**Test.** `TestLogReadFromTheFutureFails`.
