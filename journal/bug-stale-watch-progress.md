# A watch's progress on a node that was cut off looked normal
Area: clients

**Found by** an independent model tester, whose offline leaf kept sending progress. A client could not tell it from an idle cluster.

**Cause.** A progress response had only a log index. The client leaves a node that is cut off, but not its leaf, nor a node with `node_only`.

**Fix.** A node that is not in contact with a leader marks each response with no event, and the Go client reports that as `Batch.IsStale`.
Ending the watch or withholding progress would break a truck that follows its leaf offline. etcd's notices have no such field; its clients use require-leader.

**Cost.** One optional byte in protocol version 2, and one field in the Go API.

**Test.** `TestProgressOfACutOffNodeIsStale` in the simulation.
