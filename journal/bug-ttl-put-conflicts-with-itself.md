# A put with a TTL and a request ID conflicted with its own repetition
Area: writes

**Found by** an independent model tester. After a change of the member's key, the same command got a conflict. After the ID's window, it got "lease already exists".

**Cause.** The client derives the put's lease from its key and the request ID, and that lease was part of the payload.

**Fix.** The leader leaves that lease out of the payload's hash, and chooses another. The client still derives one for an older leader.

**Cost.** The first fix gave [a conflict across an upgrade](bug-ttl-put-conflicts-after-upgrade.md).

**Test.** `TestLeaseOfATTLPutIsNoPartOfItsRequest`.
