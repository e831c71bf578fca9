# Watches from an old index delayed live ones
Area: clients

**Found by** an independent model tester. Beside 1,000 replays, a live watch took 116 ms instead of 1.6 ms.

**Cause.** Each replay read the whole log, through two slots that live watches with previous values needed too.

**Fix.** Replays share decoded chunks, and a hit takes no slot. See [read-memory](read-memory.md#watchers).

**Cost.** The memory of the shared chunks.

**Test.** `TestReplaysShareOneScan`.
