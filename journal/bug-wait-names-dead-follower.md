# `wait` named a dead follower as ready

**Found by** an independent model tester. A follower was killed while `wait` waited for a leaf, and the command succeeded 10 s later.

**Cause.** The [final check](bug-wait-names-dead-voter.md) covered only voters.

**Fix.** It covers the named followers too. A leaf is still checked once, because trucks need not be online together.

**Cost.** It sends at least one more status request to each named follower.

**Test.** `TestWaitRechecksFollowersButNotLeaves`.
