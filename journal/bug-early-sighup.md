# SIGHUP ended a node that was starting
Area: operation

**Found by** an independent model tester, whose network hook sent a reload in the first 10 ms.

**Cause.** The handler was installed after the command had read its config file, which can take long on a slow disk.

**Fix.** The command installs one before it reads any file.

**Left.** From `exec` until `main` has parsed the flags, the signal still has its default action (`early_sighup`). No program can close that window, because it begins before
the program's first instruction. Only the parent can: the systemd unit sends no reload until the node has reported its start, and `nohup` ignores the signal until then.

**Test.** `TestSIGHUPDoesNotEndANodeThatReadsItsConfig`.
