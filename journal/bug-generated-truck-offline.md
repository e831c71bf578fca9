# With the generated files, a truck's application cannot read its leaf offline

**Found by** an independent model tester who followed the deployment guide. It is open (`generated_truck_offline`).

**Cause.** A generated leaf has no listener, and the member list does not say which client runs on which leaf's machine.

**Options.** None was built. The guide has [the edits](../docs/deployment.md#read-on-a-truck-that-is-offline) that make it work.

| Option | Why not |
|---|---|
| One fixed loopback port in each generated leaf | A second leaf on the machine would not start, and peers would be told to dial that address. |
| A port that is derived from the leaf's key | Ports collide among a few hundred leaves on one machine, and the client's file would need the key of every leaf that it may read. |
| A flag that ties a client to its leaf | It is a new feature, and the files without it stay as they are. |

After a reboot with no contact the leaf also needs `trust_disk_offline`, which weakens a promise and so cannot be the default.
