# A node with a lost history rejoined and answered
Area: consensus

**Found by** independent model testers, on real processes.

**Symptom.** After `--force-recovery` from an old disk, a returning voter was verified and ready, and its linearizable reads gave another owner of a job than
those of the other voters. A leaf that was ahead of the recovered cluster confirmed linearizable reads of the lost writes.

**Causes.**

- The forced leader took the next term, which the lost history might have used.
- The feed compared histories only where the upstream's log still had the child's position. A snapshot then kept the child's own values.
- An upstream answered a child's ReadIndex requests before that comparison, and never compared a child that was ahead of it.
- The Raft library answers a probe below its commit index by acknowledging the whole committed log, which it has not compared.

**Fix.**

- An election that only a forced quorum supports skips between a million and a billion terms, at random.
- A recovery election logs the terms from its commit index through its first entry as system keys. They outlive retention, and the feed checks a compacted position against them.
- An upstream holds a child's reads until it has checked the child's history. A ReadIndex below the child's position proves a divergence, on either side.
  The upstream confirms a read of its own before it tells a child to exit, so a diverged upstream stops no healthy node.
- A half-received snapshot of a lost history starts again instead of resuming.
- A voter acknowledges only what an append has compared, until it has committed an entry of that leader's term. Below cluster version 2 a read waits for such an entry.

**Cost.** Terms are large numbers after a forced recovery. The system key `B` is new; see [the recovery at version 1](bug-lost-history-at-version-1.md).
A child that is ahead of a lagging upstream confirms no read until that upstream has caught up.

**Tests.** `TestVoterWithLostHistoryStopsBeforeItAnswers` and `TestTermBoundariesContradictTheLostHistory` in `consensus`, and `divergence_test.go` in `feed`.
