# The removal of the voter with the longest retention lost events
Area: storage

**Found by** an independent model tester. One voter had a `retention_bytes` of 128 MiB, and two had 16 MiB. Its removal succeeded without `--force`,
and the oldest event was gone. `ChangeMembers` promises to refuse a change that would lose older events.

**Cause.** The leader asked only whether the remaining voters were complete, and a voter at its own retention limit is.

**Fix.** The leader also asks the voter that is to be removed. It refuses unless a complete remaining voter reaches as far back, or has as high a retention limit.
Comparing only the oldest indexes was rejected, because logs of equal retention never begin at the same index.

**Cost.** A dead voter can delay its removal by 1 s. A move to disks that hold less of the log needs `--force` for the last large one.

**Tests.** `TestGuardFindsTheVoterWithTheLongestRetention` in `internal/replication/backfill`, and `TestRemovalOfTheVoterWithTheLongestLogNeedsForce` in `internal/state/kv`.

## A stopped voter was not compared

Its removal still lost those events, and a backup omitted them, because a dead voter must not block its own removal.

**Fix.** Each voter records the start and the retention limit of every other voter's log each second, and keeps the records in a file. It takes the record of a silent voter
from a peer if that one is newer. The leader compares the record in place of the silent voter. The status names the voters with longer logs, and `backup` fails if one of them is silent.
A dead voter with an equal limit blocks nothing.

**Cost.** One small request a second between each pair of voters, one message type, one status field and one file. While the voter with the longest retention is down,
backups with events fail, and its removal needs `--force`.

**Limit.** No record exists if the voter stopped within a second of joining, or before the others ran a build that records it (`removal_of_longer_log`).
To refuse then would block the replacement of every such dead voter.

**Tests.** `TestGuardRemembersTheLongerLogOfAStoppedVoter`, `TestNewVoterGetsTheRecordOfAStoppedVoterFromAPeer` and `TestGuardAcceptsTheRemovalOfAStoppedVoterWithEqualRetention`
in `backfill`, and `TestShorterLogIsNoEventSourceWhileTheLongestIsOnASilentVoter` in `cmd/peerlog`.
