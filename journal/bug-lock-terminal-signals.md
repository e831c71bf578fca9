# Ctrl-C aborted the cleanup of a `peerlog lock` command, and Ctrl-Z hung the terminal
Area: locks

**Found by** an independent model tester of [the previous fix](bug-lock-and-terminal.md), which put the command into the process group of `lock`.

| Symptom | Cause | Fix |
|---|---|---|
| Ctrl-C aborted the command's cleanup, and a nested `lock` died without releasing. | SIGTERM followed the terminal's SIGINT at once. | With a terminal, SIGTERM follows SIGINT after 5 s. |
| The command of a nested `lock` got SIGTERM twice. | Both locks sent it. | The outer one leaves the descendants of another supervisor to it. |
| Ctrl-Z in `less` hung the terminal. | `less` stopped itself, but `lock` ignored SIGTSTP, so the shell kept waiting. | The whole job stops. [The supervisor](bug-lock-descendants-escape.md) ends the command before the lease expires. |

**Cost.** On a terminal, `kill -INT` also waits 5 s, because Go does not report a signal's sender. A client command with a full output pipe exits 15 s after a signal, not 10 s.

**Tests.** `TestInterruptLetsTheCommandAndNestedLocksCleanUp`, `TestCommandOfANestedLockGetsOneSIGTERM` and `TestSuspendedLockReturnsTheTerminalAndResumes`.
