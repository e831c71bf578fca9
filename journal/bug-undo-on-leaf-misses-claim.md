# `undo --node LEAF` missed a claim, and lost its job
Area: backup

**Found by** an independent model tester. An admin undid a wrong put of a claimed job's key on a leaf. The command reported success, and the job never returned.

**Cause.** `undo` searches each of the caller's read prefixes for the claim. The leaf refused a prefix that was wider than its own, and that counted as "no claim".

**Fix.** The refusal ends the command before it writes.

**Cost.** With a grant that is wider than the leaf, the creation of a key that had been deleted before must be undone through another node.

**Test.** `TestUndoFailsOnALeafThatMayLackAClaim`.
