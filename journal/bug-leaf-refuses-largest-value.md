# A leaf could not return a value that the voters had accepted
Area: clients

**Found by** a reviewer, who reran a model tester's case with `max_request_bytes` at 8 MiB.

**How it showed.** A default leaf refused the read of one value above 6.7 MB, and advised reading it in pages. The first release returned it.

**Cause.** A result must fit [a member's share of the memory](bug-read-memory.md), which on a leaf was smaller than the largest value.

**Fix.** A result may exceed the share by as much as its largest value exceeds the default request limit. It then reserves the whole share, so such
reads run one at a time. An exception for results of one key would have missed a page of `Scan` that ends with such a value.

**Cost.** Until the client has taken such a result, other reads above 1 MiB wait on that leaf. Nothing changes with the default `max_request_bytes`.

**Test.** `TestLeafServesTheLargestValue`.
