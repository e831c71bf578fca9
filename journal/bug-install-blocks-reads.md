# A read during a snapshot's install ignored its deadline
Area: storage

**Found by** an independent model review. With 3 million keys a read waited for 1.1 s, and the node stayed ready.

**Cause.** An install frees the old key index before it builds the new one, and the wait for that had no context.

**Fix.** The node is not ready meanwhile. A read ends with its context, and waits for at most 2 s.

**Cost.** A read that outlasts that time fails, or moves to another node.

**Tests.** `TestReadDuringInstallEndsWithItsContext` and `TestNodeIsNotReadyDuringInstall`.
