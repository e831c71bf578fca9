# A descendant of a `peerlog lock` command ran beside the next holder

**Found by** independent model testers, on a terminal and with a daemon.

| Symptom | Cause |
|---|---|
| SIGTTIN or SIGTTOU stopped a background `lock`. A worker in another process group ran on after the lease. | Only the stopped process knew when the lease ends. |
| A worker that had changed its process title survived Ctrl-C. | An orphan was recognized by a variable in its environment, which a new title overwrites. |
| A daemon survived the command. | An orphan in another session was not searched for. |

**Fix.** The command's parent is a supervisor, which is the same executable outside the job of `lock`. On Linux it is a child subreaper, so every
descendant can be found by parent ID, and `wait` tells when none is left. `lock` sends it the deadline of the lease, so it acts alone if `lock` is
stopped. `lock` is a subreaper too, and kills the descendants if the supervisor dies. The variable and the watchdog shell are gone.

**Rejected.** A cgroup or a PID namespace needs privileges. Holding the lease in the supervisor would let a suspended job keep its lock forever.

**Left.** If both processes are killed at once, the kernel kills only the command. Other systems have no subreaper, so an orphan outside the command's
group escapes there. That code has not run on such a system.

**Cost.** A daemon that the command starts on purpose, as `pg_ctl start` does, is stopped too. A descendant that cannot be killed, such as one of
another user, keeps the lock held until it ends. Each command starts the executable once more. The Go client has the new method `Lease.GetRemainingTime`.

**Tests.** `TestProcessesOutsideTheGroupOfTheCommandAreStopped` and `TestWorkerOfAStoppedBackgroundJobEndsWithTheLease`.
