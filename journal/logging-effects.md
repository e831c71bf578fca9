# The log carries effects, not requests
Area: writes

## Problem

240 read-only nodes must see every write, and 200 of them can hold and receive only 1/240 of the keys. A replica that
re-executes requests needs every key that a compare may read, so it cannot hold a prefix. Execution also costs a read
before each write, on every replica.

## Options

| Option | Numbers (earlier measurements) | Verdict |
|---|---|---|
| Log requests; every replica executes them (etcd, Dragonboat) | A Pebble read before each put held 14,000 to 24,000 writes/s on one thread. One Raft entry per write cost 44 µs for seven nodes. | Below the load, and leaves would need a second, derived feed. |
| Log requests on voters, derive a change feed for the rest | Two formats; each voter encodes and compresses the feed again. | Not built. |
| The leader evaluates and logs puts and deletes, one batch per entry | 2.5 µs of Raft per write for seven nodes. Replicas apply without reading. | Chosen. |

## What it costs

The leader must evaluate against its own uncommitted batches, or it could commit only one batch per round trip. That
overlay is the risk: a batch evaluated on top of one that never commits would fork the state.

- The overlay belongs to one `consensus.Leadership`, which ends at a term or role change or a dropped proposal. There is no
  code that repairs an overlay; the evaluator is discarded.
- Every outcome waits for its batch, also a failed compare, a refusal and a repeated request ID, because each may depend on
  the overlay. A batch with no change is still proposed, to confirm the leadership.
- Each batch names the log index that it starts from, and the store refuses a gap.
- A range delete logs each key. That keeps filtering and watches trivial, and limits one request to 16 MiB of changes.

## Request IDs

| Option | Cost at 30,000 writes/s | Verdict |
|---|---|---|
| One stored ID per write, for 24 hours | 2.6 billion IDs (arithmetic) | Only for names that callers choose, under a cap. |
| One stored ID per write, for a minute, with a timestamp in the ID | 1.8 million IDs, and an insert and a delete per write on each replica; depends on client clocks | Not built. |
| Sessions with sequence numbers; one key per session and batch | Two changes per batch, none per write; one extra commit when a client starts | Chosen. |

The leader picks the session ID. If the client did, a delayed duplicate of the opening request could revive an expired
session, and its old writes would apply again. The CLI uses a UUIDv7 name instead, which saves the extra commit.

A refusal that depends on the state, such as an expired lease, is stored as the outcome too. Otherwise a delayed duplicate
could apply after the caller was told "not applied".

Refusing old UUIDs by the wall clock alone is unsafe when that clock is set back, so the log also carries a horizon: the
latest UUID time that has been forgotten.

## Leases

| Option | Verdict |
|---|---|
| Timers on the leader, restarted in full by each new leader | A lease never expires while leaders keep changing. |
| Wall-clock deadlines in the log | A clock jump ends leases early. |
| A replicated clock that each leader advances by its monotonic clock | Chosen. It needs an empty batch every 250 ms while the cluster is idle and has leases. |

Deadlines sit in one ordered range of system keys, shared by leases, sessions and names. A renewal is therefore three
small changes instead of one, but a new leader has nothing to load, and a snapshot cannot omit them by mistake.
