# Quotas with 30,000 owners
Area: writes

**How it showed.** With [30,000 trucks](time-budget.md#30000-trucks) that each had a session, the leader's evaluator stopped for 200 to 500 ms about once a second,
and a profile of the leader had 6.5 s of 21 in the decoding of log blocks.

**Cause.** Two readers listed every owner of a quota once a second. The evaluator did so to subtract what removed members hold, and the report of the limits to name the largest owner.
Each count is a value in a compressed block of its own. I first suspected the expiry of sessions, which the profile does not show.

| Option | Result |
|---|---|
| Keep a replicated sum of what removed members hold | Exact and cheap, but each removal, addition and key rotation would have to move counts, and stored data would need a migration. |
| Read only the counts whose index has changed | A change of a system key takes no log index of its own. |
| **The evaluator first counts the removed members' keys against the caller.** | Chosen. That can only lower a share, so the answer is the same unless the caller has 3/4 of it. Only then are the owners read. |
| **A list is reused for 10 ms for each owner, or for 1 ms once the total has moved by 5% of the capacity.** | Chosen. That is 5 minutes for 30,000 owners, and 1 s for up to 100. At first such a move meant 1 s, and a reviewer saw that one member could then bring the stops back. |

While a member is near its share among that many owners, the evaluator still stops once for each member change, and once in 30 s to 5 minutes.
What removed members hold is as old as the list, so a share and the reported total can be off by that much meanwhile.
The eviction of timed request IDs still reads the owners once a second while that quota is full.
[A later fix](bug-share-check-stops-writes.md) has removed most of these reads.
