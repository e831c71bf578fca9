# Upgrading from version 1
Area: consensus

Replaced later: peers of version 1, by [upgrade-to-version-3](upgrade-to-version-3.md).

## The problem

The new recovery rules need log entries and messages that the first release refuses. Its codecs reject one extra byte in a hello, a request
or a Raft message. Its followers sync a batch with an unknown change kind, and then quarantine their replica as corrupt. Nothing can push
a binary to a truck, so the fix for lost writes could not wait for the last node.

## Options

| Option | Result |
|---|---|
| A version field in the hello | A released peer refuses the connection, so each dial would need a second attempt with the old hello. |
| **TLS ALPN** (`peerlog/2`) | Chosen. A released peer offers no name and ignores one that is offered, so the result is version 1 with no extra round trip. |
| A version 2 batch format | A rollback would lose the replica. New state is in system keys, which a released follower stores without reading. |
| A cluster version that waits for every node | It would wait weeks for trucks. It waits for voters only, since only they evaluate writes and count quorums. |
| An admin raises the cluster version | Safe for a rollback, but the default would leave the old recovery rules in force for good. |
| **The leader raises it, unless a voter holds it** | Chosen. |
| A hold that makes the voter speak version 1 | It needs no message. But the new voters would then take each other for released ones, and after a reboot of all of them none would answer another. |
| A hold in the leader's configuration alone | Leadership moves during the upgrade, so one voter without the setting would end the hold. |
| **Each voter reports the highest cluster version that it accepts, on each connection** | Chosen. A report ends with its connection, because an absent voter may have been rolled back. |

The evaluator uses the applied cluster version, not the proposed one. So no entry that depends on a version can be in a log before that version has committed.

## Founding

`members_file` stayed valid for ever, so founders with erased disks could begin a second history.

| Option | Result |
|---|---|
| `init` writes each founder's data directory | It ties the permit to the default `data_dir`, and `deploy.sh` would have to copy a log segment. |
| **`init` writes a small permit, and the first start converts and deletes it** | Chosen. It works with any `data_dir`. The permit must be in a writable directory. |

The conversion writes a complete replica beside the final name, deletes the permit, and then renames the replica. A test cuts the power at each file
operation. It found that a failed `stat` was taken for "the replica exists", which deleted the permit unused.

## A deleted data directory

Writes and syncs of an unlinked file succeed. The link count would reveal a deletion but not `mv data old && cp -r copy data`, so the log compares the inode at its
path with that of its open file after each sync. That is one `stat` for each batch.

A voter that finds its directory gone does not reopen its storage, unlike after other storage failures. If all voters were hit, the files that they hold open are the last
copy, and `peerlog backup --local` can still save them. It cannot save a value whose log segment is not open.

## Checks

`chaos --scenario release-upgrade` builds commit 96579a4 and upgrades it under load in a seeded order, with a rollback, a voter replacement, released read-only
nodes beside new voters, and the released CLI as a client throughout.
