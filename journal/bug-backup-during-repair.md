# A backup during the repair of the longest log omitted events
Area: backup

**Found by** an independent model tester. One voter's disk of 300 MB held a log of 180 MB, and the others retained 100 MiB. While that voter repaired a damaged checkpoint,
a backup exited with 0 and had 1,802 of the 3,400 retained events.

**Cause.** The damaged log took the disk's space, so the voter reported a limit of 66 MiB instead of 265. The backup trusted that limit, and used
the other voters' records only for a voter that did not answer.

**Fix.** The records also apply to a voter whose salvage is pending.

**Cost.** Until that voter is ready, a backup with events fails, as it does while the voter is down.

**Test.** `TestShorterLogIsNoEventSourceWhileARepairLowersTheLimitOfTheLongest`.
