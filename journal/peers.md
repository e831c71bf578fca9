# Comparing with etcd and Dragonboat
Area: testing

## Problem

The target is a ratio to the peers in the same run, so a weak driver for a peer would produce a false gain. The reference figures were
83,000 to 97,000 puts/s at 43 to 46 µs of leader CPU for Dragonboat, and 33,000 for etcd with batches.

## One driver for all

`peerlog bench` checks every answer against log indexes, which the peers lack. `compat/peerbench` has a smaller driver behind three
methods, and reads back a sample. It doubles the window of a closed loop instead of bisecting an open-loop rate, so that it
does not count a backlog against a system that stalls once. Dragonboat has no client protocol, so the driver runs inside its leader.

## Settings

| Setting | Effect on JSON-like values |
|---|---|
| Dragonboat: asynchronous `Propose` from four goroutines instead of 2,000 calls of `SyncPropose`, with queues of 65,536 proposals and 16,384 messages | 224,000 puts/s at 19 µs, over twice the reference figure. The two changes were not measured apart. |
| Dragonboat: Snappy on entries | 287,000 puts/s. No gain on incompressible values, where it adds 6 µs. |
| Dragonboat: an election timeout of 2 s | Keeps the leader, and so the driver, in one process. peerlog and etcd run with 300 ms. |
| etcd: 16 puts per transaction | At first 83% of the puts failed: etcd refuses a transaction that repeats a key, and Zipf keys do. The batch now keeps the last put of a key and counts the superseded ones too, which favours etcd: 68,000 puts/s. |

More than 8 cores per peer process was not tried.

## Result

Against the reference figure peerlog's 458,000 puts/s would be 4.7 times Dragonboat. Against this driver it is 1.6 times, and that is the figure
in [first-release-figures.md](first-release-figures.md#against-etcd-and-dragonboat). The first run, on a busy machine and before the changes in
[write-path.md](write-path.md), gave 247,000 against 201,000.

All three systems often slow down to a half or a third in their later steps, with the largest windows. A maximum over the windows hides that, so
these figures say nothing about sustained rates.
