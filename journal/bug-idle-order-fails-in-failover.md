# The first write of an idle `Order` got an unknown outcome in a failover
Area: clients

**Found by** an independent model tester. After 11 idle minutes and a pause of the leader, an ordered write failed, while a plain write of the same client succeeded.

**Cause.** An order kept its session until the cluster had ended it. The first attempt got no reply, and the second learned only that the session had expired, which proves nothing about the first.

**Fix.** After 5 idle minutes the order closes its session before the next write, and opens another. An expired session counts as closed. Merely dropping it, as unordered writes do, would let an abandoned write overtake the new session's.

**Cost.** Two more round trips for the first write after 5 idle minutes. After 11 minutes it took three before too.

**Test.** `TestFirstWriteOfAnIdleOrderSurvivesALostReply`.
