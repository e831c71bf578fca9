# A node that started on a full disk used the epochs of its fence twice
Area: writes

**Found by** a reviewer, by reading [the fix for restarts](bug-restarted-node-forgets-fence.md), and then shown with a file system that refuses every write.

**Cause.** A start reserves its epochs by saving the next start's. That replaced a file, which needs a free block, and a failure was only logged. The next start then used the same epochs, so a write that the first had abandoned could overwrite a later one.

**Fix.** The fence is the name of an empty file, and a start renames it. That needs no free block. Overwriting the content in place would not help a node whose clean stop has deleted the file.

**Cost.** None. A file system that refuses even the rename, or a new name, still gets only the warning, because the node must start to free its disk.

**Test.** `TestStartOnAFullDiskUsesNoFenceEpochAgain`.

A second lead of that review was false. A refusal for space stores no outcome, so an attempt that is still in flight can apply later. But the client reports an unknown outcome whenever an attempt or a copy has no answer, and raises its fence.
`TestRefusalForSpaceAfterALostAttemptIsAnUnknownOutcome` keeps it so.
