# Timing the stages of a write
Area: writes

## The problem

On separate machines a write's p99 was 15 to 100 ms above the floor, and the product could not say where. The only evidence came from a patched build
that wrote a trace file in each process, and from an echo with two legs, where a write has four and a sync.

## Options

| Option | Result |
|---|---|
| A trace file in each process, joined afterwards | It gives each write's whole path, and found that the tail is in the legs. It needs 64 MB for each process and a script, so it is no use to an operator. |
| Timestamps in the messages | Not built. It changes two wire formats, and needs aligned clocks. |
| **A histogram for each stage, in the process that sees both of its ends** | Chosen. It cannot say which stages were slow for the same write, so the leader also logs slow writes with all of its stages. |

- **Voters time batches, not writes.** That is about ten readings of the clock for each batch. The evaluator keeps only the oldest and the most expensive write of a batch.
- **The append's leg needs no new field.** A batch has the leader's cluster time, which differs from a voter's clock by a constant within a term.
  The voter counts the delay above the lowest difference of the last 5 to 10 s.
- **A slow write is relative to the leader's fastest commit**, so a cluster with long round trips logs nothing and needs no setting.
- **The client's stages** go to a struct in the context of one write in eight, as in `net/http/httptrace`. The public client has no new option.
- **The write echo** takes the first result of the voters that can count a majority, so it is the limit for a client that depends on no single voter.

## The cost

Three alternating runs of `experiments/paused-voter/measure.py` at 30,000 writes/s, on a 32-core machine whose host was busy. In the control, the leader
used 92, 73 and 75 µs for a write without the stages, and 70, 75 and 72 µs with them. The cost is below that noise.

## What it has shown

The [first run at full size](time-budget.md#with-feed-servers) put 130 ms of site A's p99 between the client and the leader's process, and no more than 5 ms in any stage
on a voter's CPU or disk. The slow-write log does not see such a write, because it starts at the arrival.
