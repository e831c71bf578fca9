# A full log pipe stopped elections and shutdown
Area: operation

**Found by** an independent model tester. With two voters' standard error unread, there was no leader after 15 s. A closed pipe ended the node.

**Cause.** Every goroutine wrote its log lines itself, and SIGPIPE was fatal.

**Fix.** Lines pass through a bounded queue, and the node survives SIGPIPE. See [read-memory](read-memory.md#heartbeats-and-descriptors).

**Cost.** Lines are dropped and counted while the destination blocks.

**Test.** `TestLogQueueDropsAndCountsWhileDestinationBlocks`.
