// Package node wires the parts of one peerlog process together: configuration,
// start-up, repair of failed storage, shutdown, status and metrics.
//
// # The data directory
//
//   - LOCK: Held by the running process.
//   - owner.json: Format version, cluster ID, key and role. A mismatch stops the node. One damaged byte is repaired,
//     unless the file then names another valid cluster or key. An unreadable or unparsable file is rewritten if peers
//     proves the cluster and the key. Every node raises the format version to 2 when it starts, and a voter raises it
//     with the cluster version, so that older releases refuse the directory.
//   - peers: The peer cache: the newest voters and relays, and their last addresses.
//   - role: On a standby or a demoted voter, the role that the member list has last given it. It overrides the setting
//     role.
//   - replica/log, replica/state: The log and the store.
//   - replica/trust: On a voter that is lost or founding. Never delete it by itself: the voter would vote with an
//     incomplete log.
//   - replica/unverified: On a follower or leaf whose copy no quorum has confirmed yet, or that has exited as removed,
//     and which trust_disk_offline therefore does not trust.
//   - replica/unsynced: On a leaf without trust_disk_offline, from the first log index that it does not sync until it
//     stops. A later start with that setting does not trust the replica either.
//   - replica/log/owner.json, replica/state/owner.json: The cluster, the node and the log that this part belongs to.
//   - replica.json: The ID of the log that the node has last used. A voter adds that log's synced commit index every 2
//     s, and when it stops.
//   - log-end.json: The last entry that the log of a voter or follower has had while it was idle, or at a stop.
//     Only a backup or restore from the stopped node reads it.
//   - mounted-log, mounted-state, mounted-replica: An empty file which records that this part is a volume.
//   - succession, succession.*: The successor cluster that the node has adopted or retired for, and the files from
//     which it founds one. Never delete succession by itself: a retired voter would vote again.
//   - outbox/, unsent-writes.jsonl: A leaf's queued writes, of which it has the only copy.
//   - diverged-*/: A replica that may hold writes which a recovery has lost. Only you delete it.
//   - erasing: On a removed leaf, an empty file that exists until its replica is erased.
//   - founding/: A replica that is being made from a permit.
//   - incoming/: A founding or restored replica that is being copied to a mount point in replica/.
//   - repair: An empty file that exists while a repair begins.
//
// A node verifies the owner and takes the lock each time that it opens its storage. It also locks the directory itself,
// so deleting LOCK admits no second process.
//
// If the data directory is unmounted, deleted or replaced under a running node, the node acknowledges nothing from then
// on, and creates nothing at that path, which may be the bare mount point. It continues by itself once its storage is
// back. A new, empty disk needs a restart.
//
// Files of an earlier release name no owner. A voter therefore takes no part until a majority of the voters has the
// same history as its log, and its /status names each voter with another one. A state that was not made from the log
// beside it counts as damaged. If the files do not open and are on a volume without this node's label, the node waits.
// It also waits if an earlier release has repaired it after a rollback. Delete replica.json then, as the error says.
//
// A voter whose open files still work stays up meanwhile, and is not ready. It also needs a restart to accept a copy of
// its directory. If most voters have lost their directories, first save the data that one of them still holds open,
// with "peerlog backup --local --node NAME".
package node
