# The documented steps could not read some diverged replicas
Area: backup

**Found by** an independent model tester.

**How it showed.** A leaf had the last copy of a write that a succession had lost, and `backup --from-node` refused its configuration.
With separate volumes, the steps moved only an empty directory, and `status` then stopped naming the replica.

**Cause.** The manual had one procedure, written for a follower on one file system. The files of a volume are moved aside within that volume.

**Fix.** `status` names the directory on each volume, and the manual says where to move it. A leaf's replica is read by running the leaf on it, without a route to the cluster.
The client needs a new peer cache, because it would otherwise hand the succession to that leaf, which would move the replica aside again.
A backup of a leaf would be simpler to use, but it would look like a whole state, and `restore` or `recover` could then found a cluster on one truck's keys.

**Tests.** `TestDivergedReplicaOfALeafIsReadOffline`, `TestDivergedDirectoriesOnVolumesAreListed`.
