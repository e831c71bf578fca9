# `peerlog dev` could not resume after a voter's removal
Area: operation

**Found by** an independent model tester. The second start stopped every node and exited with 1. `cluster.json` also outlived a stop, with old process IDs.

**Cause.** The start waited for every node that the directory had ever held.

**Fix.** A resumed cluster drops a node that exits with status 7. `dev` deletes `cluster.json` when it stops.

**Test.** `TestDevClusterResumesAfterAVoterWasRemoved`.
