# Defects found by reading the write and read paths
Area: writes

All but one now have a regression test in `kv`, `service` or `node`.

| Defect | Choice | Rejected |
|---|---|---|
| A write that was admitted before a removal could be logged after it. | The evaluator checks the grants again if the member list's version has changed: one comparison per write. | Checking only in the evaluator moves all grant checks onto its one goroutine. |
| A lease could expire while its renewal waited behind other writes, and a full queue refused renewals. | Expiry stops at the time through which every arrived write is evaluated. Renewals have 16 MiB of queue beyond the limit. | A priority queue alone still loses to one slow evaluation followed by the expiry tick. |
| Up to 65,536 range reads could each build a 64 MiB result. | At most 64 multi-key reads execute at once, and a cancelled one stops. Single-key reads are exempt. | A byte budget needs the result's size before the scan. The price: 64 slow scans delay small ones. |
| A snapshot install under a read gave a compaction error, which clients do not retry. | It is `Unavailable` unless the caller chose the index. | |
| Replayed and unlogged results did not count toward a batch's size. | They do, so the held replies are bounded. | |
| Giving a removed voter's key to another member in the same change skipped the quorum check. | The check compares roles too. | |
| Leaves share the loopback scope of request IDs, and the payload hash was XXH3. | SHA-256, cut to 64 bits, computed before the write is queued. | A scope for each leaf would break retries through another node. |
| Shutdown, and the reopening of failed storage, waited for a watcher that did not read. | The native front end closes its streams after 1 s. | Closing them first loses the refusals that tell clients that a write was not applied. |

No attack on the payload hash was built; that change has no test of its own.

The in-process cluster tests in `internal/node` fail under `keep-overlay.patch`, `ack-any-term.patch` and
`evaluate-past-drop.patch`. The first version of the transfer test passed under the last one: at one write every 8 ms, no
evaluated batch was waiting for its proposal when the transfer began. It now sends a burst at that moment.
