# Founders with different member files acknowledged conflicting writes
Area: consensus

**Found by** an independent model tester, after bug reports of other Raft systems.

**Symptom.** An operator dropped two late voters from the founding file on two of three machines. After a partition both sides committed a claim of one key. Edited grants differed by leader.

**Cause.** Each founder installed its own file as the state before the first entry. The list was never logged or compared.

**Fix.** `peerlog init` puts a digest of the list into the second half of the cluster ID, and a founder refuses a permit whose members do not match it.
Founders connect only under one cluster ID, so they have one list.

**Cost.** A permit cannot be edited, even equally on every founder: run `init` again.
A cluster that version 1 founded from different files is [detected at the upgrade to version 3](upgrade-to-version-3.md).

**Test.** `TestPermitWithEditedMembersIsRefused`.

## Clusters that version 1 founded

The detection only held the cluster version. With voters 1 to 3 in the files of 1 and 2, and 1 to 5 in those of the others, {1, 2} and {3, 4, 5} could still both commit.

| Option | Why not |
|---|---|
| The leader logs its own list | That changes two voters at once, and picks a list that the operator may not have meant. |
| The side with the smaller list stops | It may hold acknowledged writes that the other side lacks, and would then overwrite. |
| Stop while the other list is in view | The partition in which both commit also hides it. |
| Stop at any difference | Lists that differ in grants, or in one voter, have intersecting majorities. Such a cluster must upgrade with no failed write. |
| **Both ends stop if two majorities can be disjoint, and record that until the other has another list** | Chosen. `TestVotersWithRivalFoundingListsCommitNothing` |

Two things remain, and no rule can close them.

- Voters 1 and 2 that never reach 3 have the same files and messages as in a healthy cluster of three with a dead voter, which must keep writing. So they cannot refuse before they meet the other list.
- No entry says which founding file was meant, so only an operator can choose between the grants, or between two histories that an earlier release has already committed.
