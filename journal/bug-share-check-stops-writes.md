# A member near its share stopped all writes
Area: writes

**Found by** a model reviewer of [the list of owners](quotas-of-many-members.md). Among 30,000 owners, the evaluator stopped for up to 0.5 s at each member change, and each second while the timed IDs were at their capacity.

**Cause.** It read the count of every owner, and each count decodes a block.

**Fix.** A share needs only the counts of removed owners, and the keys alone show which those are. The eviction of timed IDs needs every count, so the leader keeps those that it has read or written.

**Cost.** About 100 bytes of the leader's memory for each owner and quota. A new leader's first eviction still reads every count once. I counted the reads, and did not measure 30,000 owners again.

**Tests.** `TestMemberNearItsShareReadsOnlyTheCountsOfRemovedOwners` and `TestEvictionReadsEachCountOncePerLeadership`.
