# Two faults of the outbox that stay
Area: clients

None of these fixes was built. Each argument is from reading the code.

**A queued UUIDv7 can be rejected as too old on its first attempt.** The cluster forgets an ID that is older than 24 hours within a minute, and keeps only ranges of the forgotten times. A first attempt within such a range equals a retry.
That takes two trucks with one client key, or a clock that restarts at one date. Keeping each ID for 24 hours from its first use would only require the two uploads to be a day apart, and no bounded record is exact for every delay.
The write stays listed. A sequence ID, or no ID, is not affected. `TestKnownIssueQueuedUUIDIsRejectedAsTooOld` shows it.

**A second restore of one backup rejects the writes that were queued for the first.** Their signatures name a cluster of which the backup knows nothing. The leaf knows that it has never uploaded them, but it is not trusted:
a stolen leaf could then replay the writes of any cluster with the same keys. A fix needs the operator to name the first restored cluster. The writes stay listed.

Two more designs were considered, and not built. A client could mark a UUID that it has just created as a first attempt, but its direct retry may apply and be forgotten before that upload arrives.
The ID of a restored cluster could name its origin, so that a sibling recognizes it. But it has only 32 free bits, which keep two restores apart, and a stolen leaf could then replay the writes of a test restore in the real one.
