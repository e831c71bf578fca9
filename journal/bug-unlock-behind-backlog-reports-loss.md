# `Unlock` behind a backlog reported a held lock as lost
Area: locks

**Found by** an independent model tester. A lock with a TTL of 5 s outlasted an overload of the link of its client. `Unlock` then waited for 25 s and returned `ErrCompareFailed`.

**Cause.** `Unlock` ends the context of the holder before it sends the delete, and that also ended the renewals. The lease expired while the delete waited behind the other writes.

**Fix.** The renewals continue until the release has an outcome, or `Unlock` has given up.

**Cost.** Behind such a backlog the next holder gets the lock when the delete arrives, and no longer after one TTL.

**Tests.** `TestUnlockBehindABacklogLongerThanTheTTLSucceeds`.
