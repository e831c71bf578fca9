# `archive --node` retried for ever on a follower without the oldest entries
Area: backup

**Found by** an independent model tester. A follower's log starts at its snapshot, so a new archive never began.

**Cause.** The follower rightly refuses to skip entries that have not expired, and the archiver had no other source.

**Fix.** That refusal has a code. The archiver then catches up from a voter, and returns to the follower.

**Cost.** A voter sends that part of the log, so the archiver must reach one.

**Test.** `TestArchiverOfAFollowerTakesOlderEntriesFromTheVoters`.
