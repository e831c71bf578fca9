# `member update --file` removed the grants that an entry omitted
Area: operation

**Found by** an independent model tester. An entry that only changed a truck's site removed all of its grants, and printed `updated 1`.

**Cause.** An entry replaces the whole member, and an omitted field looked like an empty one. Printing the difference, the first fix, came too late to prevent it.

**Fix.** An entry must state each of `read`, `write` and `admin` that the member has. `read = []` removes a grant.

**Test.** `TestMemberFilesCanBeRepeatedAndShowTheirChanges`.
