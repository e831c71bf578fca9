# `unsent-writes.jsonl` listed writes that had applied
Area: clients

**Found by** an independent model tester. A truck was switched off soon after an upload, and then removed. Its export listed the uploaded writes as pending, so submitting it repeated them. A key rotation also left an export, which stayed after its writes had applied.

**Cause.** The progress is saved late, which is harmless only while the cluster's marks filter the writes.

**Fix.** A file names the last write that was ever uploaded, and an upload beyond it first deletes that file. A start with no such file takes every pending write for uploaded, and the export gives those the state `unknown`.
A watermark that is synced before each upload would be exact, but a full disk could not store it, and only uploads free that disk. A flush now saves the progress. A rotation exports nothing, and the first upload deletes an earlier export.

**Cost.** After a crash within 30 s of an upload, the writes that were never sent are `unknown` too. So are those of an outbox that version 3 has left.

**Test.** `TestExportMarksEachWriteThatMayHaveApplied`.
