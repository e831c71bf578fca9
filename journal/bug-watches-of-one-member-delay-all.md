# One member's consumer groups or idle workers delay every watch of a node
Area: clients

**Found by** an independent model tester. With 20 groups of 256 partitions on a prefix that took 10,000 puts a second, another member's watch fell 30 s behind, although no put matched the groups' pattern.
With 15,000 idle workers on queues of their own and one claim prefix, it fell 14 to 21 s behind.

**Cause.** The one dispatcher matched the pattern and hashed the key again for each partition. Each queue with a waiting worker watched the deletes of the whole claim prefix, and scanned after each of them.

**Fix.** Subscriptions that differ only in their partition share one filter. The dispatcher evaluates it once, and looks the partition up.
A queue watches its claims only while its last scan has skipped a job whose key is still claimed, because no other delete can make a job available.

**What remains.** Thousands of distinct patterns on one busy prefix still cost one match each, and that work counts toward no member's share.

**Tests.** `TestSubscriptionsThatDifferInTheirPartitionShareOneFilter` and `TestQueueWatchesItsClaimsOnlyWhileOneBlocksAJob`.
