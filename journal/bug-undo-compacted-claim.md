# `undo` lost a job whose claim had left the log
Area: backup

**Found by** an independent model tester. [An earlier fix](bug-undo-unreadable-claim.md) left it open.

**How it showed.** A job was claimed, and the log was compacted. A wrong put superseded the job, and the claim's lease ended. `undo` deleted the key and reported success.

**Cause.** Only the write of the claim links the two keys, and no claim in the log counted as no claim.

**Fix.** The end of the claim follows the wrong put, so it is in the log. If a lease has ended there with a key that is older than the log, a key that was created earlier
is `claim-unknown`, and `undo` refuses it. The command repeats that search after its writes, and exits with 5 if such a lease has ended meanwhile.
It also deletes a key that was created and deleted again, which lets the job of a live claim return.

`undo` cannot restore the job, because its value has left the log too. The leader could keep every superseded job, but nothing bounds how long an `undo` may need it.

**Cost.** Once the log is compacted, the undo of a creation reads the events of all keys since the selection. The end of any old lease refuses it, whether or not that had a claim.
A caller or node that cannot read every key is always refused. `del` deletes such a key.

**Test.** `TestUndoLosesNoJobWhoseClaimHasLeftTheLog`.
