# A cancelled etcd read sometimes kept the memory of its response
Area: clients

**Found by** an independent model tester, with no fault. After 27,571 timed-out `Range` calls, an idle connection still held 29 MB of a follower's response limits.

**Cause.** A response counts until gRPC frees its buffer. gRPC drops the response of a stream that was just reset without freeing it.

**Fix.** The garbage collector releases the count of such a buffer. That includes the small responses in `stream_bytes`.

**Cost.** Each unary response registers a cleanup; the speed was not measured. A dropped response counts until the next collection, which takes up to 2 minutes on an idle node.

**Test.** `TestResponseThatIsNeverFreedStopsCounting` in `etcdapi`.
