# The command of `peerlog lock` ran on beside the next holder
Area: locks

**Found by** two independent model testers. After SIGKILL or a second SIGTERM to `peerlog lock`, the lease expired and the command kept running.

**Cause.** Only `peerlog lock` could stop the command. It also left the command's background processes running at a normal exit,
and allowed 5 s after a lost lease, of which the lease's margin covers only a part.

**Fix.** A `/bin/sh` in a group of its own reads a pipe, and kills the command's group when that closes. The group is stopped before
every release. After a loss, SIGKILL follows within a twentieth of the TTL. `PR_SET_PDEATHSIG` was not used, because it reaches
no grandchild and exists only on Linux.

**Left.** A daemon escaped, until [a supervisor](bug-lock-descendants-escape.md) replaced the shell. On Windows a
killed `lock` still leaves its command running.

**Cost.** A lock with a command needs `/bin/sh`, and a command has less time to stop after a loss.

**Tests.** `TestNoProcessOfTheCommandOutlivesTheLock` and `TestCommandOfALostLockGetsNoFullKillDelay`.
