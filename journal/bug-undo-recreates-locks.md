# `undo` recreated locks and claims without their meaning
Area: backup

**Found by** two independent model testers. After a mistaken range delete, `undo` put a lock's holder and its waiter back in one transaction, so both had one
token and both got the lock. It put a claimed key back without its claim, so the job never returned to its queue.

**Cause.** `undo` restores a value and a lease. The meaning of such a key is in its create index and its claim record, which no client can write.

**Fix.** A deleted key of a live lease is not recreated. `undo` names it and writes nothing, and `--skip-changed` reverts the other keys. A client cannot tell a
lock's key from another leased key, so the rule covers them all. An overwritten leased key is still reverted.

**Cost.** The owner of such a key must put it again.

**Test.** `TestUndoRevertsOnlyTheSelectedWrites` in `cmd/peerlog`.
