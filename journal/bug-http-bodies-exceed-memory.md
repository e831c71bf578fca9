# Bodies of the HTTP API take 80 times their reserved memory
Area: clients

**Found by** an independent model tester. Two bodies of 3 MB for `/v1/complete`, full of empty operations, took a leaf that plans with 100 MB to 500 MB.

**Cause.** The `/v1/` routes decoded a body before they counted its operations, which [the etcd routes do first](bug-json-decoding-memory.md).

**Fix.** Every `/v1/` body passes the same count, which now includes `null` elements. The leaf then peaked at 56 MB.

**Cost.** Each body is tokenized once more.

**Test.** `TestTxnSizeIsCheckedBeforeDecoding`.
