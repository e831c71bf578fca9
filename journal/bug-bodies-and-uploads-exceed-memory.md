# HTTP bodies and waiting uploads exceed the planned memory
Area: clients

**Found by** an independent model tester. Two bodies of 3 MB for `/v1/complete`, full of empty operations, took a leaf that plans with 100 MB to 500 MB.
While the leader was paused, 120 leaves with one queued write of 1.5 MB each took such a feed server to 270 MB.

**Cause.** The `/v1/` routes decoded a body before they counted its operations, which [the etcd routes do first](bug-json-decoding-memory.md). An upstream read each upload, and then let it wait with no limit.

**Fix.** Every `/v1/` body passes the same count, which now includes `null` elements. An upstream reserves each frame of an upload from a tenth of its memory, and refuses the upload as overloaded if that is used.
Leaving the upload unread would not help, because its stream buffers 2 MiB.

**Cost.** A refused leaf sends its upload again, apart from the parts that the upstream has kept.

**Tests.** `TestTxnSizeIsCheckedBeforeDecoding` and `TestUpstreamRefusesUploadsBeyondItsMemory`.
