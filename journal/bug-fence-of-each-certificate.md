# The etcd callers of one node did not share its fence
Area: writes

**Found by** an independent model tester. Over TLS, one member's put timed out during a stall of a follower's link. It then overwrote another member's later put through the same follower, in 5 of 5 trials.

**Cause.** A node has one [fence](write-fence.md), but the leader kept a record of it for each caller with a certificate. The later put raised only the record of its own caller.

**Fix.** The record belongs to the node that sends the attempt. Below cluster version 4 the leader keeps both records, because the next leader may know only the caller's.

**Cost.** Such a record counts against the share of the node, and no longer against that of the caller.

**Test.** `TestEtcdCallersOfOneNodeShareItsFence`.
