# A request ID applied twice when its retry moved between a leaf and a voter
Area: writes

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

**Fix, from one leaf to another, for a timed ID.** A caller creates that ID for one write, so no other caller has it. The leader refuses a transaction that would change keys
if another leaf has applied it with the same UUIDv7. It checks after the execution, and ignores a first attempt that wrote nothing.
So two trucks that claim a job under the job's UUID still get their own results. Only two equal writes that would both apply conflict.

**Open.** In each of these cases, the leader gets the same requests from one client that has moved and from two callers. It must not apply the last request
for the one client, and must apply it for the two callers. No rule does both, and callers without TLS have no identity that could tell them apart.

| Case | The two callers | The leader's choice |
|---|---|---|
| `retry_between_leaves`, with a string or a sequence | Two trucks that run one program | It applies the write. |
| `lease_grant_from_leaf`, with any ID | A truck and a dispatcher that name their leases after one job. No grant limits which `LeaseGrant` a leaf could block. | It grants a second lease. |
| `retry_after_eviction`, from a voter to a leaf | A busy caller of a voter, and a truck that was offline with a write. An evicted ID leaves only its time, so a refusal would hit every ID of that time. | It applies the write. |
| The same from a leaf to another node | A leaf that has filled its share on purpose, and every caller that writes under its prefixes | It applies the write. |
| `write_blocked_by_leaf` | A leaf that has predicted a write within its own grants, and that write's caller | It refuses the write. |

| Other option | Why it fails |
|---|---|
| Replay a UUID, or refuse it whatever its effect | The form does not make an ID secret. A job's UUID is a natural request ID, and the leaf reads the job. |
| Refuse only if both nodes are on one host, as two loopback listeners suggest | A tunnel or a forwarded port joins two hosts, and containers of one host need not trust each other. |
| Skip the retry if its keys are unchanged | The harmful retry is the one that follows another write. |

**Cost.** While its ID is remembered, a leaf's write blocks the same write with the same ID by a voter's or follower's caller without TLS.
Such a caller's named transaction takes one lookup for each leaf that has used IDs under the prefix of its first written key, and a leaf's takes up to three more.
A leaf's write with a timed ID takes the lookup for each leaf too, and blocks the same write through another leaf.
Each such leaf and prefix has one system key, which is never deleted.

**Tests.** `TestRetryThatMovesFromAVoterToALeafIsRefused`, `TestRetryThatMovesFromALeafToAVoterIsRefused`,
`TestTimedRetryThatMovesBetweenLeavesAppliesOnce` and `TestLeavesWithEqualIDsKeepTheirOwnResults` in `internal/state/kv`.
