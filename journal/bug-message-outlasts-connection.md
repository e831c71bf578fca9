# A message never arrived if every connection broke before its end
Area: transport

**Found by** independent model testers, on a link of 128 kbit/s that reset every 15 s.

**How it showed.** A read, write, watch event or member list of over about 200 KB started again with each connection. One such value stopped a leaf's feed for good.

**Cause.** The receiver discarded an incomplete message with its stream.

**Fix.** The receiver cuts what it has into chunks whose boundaries depend on their content, and offers their hashes on its next stream. The sender builds its
messages as usual, and sends a hash in place of each offered chunk. The receiver so gets exactly the bytes of the new attempt. No rule for consistency, grants
or request IDs changes, and a read can continue on another node. After an interruption the first page of a scan has 64 KiB, because it has no fixed index yet.

On real processes behind such a link, a read, a write and a watch of 500 KB each took about 70 s, and a write of 1.4 MB took 149 s.

| Option | Why not |
|---|---|
| Smaller pages alone | They do not help one large value, a write or a member list. |
| The node keeps each long response | That costs memory before any connection has broken, and ties the retry to one node. |
| Resume at an offset, with a hash of the prefix | The call ID and the log index at the start of a message differ between attempts, also in length. |

**Left.** A [value that is replaced](bug-replaced-value-never-arrives.md) needed another fix. Peers of version 1 and etcd clients still start again, as do backups and the backfill.
Their cases are `interrupted_released_read`, `interrupted_etcd_read`, `interrupted_backup` and `interrupted_backfill`.

A further model tester found three limits. [Short connections](bug-short-connections.md) saved nothing. No fix has been tried for the other two.
An upload resumes late if the node does not see the close. With seven voters on one shared link, a read of 400 KB took 153 s and over 170 s,
against 63 s with no resets (`resets_with_seven_voters`). The tests below first used a shared link, and now give each connection its own rate, so they do not cover that.

**Cost.** Two frame types and one feed message in protocol version 2. A node holds a member's interrupted requests for 7 minutes after the last, within the limit `resume_bytes`.
After an offer, a sender hashes its long messages for a minute or 16 MiB. Nothing is hashed or sent before an interruption.

**Tests.** The simulation's `TestInterruptedReadAndWatchResume`, `TestInterruptedWriteResumesAndAppliesOnce`, `TestInterruptedMemberListResumes`,
`TestInterruptedScanEndsWhileEveryValueChanges` and `TestInterruptedFeedResumes`, and the tests of `internal/base/resume`.
