# Two `peerlog lock` commands with one request ID ran at once
Area: locks

**Found by** an independent model tester. Both commands ran under one token, and the guarded writes of both applied.

**Cause.** The ID named the lease, so both processes resumed one lease. A first fix let the second take the lock over with a new
token, but it still started while the first was running.

**Fix.** Each process has its own lease and waits its turn. Once it holds the lock it makes one write under the ID, with a payload
that is unique to that hold. A second process therefore gets a conflict, and exits with 6 without running its command.

**Cost.** A repeated command waits for the lease of a crashed one to expire.

**Test.** `TestLockCommandsWithOneRequestIDRunOnce`.
