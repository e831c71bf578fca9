# A descendant of a `peerlog lock` command ran beside the next holder
Area: locks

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

**Left.** If both processes are killed at once, the kernel kills only the command.

**Without a subreaper,** as on macOS, an orphan outside the command's group escapes. It can overwrite a variable, close an inherited descriptor and leave the session,
and a scan of the process table misses a quick double fork. macOS has a private interface for the responsible process, which needs cgo and could not be run here. So `lock` refuses a command there
unless the caller passes `--no-daemons`. `TestLockRefusesACommandWhoseDaemonsItCannotTrack` runs that on Linux, under a seccomp filter. Nothing has run on macOS.

**On Windows,** a job object holds the descendants, but only `lock` knew when the lease ends, and the time limits of a job count CPU time. It now has a supervisor too, which inherits the job and receives the deadlines.
Under Wine 8, with a TTL of 2 s and `lock` stopped, the command still ran after 5 s before the change, and ended after 1.3 s with it. `TestDescendantsEndWithTheLock` passed there.
Both builds took their random numbers from `advapi32.dll` through `go build -overlay`, because Wine 8 lacks `bcryptprimitives.dll`.

**Cost.** A daemon that the command starts on purpose, as `pg_ctl start` does, is stopped too. A descendant that cannot be killed, such as one of
another user, keeps the lock held until it ends. Each command starts the executable once more. The Go client has the new method `Lease.GetRemainingTime`.

**Tests.** `TestProcessesOutsideTheGroupOfTheCommandAreStopped` and `TestWorkerOfAStoppedBackgroundJobEndsWithTheLease`.
