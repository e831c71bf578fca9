# A voter change was refused just after the voters had started
Area: consensus

**Found by** a maintainer, in a script that added a voter to a new cluster of real processes. No release had the bug.

**Symptom.** All three voters were ready, and a put had succeeded. `member add` then exited with 4: "only 1 of the resulting 3 voters are reachable".
The same could happen after a reboot of all voters.

**Cause.** The leader accepts writes once the starts of its electors have committed. It counts an elector as active only after a later response shows that
voter as verified. A change that arrived in between got a final refusal.

**Fix.** If voters that answer the leader but are not verified yet would complete the quorum, the refusal is one that the client retries.
The leader accepts no change that it refused before.

**Cost.** If such voters stay unverified, the command fails after its retry timeout instead of at once.

**Tests.** `TestVoterChangeSucceedsRightAfterAllVotersReboot`, which failed 3 of 10 runs without the fix and none of 200 with it, and
`TestVoterChangeIsRetriedOnlyIfVerifyingVotersCompleteItsQuorum`.
