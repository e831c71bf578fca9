# A backup of a killed voter omitted its last acknowledged writes
Area: backup

**Found by** an independent model tester. All voters were killed 100 ms after a put. `backup --from-node` on each exited with 0 at the log index before it.

**Cause.** The command saved the state at the commit index on disk. A voter writes that index later than it applies an entry.

**Fix.** The file holds those entries in a section of their own. `restore --from` and `recover --from` apply it. `--events-from` and `undo` ignore it.

**Tests.** `TestRestoreAppliesTheTailOfAKilledVoter`, `TestTailThatALaterLeaderReplacedDoesNotReachAnotherHistory`.

**Failed attempt.** Nothing on one disk tells an acknowledged tail from one that a later leader has replaced. A build that included the tail, as `restore --from-node` does,
put a deposed leader's lost write into the backup. `--events-from`, which is the main use of such a file, then refused it as another history. Without that change the same restore succeeds.

**Rejected, without building them.**

- To fail on any tail would also refuse voters that stop cleanly under load.
- To store the commit index before each apply would add a write to every commit.
