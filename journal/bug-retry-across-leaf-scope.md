# A request ID applied twice when its retry moved between a leaf and a voter

**Found by** an independent model tester, on real processes.

**How it showed.** A clientv3 without TLS, whose endpoints were a leaf and the voters, applied 111 writes twice in 70 s. Version 1 did not.

**Cause.** A leaf has [its own scope](bug-request-id-scope-of-leaves.md), because it is not trusted.

**Fix, from a voter or follower to a leaf.** The leader refuses a leaf's transaction with `AlreadyExists` if the shared scope has the same ID with the
same payload. It does not replay it, because two callers could then both win one claim. Only a trusted node can cause that refusal, and the leaf learns
only of a request that its own grants permit and that it already has in full.

**Fix, from a leaf to a voter or follower.** Callers without TLS have no identity. So the leader gets the same two requests whether one client
has moved, or a leaf has predicted the ID and payload of another caller. Only an error is a correct answer to both, so that retry gets `AlreadyExists` too.
This was at first rejected, because a leaf can then block a write. But that is a visible refusal, and a second application is silent.
The leader records the write prefixes under which each leaf's callers have used IDs, and searches only those leaves' scopes, also after a leaf's removal.

**Open: from one leaf to another** (`retry_between_leaves`). The leader gets the same requests from one client that has moved, and from two trucks that run one program.
The second truck needs its own result, such as a failed claim. The same refusal would work here, but it would fail that ordinary use,
to protect a client that reaches the loopback listeners of two leaves. For the same reason, a `LeaseGrant` that changes its scope grants a second lease.

| Other option | Why it fails |
|---|---|
| Refuse only UUIDs | The form does not make an ID secret. A job's UUID is a natural request ID, and the leaf reads the job. |
| Refuse only if both nodes are on one host, as two loopback listeners suggest | A tunnel or a forwarded port joins two hosts, and containers of one host need not trust each other. |
| Skip the retry if its keys are unchanged | The harmful retry is the one that follows another write. |

**Cost.** While its ID is remembered, a leaf's write blocks the same write with the same ID by a voter's or follower's caller without TLS.
Such a caller's named transaction takes one lookup for each leaf that has used IDs under the prefix of its first written key, and a leaf's takes up to three more.
Each such leaf and prefix has one system key, which is never deleted.

**Tests.** `TestRetryThatMovesFromAVoterToALeafIsRefused` and `TestRetryThatMovesFromALeafToAVoterIsRefused` in `internal/state/kv`.
