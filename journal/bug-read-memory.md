# Large reads, slow readers and watchers exhausted a node's memory
Area: clients

**Found by** an independent model tester. 64 ranges of 60 MB took the leader past 8 GB. A sorted range that was then refused caused elections.

**Cause.** Reads were admitted by count, which was released before the response was sent.

**Fix.** Reads and watches reserve bytes from their member's share. See [read-memory](read-memory.md).

**Cost.** A leaf refuses a result above about 6 MB, and uses about twice the CPU at its limit.

**Tests.** `TestMultiKeyReadsAreBoundedAndCancellable`, `TestFanOutDeliversEverythingWithinTheMemory` and the scenario `heavy-use`.
