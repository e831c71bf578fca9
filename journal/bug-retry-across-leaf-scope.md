# A request ID applied twice when its retry moved between a leaf and a voter

**Found by** an independent model tester, on real processes.

**How it showed.** A clientv3 without TLS, whose endpoints were a leaf and the voters, applied 111 writes twice in 70 s. Version 1 did not.

**Cause.** A leaf has [its own scope](bug-request-id-scope-of-leaves.md), because it is not trusted.

**Fix, from a voter or follower to a leaf.** The leader refuses a leaf's transaction with `AlreadyExists` if the shared scope has the same ID with the
same payload. It does not replay it, because two callers could then both win one claim. Only a trusted node can cause that refusal, and the leaf learns
only of a request that its own grants permit and that it already has in full.

**No fix from a leaf to another node.** Callers without TLS have no identity. So the leader gets the same two requests whether one client
has moved, or a leaf has predicted the ID and payload of another caller. In the first case the second request must not apply. In the second it must:
a leaf could otherwise send a dispatcher's put early, overwrite the value, and so cancel the real put. Isolation was kept, and the changelog has an upgrade step.

A second review looked for anything else that separates the two cases, and built none of these:

| Option | Why it fails |
|---|---|
| Refuse every ID and payload that a leaf has used | Nothing applies twice, and the other caller gets an error. But a leaf can then block, for 24 hours, each write that it can predict and may itself make. |
| Refuse only UUIDs | The form does not make an ID secret. A job's UUID is a natural request ID, and the leaf reads the job. |
| Refuse only if both nodes are on one host, as two loopback listeners suggest | A tunnel or a forwarded port joins two hosts, and containers of one host need not trust each other. |
| Skip the retry if its keys are unchanged | The harmful retry is the one that follows another write. |

The first is the only complete rule, and it trades this bug for [the earlier one](bug-request-id-scope-of-leaves.md).

**Cost.** One or two more lookups for a leaf's named transaction.

**Test.** `TestRetryThatMovesFromAVoterToALeafIsRefused` in `internal/state/kv`.
