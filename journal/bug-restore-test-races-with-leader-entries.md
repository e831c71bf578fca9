# A restore test raced with the leader's own entries
Area: backup

**Found by** a run on an overloaded machine, in which `TestRestoreNamesASurvivorWithOlderEvents` failed once. It then passed 315 more runs.

**How it showed.** `restore` refused because the voter had a newer log, and not because it had older events, as the test expected.

**Cause.** The test stops a follower, and assumes that the running voter logs nothing more. I watched an idle voter: it logs its retention policy after its start, and one more entry without a write within 75 s of the last request.
Under load either can follow the follower's stop. An entry that I forced at that point gave the same refusal. The product was right, because the voter's log was newer.

**Fix.** That test, and `TestRestoreRefusesAFileWithOnlySomeOlderEvents`, which had the same race, now compare the two logs after the refusals, and repeat the step if they differ. Their assertions are unchanged, and both pass with the forced entry.

**Option that lost.** `restore --from-node` could ignore a newer log that has no further write. It would then drop a change of the retention, or the outcome of a request ID, in silence.
