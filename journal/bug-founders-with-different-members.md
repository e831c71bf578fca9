# Founders with different member files acknowledged conflicting writes

**Found by** an independent model tester, after bug reports of other Raft systems.

**Symptom.** An operator dropped two late voters from the founding file on two of three machines. After a partition both sides committed a claim of one key. Edited grants differed by leader.

**Cause.** Each founder installed its own file as the state before the first entry. The list was never logged or compared.

**Fix.** `peerlog init` puts a digest of the list into the second half of the cluster ID, and a founder refuses a permit whose members do not match it.
Founders connect only under one cluster ID, so they have one list.

**Cost.** A permit cannot be edited, even equally on every founder: run `init` again.
A cluster that version 1 founded from different files is [detected at the upgrade to version 3](upgrade-to-version-3.md).

**Test.** `TestPermitWithEditedMembersIsRefused`.
