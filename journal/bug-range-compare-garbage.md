# The garbage of range compares delayed other writes
Area: writes

**Found by** CI, twice. In `heavy-use`, the light user's p99 beside range compares of 16,666 keys was 84 ms, against limits of 77 and 83 ms.

**Cause.** A compare copied every key of its range, and each scan allocated its own pages, several MB for one transaction. The goroutine that evaluates all writes
then took page faults and, probably, assisted the garbage collector. In a traced build, an evaluation of 10 ms took up to 45 ms, and every other write waited for it.

**Fix.** A compare keeps no key, so its scan reuses the buffers of its pages, within one scan and between scans.

| Version | Runs | Slowest evaluation of each run | Page faults of the evaluator | Light user's p99 |
|---|---|---|---|---|
| Before | 4 | 22 to 32 ms | 31,000 to 34,000 | 40 to 46 ms |
| Reuse within one scan, which was not enough | 3 | 25 to 40 ms | 15,000 to 17,000 | 35 to 52 ms |
| Reuse between scans too | 4 | 11 to 16 ms | under 200 | 33 to 35 ms |

These runs alternated on a virtual machine with 32 vCPUs, at the size medium, with the traced build and three of the scenario's cases.

**Cost.** None was measured. Compares of values still allocate their pages.

**Tests.** `TestScanReusesTheBuffersOfKeysOnlyOnRequest` and the scenario.
