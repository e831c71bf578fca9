# Each part names its owner, and the log proves its own age
Area: storage

## The problem

Labels, tokens and generations described mounts instead of files, in 649 lines and eight known issues. A voter that rebooted with another cluster's `replica/log` in a plain
directory answered a linearizable read with that cluster's value, in 3 of 3 runs. A copy without the dot files passed for the latest volume. And any surprise began a repair,
so one start of a sole voter on an empty mount moved its state aside.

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

## Files of an earlier release

They name no owner, and the log has no cluster ID. So the first start adopted any log that opened. Three voters lost power, and one returned with the longer log of another cluster
in the same term. It won the election, and a linearizable read returned the other cluster's value.

| Check | Why not, or not alone |
|---|---|
| The checkpoint against the log's entry at its index | A cluster with under 250,000 writes still has its founding checkpoint, which fits every log. A whole foreign replica passes too. |
| The value references of the checkpoint | The same, and version 1 has no block checksums. |
| The log's writers and member lists against the cluster's | Version 1 logs no writer, no entry has the founding list, and a staging cluster can have the same names and keys. |
| The marker | It has only terms and indexes, and a power loss erases it. |
| The hashes of the continuous comparison | They need a majority at this release and a leader, so the first voter of a rolling upgrade would wait for ever, and the election would come first. |
| **The log's content against a majority of the voters, and then the checkpoint against that log** | Chosen. Every entry with data has a random start ID or a clock in nanoseconds, so equal keys do not matter. |

The voter opens its log and state with no maintenance, and runs a transport that serves only samples of its log and `peerlog recover`. A sample has the hashes of the last entries
that both logs have, and that both have committed. Equal index and term with another hash is a contradiction, as are two committed terms at one index. A voter of version 2 sends no sample,
but its feed already compares a subscriber's position with its history, also while it is unverified. So the voter subscribes, and leaves before any data.

Every quorum has a majority of voters with data, so the wait delays no election. One exception remains: a voter whose only running peers are behind its whole log waits for another one.
Beside two running voters of version 2, the process was ready 127 ms after its start, in one run.

Wrong guesses:

- The first plan compared only committed entries. After a power loss, no voter of a young cluster may know of any commit.
- A voter whose state does not open seemed to need no confirmation, since it is repaired anyway. But the repair keeps the events of the old log.
- A succession seemed to be the operator's decision, and so the end of the question. A voter with a foreign member list knows no admin, so `recover` keeps it like one with an empty disk,
  and the adoption compares only indexes and terms. An unconfirmed voter that a successor lists now moves its replica aside. A contradicted one does not answer `recover`.

### What no rule can decide

Take two clusters with the same keys, and the data directory of a node of the first with the replica of the second. The node's files are then the same as in a run in which the first cluster wrote that replica.
Only another node's copy of the same entries can tell the two runs apart. There is none for a sole voter or a leaf that is offline, and none once every other log has dropped those entries.
In the last case the log cannot win an election, and a snapshot replaces the state, so only its expired events stay readable on that node.
A majority of voters with the logs of one other cluster confirms itself, for the same reason.

## Not built

A repair still moves the replica to `damaged/`, and copies its intact entries back. A snapshot install in place, which adopts sealed segments by a rename, needs a tolerant `wal.Open`.
It would close `repair_with_low_disk_space`.
