# A restore left the outbox behind, and a leaf deleted one that was moved in
Area: clients

**Found by** two independent model testers. The runbook's restore moved a truck's queued writes aside with its data. If the operator then moved `outbox/` into the running leaf, its next start deleted them.

**Cause.** `install.sh --replace-data` moved the whole directory. The store listed its files only at the start, and took every segment below its progress for resolved.

**Fix.** The script leaves `outbox/` where it is, so no interruption can lose it. The store checks its directory before each new segment, progress file, list and flush, and the leaf opens its storage again if files were added.
The progress has the nonce of its epoch, and the segments of an epoch are deleted before a write of the next is resolved. So any other segment below the progress is from another directory.
It would apply after later writes, so it is renamed to `*.foreign`, and its writes are listed as rejected with an unknown outcome.

**Cost.** One listing of the directory for each 256 KiB of writes. An idle leaf notices the files only at its next such step or start.

**Tests.** `TestDeployOfARestoreKeepsTheOutbox`, `TestOutboxThatIsMovedIntoARunningLeafIsUploaded` and `TestSegmentBelowTheProgressOfAnotherDirectoryIsRejected`.
