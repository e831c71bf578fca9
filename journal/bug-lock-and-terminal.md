# `peerlog lock` in a pipeline gave two holders, or hung
Area: locks

**Found by** an independent model tester, in an interactive shell. No release had it.

**Symptom.** With `peerlog lock NAME -- COMMAND | less`, or Ctrl-Z with piped input, the terminal stopped `lock` but not the command, which ran on
beside the next holder. With piped input, a command that prompted on `/dev/tty` was stopped and kept the lock.

**Cause.** The command had a process group of its own, and only one group can use a terminal.

**Fix.** With a controlling terminal the command stays in the group of `lock`. To stop it, `lock` finds its descendants in the process table, and on Linux the
orphans of its session by an environment variable. That also reaches children that leave the group, as `timeout` and `setsid` do.

**Replaced.** That search [missed processes](bug-lock-descendants-escape.md), and the fix [broke Ctrl-C and Ctrl-Z](bug-lock-terminal-signals.md).

**Cost.** `lock` reads the process table when the command ends.

**Tests.** `TestLockCommandSharesTheTerminalWithItsPipeline` and `TestProcessesOutsideTheGroupOfTheCommandAreStopped`.
