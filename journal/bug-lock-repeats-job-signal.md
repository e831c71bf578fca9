# A signal to the job reached the command of `peerlog lock` twice
Area: locks

**Found by** an independent model tester. On a terminal, SIGTERM to the job of two nested locks killed the inner one, and its worker had no time to clean up.

**Cause.** On a terminal the command shares the process group of `lock`. It got the signal from the sender, and SIGTERM again from the supervisor.
No process can tell whether a signal was sent to its group or to it alone.

**Fix.** The supervisor keeps an idle `sh` in that group. If SIGTERM has ended it, the supervisor signals only the descendants outside the group.
SIGTERM still follows SIGHUP or Ctrl-C, so a `peerlog` command under `lock` no longer dies of SIGTERM as its second signal.

**Rejected.** A delay before SIGTERM would slow every `kill` of `lock` alone. A Go process as the probe handles signals asynchronously, so its silence proves nothing.

**Cost.** One more process on a terminal. Without `/bin/sh`, other programs still get SIGTERM twice.

**Test.** `TestSignalOnATerminalDeliversOneSIGTERM`.
