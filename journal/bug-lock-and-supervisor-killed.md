# A descendant outlived `peerlog lock` and its supervisor

**Found by** the model that wrote [the supervisor](bug-lock-descendants-escape.md). After SIGKILL to both processes, a child of the command ran on beside the next holder.

**Cause.** Only the kernel can act then, and `PR_SET_PDEATHSIG` reaches no grandchild.

**Fix.** On Linux the supervisor holds both ends of a pipe with `O_ASYNC`, the signal SIGKILL, and the command's process group as their owner.
Its death closes the pipe, so the kernel kills that group. That needs no privilege, and cannot reach a later group with the same ID.

**Left.** A descendant outside that group survives. So does any descendant on a terminal, where the group also holds the rest of the pipeline, and perhaps the calling script.

| Rejected | Reason |
|---|---|
| A PID namespace | Without privileges it needs a user namespace, which breaks `sudo` and changes process IDs. |
| `PTRACE_O_EXITKILL` | It breaks debuggers and set-user-ID programs. |
| A third process | It can be killed with the other two. |
| A cgroup | The kernel does not end one when a process dies. A survivor must write to `cgroup.kill`. |
| A seccomp filter against `setsid` and `setpgid` | It breaks job control and `timeout`. Without privileges it needs `no_new_privs`, which breaks `sudo`. |
| One such pipe for each group that a scan of `/proc` finds | It would pass `killed_lock_supervisor`, but miss any group that is newer than the last scan. It was not built. |

**Cost.** Two descriptors.

**Test.** `TestGroupOfTheCommandEndsIfLockAndSupervisorAreKilled`.
