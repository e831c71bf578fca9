# `undo` deleted a returned job if a node of the first release served its reads
Area: backup

**Found by** an independent model tester. A job returned from its claim after a wrong put of another key. `undo` of that range through such a follower deleted the job too, and exited with 0.

**Cause.** Only its writer tells the return of a job from a member's put. The first release reports no writers, and `undo` took an unknown one for a member.

**Fix.** If an earlier claim of the key has ended with no writer, at or after the first selected change, the key is `claim-unknown`.

**Cost.** A transaction that only looks like a claim causes that refusal too, if its events have no writer.

**Second fix.** If the claim had left every log, nothing marked the key. On a compacted log, a created key is now `claim-unknown` if its first put, or any later delete, has no writer.
That applies only if a voter reports cluster version 2, because claims need it. After an upgrade it also refuses keys that version 1 created; `del` removes them.
The test is `TestKeyCreatedByAnUnknownWriterMayBeAJobOnACompactedLog`. The loss and the fix were both seen on real processes.

**Test.** `TestClaimThatEndsWithNoWriterIsUnknown` in `undo`.
