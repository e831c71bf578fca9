# A clock difference of 15 s refused every UUIDv7 of a busy member
Area: writes

**Found by** an independent model tester. With the leader's clock 15 s behind, a member that had used 250,000 UUIDs in a day got each one refused as invalid, and its queued writes were rejected for good. The manual allows an hour.

**Cause.** IDs from the future could displace all others of their member, so a busy member's limit was 10 s. That rule counted all of its IDs, although only those from the future do harm.

**Fix.** The leader counts the IDs of a busy member that are still more than 10 s ahead, and refuses one only beyond the same 250,000. That refusal is one of a quota, so a queued write waits.

**Cost.** Up to 2 MB on the leader for each busy member with a wrong clock, and one scan of those IDs for each leadership. At 30,000 writes/s a clock may be 18 s ahead, and at 70 writes/s the whole hour.

**Test.** `TestBusyMemberMayUseAClockThatIsAhead`.
