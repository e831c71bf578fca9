# A node's reads missed the claim, retry or delayed put that it had just answered
Area: locks

**Found by** an independent model tester. On a follower, a serializable read missed the key after 83 of 100 claims and 97 of 100 delayed puts.

**Cause.** The HTTP API waited for its own copy only after a transaction, so that a slow feed would not use up the TTL of a claim.

**Fix.** It waits after every write that changes a key. After a claim it waits for at most 250 ms, and then answers and makes its later reads wait instead, as a lagging voter does.

**Cost.** Those calls take the feed's delay longer. The exception for claims [is gone](bug-restart-forgets-answered-claim.md).

**Test.** `TestNodeReadsTheJobWritesThatItHasAnswered`.
