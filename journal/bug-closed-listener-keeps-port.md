# A closed listener kept its port
Area: operation

**Found by** CI: `TestDevClusterResumesAfterAVoterWasRemoved` failed with "address already in use" on the port that guards the cluster's block.

**Cause.** A child process has a copy of every descriptor between fork and exec. If a parallel test started a process while a cluster stopped,
the guard went on listening after `Close`. Beside four goroutines that start processes, 143 of 3,257 reopenings failed.
A user's test that restarts a `peerlogtest` node and also starts processes had the same race.

**Wrong guess.** The first sighting was blamed on another cluster that took the free block. With 704 blocks and a gap of milliseconds, that is far too rare.

**Fix.** `tcpport.Listen` shuts the socket down when it closes, which affects every copy. The local cluster, its proxy and `peerlogtest` use it.
Tests that picked an ephemeral port and closed it now reserve one below that range, and the restore tests keep the old cluster's reservation.

**Cost.** None. Only Linux can shut a listener down, so other systems keep the race.

**Test.** `TestCloseEndsListeningDespiteAnInheritedDescriptor`.
