# A descendant outlived `peerlog lock` and its supervisor
Area: locks

**Found by** the model that wrote [the supervisor](bug-lock-descendants-escape.md). After SIGKILL to both processes, a child of the command ran on beside the next holder.

**Cause.** Only the kernel can act then, and `PR_SET_PDEATHSIG` reaches no grandchild.

**Fix.** On Linux the supervisor holds both ends of a pipe with `O_ASYNC`, the signal SIGKILL, and the command's process group as their owner.
Its death closes the pipe, so the kernel kills that group. That needs no privilege, and cannot reach a later group with the same ID.

That missed a descendant outside the group, and every descendant on a terminal, where the group also holds the rest of the pipeline, and perhaps the calling script.
So the supervisor also scans `/proc`, and opens such a pipe for each group that a descendant has created, and for each descendant in any other group.
It omits the supervisor of a nested lock, which must survive to kill its own command.

**Left.** A descendant outside the command's own group survives if it is newer than the last scan, unless its group has a pipe (`killed_lock_supervisor`).
So does one beyond 256 pipes. The table has the mechanisms that need no scan.

| Rejected | Reason |
|---|---|
| A PID namespace | Without privileges it needs a user namespace, which breaks `sudo` and changes process IDs. |
| `PTRACE_O_EXITKILL` | It breaks debuggers and set-user-ID programs. |
| A third process | It can be killed with the other two. |
| A cgroup | The kernel does not end one when a process dies. A survivor must write to `cgroup.kill`. |
| A seccomp filter against `setsid` and `setpgid` | It breaks job control and `timeout`. Without privileges it needs `no_new_privs`, which breaks `sudo`. |

**Cost.** Two descriptors for each pipe. The pause between two scans is 200 times the duration of one, from 250 ms to 10 s, so they take about 0.5% of a core.

**Tests.** `TestGroupOfTheCommandEndsIfLockAndSupervisorAreKilled` and `TestScannedDescendantsEndIfLockAndSupervisorAreKilled`.
