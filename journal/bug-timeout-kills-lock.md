# `timeout` killed `peerlog lock`
Area: locks

**Found by** an independent model tester. In 6 of 80 runs of `timeout N peerlog lock`, the command got SIGKILL and the lock stayed until its lease ended.

**Cause.** `timeout` signals its child and then its process group. A second signal ended any `peerlog` command at once.

**Fix.** Every command ignores a signal within 250 ms of the first.

**Cost.** A very fast second Ctrl-C must be repeated.

**Test.** `TestLockIgnoresADuplicateSIGTERM`.
