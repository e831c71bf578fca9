# A snapshot's install blocked reads

**Found by** an independent model review, with failing tests. A follower that was killed during an install could not be read offline. A read during an
install ignored its deadline, and the node stayed ready.

**Cause.** The marker held the highest possible index for the duration, and the wait for the new key index had no context.

**Fix.** The marker holds the snapshot's index. The node is not ready meanwhile, and a read waits for at most 2 s.

**Cost.** None.

**Tests.** `TestNodeKilledDuringAnInstallIsReadableOffline`, `TestReadDuringInstallEndsWithItsContext` and `TestNodeIsNotReadyDuringInstall`.
