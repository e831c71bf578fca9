# A follower that was killed during an install was unreadable offline
Area: storage

**Found by** an independent model reviewer. After the restart the node said `has not caught up since its start` until it reached a quorum.

**Cause.** For the length of an install the marker held the highest possible index, so the disk looked older than the marker.

**Fix.** The node writes the snapshot's own index to the marker, once the new state is durable and before any reader sees it. It costs nothing.

**Test.** `TestNodeKilledDuringAnInstallIsReadableOffline` restarts the node from its disk at every file operation of an install.
