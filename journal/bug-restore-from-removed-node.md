# A restore from a removed node took refusals for silence
Area: backup

**Found by** a model, from the code. On real processes, `restore --from-node` of a removed voter exited with 0 while two voters with later writes were running.
It listed them as not compared.

**Cause.** The members and relays refuse a removed key, and the comparison treated every error alike.

**Fix.** The command also dials each seed with the version of the survivor's member list, and fails if one answers that a newer list lacks the key.
Failing on any refusal was tried and rejected: voters with empty disks refuse a surviving follower too, and that is the case for which the command exists.

**Cost.** One more connection to each seed.

**Limit.** A node of the first release does not report a removal, so it is still listed as not compared.

**Test.** `TestRestoreRefusesARemovedSurvivorWhileAMemberRuns`.
