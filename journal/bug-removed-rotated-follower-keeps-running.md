# A follower that was removed just after its rotation kept running
Area: operation

**Found by** the model that fixed the same fault for leaves. A follower that had not yet connected with its rotated key was refused by every peer after its removal, and never exited.

**Cause.** A refusal counts as a removal only if the node has seen its key in an older list. This node had seen only its former key.

**Fix.** After a lasting refusal, such a node asks the voters to [repeat its rotation](rotation-proofs.md). If a voter signs that none of its keys can be a member, it exits as removed, and keeps its replica.
A node whose own list has none of its keys keeps trying, because it may be about to be added.

**Cost.** A rotated node that reaches no upgraded voter exits up to 15 s later.

**Test.** `TestFollowerThatHasNotConnectedSinceItsRotationExitsWhenRemoved`.
