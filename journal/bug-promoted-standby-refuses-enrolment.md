# `join` and `key rotate` failed while a promoted standby led
Area: operation

**Found by** an independent model tester. Both commands ended with "no leader has answered in time", while other writes worked.

**Cause.** The leader submits an enrolment as its own member, and a promoted standby keeps the grants of a follower.

**Fix.** A member change with enrolment terms needs only a voter. Those terms have no encoding, so only the leader itself can set them, after it has checked the token or the key. The standby gains no other grant.

**Cost.** None.

**Test.** `TestPromotedStandbyMayChangeMembersOnlyForAnEnrolment`.
