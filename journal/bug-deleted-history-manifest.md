# A deleted history manifest dropped the older log beside its intact copy
Area: storage

**Cause.** The copy replaced a damaged or unreadable manifest, but a missing one meant that the log had no history. Deleting it was also the advice for a bad sector.

**Fix.** A missing file is one more lost copy, and the history goes only when both are lost. The advice names both files. The copy is written first,
so a crash before the first manifest now reads as a crash just after it.

**Test.** `TestDeletedHistoryManifestIsReplacedByItsCopy`.
