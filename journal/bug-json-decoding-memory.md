# Decoding a JSON call took about 45 times the reserved memory
Area: clients

**Found by** an independent model tester.

**How it showed.** A body `{"compare":[{},{},...]}` of 3.9 MB for `/v3/kv/txn` is within the size limit, and was refused only after it was decoded.
One caller could so exceed its share, and the node's whole `memory_bytes`. The tester measured these peaks, and did not try to cause an OOM kill.

| Node | `memory_bytes` | Concurrent calls | Peak RSS | With one comparison, padded to the same size |
|---|---|---|---|---|
| Leaf | 100 MB | 2 | 422 MB | 54 MB |
| Voter | 1 GB | 18 | 3.2 GB | 211 MB |

**Cause.** The gateway's `serveCall` reserves only the bytes of the body, and the number of parts was checked after decoding.

**Fix.** The node counts the compares and operations, and their depth, in the encoded transaction, and decodes only one within the limits.
The two calls then took the leaf to 55 MB instead of 407 MB.

| The same mistake elsewhere | Fix |
|---|---|
| A gRPC transaction | It is counted in the same way. |
| An etcd watch kept all its filters and unknown fields | It drops them. This was found in the code, and has no test. |
| An empty string in a native request, or in a request for the feed or the backfill, has 1 byte and took at least 16 | A message may have 4,096 strings, and one more for every 4 bytes. |

**Cost.** A transaction is scanned once more. Objects in the array of an unknown JSON field count as parts.
A member can no longer have over 16,000 prefixes of two bytes.

**Tests.** `TestTxnSizeIsCheckedBeforeDecoding` in `etcdapi`, and `TestRequestDecoderBoundsStringsByTheRequestSize` in `protocol`.
