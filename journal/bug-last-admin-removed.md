# The last admin could remove itself
Area: operation

**Found by** an independent model tester. Every later command failed with "not a member".

**Cause.** No rule required an admin in the member list.

**Fix.** A change that leaves no admin is refused unless it is forced.

**Cost.** Forcing needs protocol version 2.

**Test.** `TestLastAdminIsKeptUnlessForced`.
