# A lagging voter refused an etcd read as an internal error
Area: clients

**Found by** a maintainer, in `TestSlowVoterReflectsItsEtcdWrites`, which failed 17 of 80 runs. No release had the bug.

**How it showed.** A serializable read that had waited 3 s for the caller's own write failed with `Internal`, which etcd's clients do not retry.

**Cause.** `CodeBehind` was split from `CodeUnavailable`, and the etcd API had no status code for it.

The test was wrong too. Its syncs took a random 0.6 to 1.8 s, and an entry waits for up to two. So it sometimes expected
an answer after the 3 s for which a read waits.

**Fix.** The status is `Unavailable` again. The test's syncs take exactly 1.2 s, and its assertions are unchanged.

**Test.** `TestVoterThatCannotApplyItsEtcdWriteRefusesReadsAsUnavailable` in the simulation covers the longer waits.
