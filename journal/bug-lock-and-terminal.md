# `peerlog lock` in a pipeline gave two holders, or hung

**Found by** an independent model tester, in an interactive shell. No release had it.

**Symptom.** With `peerlog lock NAME -- COMMAND | less`, or Ctrl-Z with piped input, the terminal stopped `lock` but not the command, which ran on
beside the next holder. With piped input, a command that prompted on `/dev/tty` was stopped and kept the lock.

**Cause.** The command had a process group of its own, and only one group can use a terminal.

**Fix.** With a controlling terminal the command stays in the group of `lock`. To stop it, `lock` finds its descendants in the process table, and on Linux the
orphans of its session by an environment variable. That also reaches children that leave the group, as `timeout` and `setsid` do.

**Left.** A daemon, which has left both its parent and the session, runs on. The variable would find most, but `lock NAME -- pg_ctl restart` would then kill
the server that it has started. Outside Linux, an orphan escapes if there is a terminal, and the code that reads `ps` there has only been compiled.

**Cost.** `lock` reads the process table when the command ends.

**Tests.** `TestLockCommandSharesTheTerminalWithItsPipeline` and `TestProcessesOutsideTheGroupOfTheCommandAreStopped`.
