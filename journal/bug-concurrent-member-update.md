# One `member update` undid a concurrent one
Area: operation

**Found by** a reading of the project's own documents. The later update wrote back a grant that the earlier had revoked.

**Cause.** The command read the entry, changed one field and wrote all of it.

**Fix.** The change carries the entry that it expects, and is refused if that has changed.

**Cost.** One new field of a member change.

**Test.** `TestUpdateFromAnOlderEntryCannotUndoARevocation`.
