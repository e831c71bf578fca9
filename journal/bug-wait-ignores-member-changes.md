# `wait` returned before a node had a member change
Area: operation

**Found by** four independent model testers. After a leaf was granted a prefix, `wait` exited with 0 while the leaf lacked its keys.

**Cause.** `wait` compared only the log index, which a member change did not raise.

**Fix.** From cluster version 2 a member change takes a log index. For cluster version 1, `wait` also compares the version of the member list.

**Test.** `TestWaitCoversMemberChanges`.
