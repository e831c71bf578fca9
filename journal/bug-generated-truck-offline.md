# With the generated files, a truck's application could not read its leaf offline
Area: operation

**Found by** an independent model tester who followed the deployment guide.

**Cause.** A generated leaf had no listener, and a client that reaches no voter cannot find the key of a name.

**Fix.** On Linux a leaf listens on an abstract Unix socket whose name has the cluster ID and its key. The handshake is that of TCP, so only members connect.
A generated client file has the key of the leaf after which the client is named, or else of the only leaf with keys that it may read.
The entry is called `local:NAME`, because a script for the first release may append `[nodes.NAME]`, and that release's client refuses a new setting.
A local connection does not count as a working one, or it would hide an outage and delay the leaf's return.

| Option | Why not |
|---|---|
| One fixed loopback port in each generated leaf | A second leaf on the machine would not start, and peers would be told to dial that address. |
| A port that is derived from the leaf's key | Ports collide among a few hundred leaves on one machine, and with other programs. |
| A socket that is named after the leaf and tells its key | Any local user could take that name and answer reads. |
| A flag that ties a client to its leaf | The files without it would stay as they are. |

**Left.** Other systems, and files that were generated before the leaf was added, still need [the edits](../docs/trucks.md#read-offline-without-the-local-socket).
After a reboot with no contact the leaf also needs `trust_disk_offline`, which weakens a promise and so cannot be the default.

**Cost.** A leaf without `listen_address` now accepts handshakes from its own machine, unless it has `relay_only`.

**Tests.** `TestGeneratedClientReadsItsOfflineLeaf` and `TestOwnLeafFollowsTheNameOrTheGrants`.
