# The order of what one client observes and writes
Area: clients

## Problem

The Go client kept one number, the highest log index of its reads, and sent it with each local read. A dispatch application and a
reading of the data path showed that this was both too little and too much.

- Too little: a transaction's result, a watch event, and a read of leases or members did not raise it. Leases and members change
  without a log index, so no such number could have covered them.
- Too much: a truck that had read once from a voter demanded that index from its own leaf, and could not read offline.
- A follower with no upstream held each read for 3 s, and was tried again after every second.
- Asynchronous writes were resent in map order after a failover, and a named write that had timed out could overwrite a later one.

The random tests missed these because each of their Go clients read from the leader, from one node only, or from a leaf that was compared
only with itself. No check compared a local read with anything but earlier local reads.

## Reads

| Option | Result |
|---|---|
| One floor for everything, with an option to accept older data | The default fails offline, and the option brings back the stale reads. |
| Send the Raft index with every local read | The cluster logs its clock every 250 ms while a lease exists. A follower that is cut off would refuse key reads although no key has changed. |
| Confirm every local read of leases or members that follows a result from another node | It needs no new field, but a renewal is such a result, so these reads would nearly always need a quorum. It remains as the rule for nodes of version 1. |
| **The log index for keys; the Raft index too for leases and members; a leaf counts only its own results** | Chosen. |

`ErrLeaseNotFound` is a read as well, so errors that report an absence carry the position. A renewal raises only the Raft index, because
it runs in the background and shows no key. A watch raises the floor by its events and not by its progress: a node of version 1 reports
progress up to a start index in the future, which would make every later read fail.

The node enforces the 250 ms, because a timer in the client cannot tell a node that lags from a slow link or a large result. After a
refusal, reads skip the node and send one probe a second to it. A penalty that simply expires makes one read a second wait again.

A watch that needs older entries than its leaf has reads them from the leader, and stops just before the leaf's oldest index. Otherwise
it would deliver events that the leaf's reads do not reflect yet.

One guess was wrong. With the shorter wait, a watch should have left a follower without upstream within 4 s, and it took 5.04 s in
simulated time. The client's clock stands still while no call is pending. A penalty set during that time had expired by the next call,
so the watch selected the same node again.

The rule has a cost, which the scenario `stale-reads` found: a follower that goes offline just after its client's write lacks that write, so
that client's local reads fail with `ErrBehind` until the follower returns. Exempting `node_only` clients like those of a leaf would avoid
it, but they could then again read less than their own transactions returned. The scenario now requires offline reads of a connected client
that does not write, and accepts from the writer only a current result or that error.

## Writes

| Option | Result |
|---|---|
| Order every write of a client | One refused or stuck write would hold up unrelated goroutines. |
| One write at a time | It works with any leader, at one write for each round trip. |
| The leader requires consecutive sequence numbers | A write that is cancelled before it is sent leaves a gap. Each gap costs a round trip and a resend of everything behind it. |
| **Each attempt names the pending write before it** | Chosen. The leader needs only the session's highest sequence, which it already stores. |

On `peerlog dev --voters 3 --site-rtt 20ms,30ms,45ms`, 100,000 asynchronous appends of 1,000 bytes took 452, 354, 498 and 380 ms without an
order, and 327, 423, 389 and 425 ms with one, alternating on a heavily loaded machine. With the leader killed after 200 ms, the ordered
appends took 1.06 s, with no error and no inversion.

An order never replaces a live session, because a write that is delayed in the old session could overtake those of the new one.

To tell a replay from the client's own retry, the stored outcome of a named request has a random number of the call, which costs 9 bytes.
Without it, a failover would report a write as somebody else's, and a caller who acts only on new results would lose that action.

## Cursors and the start of a watch

A cursor counts the matching events of its transaction, so it depends on the selection. It carries a hash of the selection, and a mismatch is
an error instead of a silent skip. After the last event of a transaction it is simply the next log index.

`Watch` reads the log index before it returns. Starting at the client's floor would need no round trip, but an idle client would replay old
events. Holding later writes until the watch is confirmed would not cover the writes of other clients that the caller causes.

## Checks

`history.Observer` compares each read of one client with everything that the client had observed before it.

| Command in `internal/testkit/simulation` | With the previous client |
|---|---|
| `go test -run Seeds -seed-count 20` | All 20 seeds fail, and the log has 58 `client-order` violations. It prints at most three for a seed. |
| `go test -run 'TestLocal\|TestOffline'` | Every test of `client_read_order_test.go` fails. |
| `go test -run TestOrderedWrites`, without `InOrder` | 3 inversions in 2,000 writes; one write applied 116 writes late. |

On `peerlog dev --followers 3 --leaves 3 --site-rtt 20ms,30ms,45ms`, with a follower cut off from its upstream, the first local read after
a write took 275 ms and the next eight 22 to 28 ms each. The watch moved to a voter after 1.0 s. The report of the defect had 3.0 s for each read and 6 to 9 s for the watch.

The explicit states of `rpc` add no allocation and about 200 bytes to a call. `GOMAXPROCS=4 go test -bench PipelinedPuts -benchmem
./internal/network/rpc`, alternating on a heavily loaded machine, gave 2,402, 2,333 and 2,302 ns a write before, and 2,339, 2,507 and 2,657 ns after.
