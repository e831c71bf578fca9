# `peerlog recover` assumed that only an admin changes the voters
Area: consensus

**Found by** a model that read the command after [automatic replacement](voter-replacement.md) had been added, and then ran each case on real processes.

| Case | What happened | Fix |
|---|---|---|
| Of three voters, two were replaced by standbys and the third died. The first returned alone, behind a partition. | `--stopped voter-2,voter-3` was true and sufficed, although the two standbys were a working cluster. Two clusters then had a quorum. | If the absent voters could be a quorum, each absent standby and demoted voter must be named too. They stay members. |
| `--members-from` or `--keep-backup-members` chose a list from before a promotion. | The successor had the standby's key twice, so the command failed. An absent standby stayed a member although it was announced as removed, and a demoted voter was dropped. | The voter lists decide the role, and each key appears once. |
| A promoted standby had lost its disk, and only the backup listed it. | The command did not ask it, and removed it as absent. Once asked, it founded the successor as a follower, and the command never returned. | The backup's voters are asked. A node takes its role from the succession before the first stage. |
| A demoted voter had been down since before its demotion. | It exited as an old voter, although the successor listed it. | The plan names the standbys and the demoted voters, which continue as followers. |

**Rejected.** Every voter that the plan does not retire could have become a follower, with no new field. But the voters of a superseded successor would then have moved their data aside instead of stopping.

**Tests.** `cmd/peerlog/recover_replacement_test.go`, `TestAbsentStandbyMustBeStoppedBecauseItMayHaveBeenPromoted` and `TestProposalCombinesListsFromBeforeAndAfterAReplacement`.

**What held.** A kill or a power loss at each of the first eleven file operations of a role change, a later rollback to the disk of that moment (`TestImageFromARoleChangeCompletesNoQuorum`), a full disk on a standby,
a learner or a demoted voter, and eight simulated seeds in which site A flapped while the other sites lost power.
