# Removing the leader could stop the cluster for good
Area: consensus

**Found by** three independent model testers, on real processes.

**Symptom.** `member remove` of the leader succeeded and the leader exited. The remaining voters had the entry but not its commit index, so they still needed the removed voter's vote.
Neither a restart nor `--force-recovery` helped.

**Causes.** The removed leader stopped 50 ms after it applied its removal. Rules R8 and R10 of [consensus.md](../docs/consensus.md) keep it running until a majority of the new list has copied the change.
That was not enough on real processes, because the state machine's tests have no feed:

- The removed leader sent its new member list when it accepted the subscription. The copying voter gave that list to its transport, which closed the connection before the entry arrived and refused the key.
  The removed leader took the refusal for proof that the change was applied, and exited.
- A removed voter had the highest cost as an upstream. Two voters that lacked the change copied from each other instead, without end.

**Fix.** A voter does not adopt a list that only removes voters until it has applied it. For a voter that is behind, a removed voter ranks before any upstream that has nothing to send.

**Cost.** None measured. `member remove` returns only after a majority of the new list has applied it, and otherwise reports an unknown outcome.

**Tests.** `TestVotersCopyTheRemovalFromTheRemovedLeader` in the simulation, and `core/testdata/r10_completion.txt`.
