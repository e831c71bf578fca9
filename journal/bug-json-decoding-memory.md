# Decoding a JSON call takes about 45 times the reserved memory

**Found by** an independent model tester. The bug is open, and no fix has been tried.

**How it showed.** A body `{"compare":[{},{},...]}` of 3.9 MB for `/v3/kv/txn` is within the size limit, and is refused only after it is decoded.
One caller can so exceed its share, and the node's whole `memory_bytes`. The tester measured these peaks, and did not try to cause an OOM kill.

| Node | `memory_bytes` | Concurrent calls | Peak RSS | With one comparison, padded to the same size |
|---|---|---|---|---|
| Leaf | 100 MB | 2 | 422 MB | 54 MB |
| Voter | 1 GB | 18 | 3.2 GB | 211 MB |

**Cause.** The gateway's `serveCall` reserves only the bytes of the body, and the number of parts is checked after decoding.

**Test.** The case `json_decoding_memory` is expected to fail.
