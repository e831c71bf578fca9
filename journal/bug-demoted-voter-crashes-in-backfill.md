# A voter with a gap in its log crashed when it was demoted
Area: consensus

**Found by** the simulation's replacement tests, once, while a model was changing the planner. The process ended with a nil dereference in the backfill.

**Cause.** The backfill took the node's role from the applied member list, and asked a follower for its upstream. A voter applies its own demotion before it restarts as a follower, and has no such function until then.

**Fix.** A node without that function chooses its source as a voter does. It costs nothing.

**Test.** `TestVoterThatHasAppliedItsDemotionGoesOnCopying`.
