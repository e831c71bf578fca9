# The removal of a voter that was catching up lost its older events
Area: storage

**Found by** an independent model tester. The voter with the longest retention had returned from an outage, and was not ready yet.
Its removal succeeded without `--force`, and lost the 30 oldest events.

**Cause.** A voter that has not caught up refuses a survey, and the leader took that refusal for an empty log.

**Fix.** The leader asks for the voter's stored ranges with a new message, which a voter answers whether or not it has caught up, and during an install.

**Cost.** One more message type of version 2. The leader falls back to the plain survey if the voter rejects it.

**Limit.** A voter that does not answer within 1 s counts as dead, and [its last record](bug-removal-of-longest-retention.md#a-stopped-voter-was-not-compared) is compared.

**Test.** `TestGuardComparesAVoterThatHasNotCaughtUp` in `internal/replication/backfill`.
