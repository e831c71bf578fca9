# `undo` deleted a returned job if a node of the first release served its reads

**Found by** an independent model tester. A job returned from its claim after a wrong put of another key. `undo` of that range through such a follower deleted the job too, and exited with 0.

**Cause.** Only its writer tells the return of a job from a member's put. The first release reports no writers, and `undo` took an unknown one for a member.

**Fix.** If an earlier claim of the key has ended with no writer, at or after the first selected change, the key is `claim-unknown`.

**Cost.** A transaction that only looks like a claim causes that refusal too, if its events have no writer.

**Left.** If the claim has left that node's log, nothing marks the key. Refusing every created key there would also refuse the undo of each write from cluster version 1.

**Test.** `TestClaimThatEndsWithNoWriterIsUnknown` in `undo`.
