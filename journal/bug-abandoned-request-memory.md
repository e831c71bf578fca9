# Cancelled etcd puts kept a node's `receive_bytes`
Area: clients

**Found by** an independent model tester. Five clients with an idle watch each had large puts time out during a 4 s pause of their leaf.
Every later put of 1.4 MB by another client then lost its connection, until those five exited.

**Cause.** gRPC does not report what it has buffered, so a connection counts the bytes of its socket less those of the decoded requests.
A cancelled request is never decoded. Its bytes stayed in the count, up to what the connection's streaming calls could hold.

**Fix.** A unary call that ends without a decoded request allows the count to drop by the largest message. That happens once no unary call is receiving.
Up to one connection window of the allowance remains for bytes that were still in transit.

**Cost.** After such a call, the count can miss that much of an incomplete message. An exact count would need a second parser of HTTP/2.

**Test.** "cancelled requests do not count beside a streaming call" in `TestConnectionMemory`.
