# Each part names its owner, and the log proves its own age

## The problem

Labels, tokens and generations described mounts instead of files, in 649 lines and eight known issues. A voter that rebooted with another cluster's `replica/log` in a plain
directory answered a linearizable read with that cluster's value, in 3 of 3 runs. A copy without the dot files passed for the latest volume. And any surprise began a repair,
so one start of a sole voter on an empty mount moved its state aside.

Files of an earlier release still have that fault at their first start, because they name no owner and the log has no cluster ID (`foreign_log_at_upgrade`).
Two checks are untried: comparing the state's checkpoint with the log's entry at that index, and comparing the writers in the log with the member list.

## Identity and age

| Option | Result |
|---|---|
| Settings `log_dir` and `state_dir` | They name paths, and say nothing about what is mounted there. |
| A generation that rises when the voter becomes ready | The former design. It is a dot file, misses every copy from after that moment, and needs the clock. |
| **An owner file in each part, and the log's synced commit index in the data directory** | Chosen. The log itself is the generation. Only voters record the index, so an idle truck writes nothing more. |
| The record within the data directory's `owner.json` | That file tolerates one wrong byte by comparing it with its expected content, which a changing number defeats. It is `replica.json`, with a checksum. |

The index must be synced. With the last appended one, a power loss would look like an earlier volume on every voter at once.
A damaged owner file or record counts as unknown, never as foreign or behind, so one wrong bit cannot stop a node.

## When a repair may begin

| Option | Result |
|---|---|
| At once | The former design. |
| Once the voters have a leader | After a power loss, the election waits for every voter that is not known to be lost. A silent damaged voter would block it for good. |
| Report the loss from a replica in memory | It writes nothing, but the voter would then copy a snapshot into memory, and acknowledge from there. |
| Once a majority of the voters has data | The first version. With three rebooted voters, two intact ones cannot recover. The repair then moved aside the state that the right volume needed. |
| **Once there is a leader, or a majority plus one has data** | Chosen. That is what a recovery needs, so the repair always leads somewhere. The voter asks with its key in the role of a client. A leader counts only after a linearizable read: a model tester restarted two of three voters on earlier files at once, and both trusted a leader that had lost its quorum. |

Behind that condition, the files that a repair deletes are never the last copy of an acknowledged write. So the rules for a volume that returns during a repair, and the hard links
to the files of an unlabeled volume, are gone.

## Not built

A repair still moves the replica to `damaged/`, and copies its intact entries back. A snapshot install in place, which adopts sealed segments by a rename, needs a tolerant `wal.Open`.
It would close `repair_with_low_disk_space`.
