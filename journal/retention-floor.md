# One logged floor instead of a retention for each voter
Area: storage

## The problem

Each voter deleted its oldest entries by its own `retention_bytes` and its own free space. Two things followed.

**Events were lost by default.** Another program filled the disks of three voters for 5 s. The log had 30 MB and `retention_bytes` was
128 MiB, yet its first event was gone afterwards, and `backup` exited with 0. With two full disks the event survived.

**Nobody could know what a silent voter held.** Every backup, removal and read of the log had to guess it. The voters recorded each other's logs
every second, compared their limits with tolerances of a sixteenth and a quarter, and kept three kinds of marker file. That took about 1,500 lines
in seven packages, and six cases were still open:

| Case | What went wrong |
|---|---|
| The voter with the longest retention stops before another has a record of it | Its removal lost events. |
| Its disk is 3% larger than the others' | Its removal lost events. |
| The others get its retention after its death | Its removal lost events. |
| Equal disks, and the live data grows while a voter is down | Backups failed. |
| An equal retention of 4 MiB, and puts of 1.4 MB | Backups failed. |
| A new voter's disk fills before its backfill | A watch there ended as compacted. |

The first three and the next two are the two sides of one tolerance, so no tuning could close them all.

## The decision

The retention is one replicated setting. The leader logs a floor from it, and no voter deletes above the committed floor. "Does this voter have
everything?" is then a comparison of two indexes on that voter, and a silent voter has nothing that the others may lack.

The cost is that history is no longer traded for availability. A voter whose disk is too small stops appending, and a majority of them refuses puts
until an admin adds space or lowers the retention. So the default takes only half of the smallest disk, and a metric shows the shortfall from the first day.

| Option | Why not |
|---|---|
| Keep local retention, and stop only deletion by free space | It fixes the full disks, and none of the six cases. |
| Let disk pressure raise the logged floor | Five seconds of another program still delete the log, now on every voter. |
| A floor by age | A size is what an operator must provision. At the peak rate a day is 2.6 TB. |

## What the model showed

`models/retention` searches every state of 3, 5 and 7 voters with snapshots, stale reports, voter changes and a minority of lost disks.

| Rules | Result |
|---|---|
| All | Safe: 165,803 states for 3 voters, 66,653 for 3 to 5, 117,119 for 5, and 620,249 for 7 |
| A voter may delete above the floor | Loses an event in 3 steps |
| A voter obeys a floor that is only proposed | Loses an event in 4 steps |
| Removals are not checked | Two removals take both holders. |
| Additions are not checked, as before | Two additions leave an event on two of five voters, and five tolerate two lost disks. |
| A report from before the previous change counts | Two removals take both holders. |

**The first design was different, and could not be built as modelled.** It gave a removal no precondition, and kept the removed voter running until
a majority of the new list was complete. The model let the others copy from that voter. In the product they refuse its key as soon as they apply the removal.
So the model now erases a removed voter at the commit, and the check moved before the change: a majority of the current list, or of the resulting one,
must be complete through the previous change. A dead voter still needs no `--force`, a change that cannot end can be reversed, and the consensus core is untouched.
This version is also safe under a stronger promise, since lost disks count only against the current list.

## The first floor

A wrong first plan was to log the size and the oldest index of any voter in one entry. The voters go on deleting by their own limits between their
reports and that entry, so the floor could lie below what any voter has, and every voter would stay incomplete. The leader therefore takes three steps:

1. It logs the size with a floor of 0. Each voter that applies this stops deleting.
2. Once every voter reports from that state, it raises the floor to the oldest entry from which they together hold the log without a gap.
   The oldest entry of any voter would be wrong: one that was absent can hold a range before a gap that nobody can fill.
3. Once a majority is complete, it marks the policy as settled. From then on a range that no voter has is an error, and only an admin can expire it.

Before step 3 the oldest entries may have one holder, so the old guesses are replaced by the pessimistic answer: a silent voter may have the whole log.
A restore withdraws the floor and repeats steps 2 and 3, because `--events-from` can add events below it.

## Before the first floor

Until step 1, a voter deleted by its free space, so the full disks of the first paragraph still lost events. That lasted through a rolling upgrade, under `hold_cluster_version`,
and for as long as logs that nearly fill their disks wait for an admin's size.

| Option | Why not |
|---|---|
| Delete only beyond `retention_bytes` | The default is 400 GB. On a smaller disk, version 2 has always bounded the log by the free space, so a healthy cluster would fill up and refuse puts. |
| Log the policy at cluster version 2 | Voters of version 2 ignore it, so it would promise what a majority does not keep. |
| Keep the size that the log has at the first start | A young log would stop growing on an empty disk. |
| Measure the disk at each start | A full disk reopens the storage, so that measurement is taken at the worst moment. |
| **The largest size that the disk has allowed, and at least the log of the first start, in a file** | Chosen. It never falls, and a disk that was full at the upgrade raises it once it is freed. |

The size leaves the same room as the first policy, and the voter keeps its `RESERVE` as under a floor. In the test, a log that its disk had bounded stayed within 15% of its size
through two more disks of events, with the working space free throughout. Two things differ from version 2. Live data that outgrows the free reserve now ends in refused puts instead of lost events,
and voters on one file system do not divide it until the policy does.

At first a voter still made room for a snapshot, because it cannot append without one. That could delete the only copy of the oldest events, so it now reports `disk_full` until it gets space or a lower `retention_bytes`.
A voter in repair has no applied policy. It asks the other voters, and deletes within `retention_bytes` only if one of them is complete above a settled floor.

## A range that was lost with the parent cluster

After a succession, step 2 raised the floor above a range that no survivor held, although a lagging voter had the events before it. Those stayed readable on that voter, but no backup had them.

| Option | Why not |
|---|---|
| A list of lost ranges in the policy | Gaps, reports, backups and readers would each have to subtract it. |
| The source covers its gaps when it founds the successor | It does not know what the other voters hold, and would hide their entries. |
| **A voter covers the range with one empty events-only entry, once every voter has denied it** | Chosen. A restore already marks skipped log indexes so, and readers, backups and the backfill need no change. |

It applies only below the founding index and before step 3. Later, a range that no voter has still waits for its disk or for an admin. At an upgrade the floor still rises above such a range, because retention made it.

## `retention_bytes` on a voter

Ignoring it after the first entry would silently undo the documented way to keep more events. Following it in both directions would expire events
when the voter with the highest value is replaced. So a higher value raises the setting and a lower one does nothing, until an admin sets the size.

## Smaller findings

- The implied floor counts segments with their allocated size, as the limit always did. After a decrease, one nearly empty segment can exceed the
  new size and would expire everything before it. The floor therefore also keeps half of the size in real entries.
- On a low disk the store copied every live value out of the log, so that it could drop the log. Above the floor that only doubles the values, so it now stops there.
- A full voter cannot append the entry that would let it delete. It asks its peers for their applied floor, which is committed.
