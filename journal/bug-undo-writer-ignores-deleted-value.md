# `undo --writer` ignored that writer's delete of another member's value
Area: backup

**Found by** an independent model tester. One member created a key, another overwrote it, and the first deleted it. `undo` printed "reverted 0, skipped 0", and the value stayed deleted.

**Cause.** A key that the selection had created and deleted again was dropped from the plan, whatever had happened in between.

**Fix.** It stays in the plan, as `changed-later`, if a selected change has followed another writer's put.

**Cost.** None.

**Test.** `TestUndoOfOneWriterReportsItsDeleteOfAnotherWritersValue`.
