# A client's local reads went backwards on an online leaf
Area: clients

**Found by** an independent model tester's history checker, with no fault. A client of a leaf read at log index 26772, and then locally at 26644.

**Cause.** To keep an offline leaf readable, the client never demanded from its leaf what it had seen on other nodes.

**Fix.** The client discards a response that is older than its earlier results, and lets the leaf wait for them. It accepts the older state
only after the leaf has applied nothing for 2 s, or for about half of the call's timeout if that is shorter. The leaf's own feed state
would not do: it notices a silent link late, and leaves of earlier builds do not send it.

**Cost.** On real processes, 298 of 300 local reads after a put were stale and took 0.6 ms. Now none is, and they take 13 ms. The first read after a leaf
goes offline can wait about 2 s. While a leaf replays a backlog for longer than `retry_timeout`, a client that has seen newer results gets `ErrBehind`.

**A second find.** Another tester got stale reads in 99 of 100 calls with a deadline of 20 ms, for which the wait was zero. The wait now has a minimum of 35 ms, which adds up across calls.

**A third find.** Model testers got stale reads from a leaf that was receiving a large value or a snapshot, or had been paused. They also saw the minimum of 35 ms
fail the first reads of an offline leaf. A leaf now says in each local response whether data is arriving or unapplied, which restarts the client's wait, or whether it has had
no current upstream for 1 s, which ends the wait of a call with a timeout below 100 ms. The wait also restarts when the leaf has not responded.
The report uses the status field of the response, because earlier clients reject new fields. It needs the fix in both the leaf and the client.

On real processes, a read behind a value of 100 KB at 220 kbit/s was stale after 2.2 s, and is now current after 3.5 s. If the transfer outlasts `retry_timeout`,
the read fails with `ErrBehind`. If the link fails during a transfer, the wait starts up to 2 s later.

**A fourth find.** A model tester froze the disk of a leaf and cut its link. The unapplied entries counted as progress, so local reads failed for as long as the disk hung.
They no longer count once the stream has failed, or its reader has been blocked for 2 s. The same tester got stale reads at 48 to 256 kbit/s, because a stream sees
no byte of an incomplete TLS record. A slow transfer on the upstream's connection now counts as progress, also if it belongs to another stream.
The tests are `TestOfflineLeafWithAHungDiskIsReadable` and a case of `TestLocalReadWaitsForASlowLeaf`.

**A fifth find.** A leaf that received nothing for the whole wait counted as offline, although its upstream was only slow. Two of 18 runs of the history checker
had such backward reads. Counting heartbeats as progress was rejected: a follower that is cut off sends them too, and a silent link is noticed only after 2 s.

**The rule.** No signal tells a slow leaf from an offline one, so the client no longer guesses. It has one read floor, on every node, and a leaf below it gives `ErrBehind`.
The caller knows whether an older state will do, and says so with `AllowOlder`. That deleted the alternating attempts, the stall timer and the floor of each link.

A truck that loses its link between a result and the feed's delivery now gets `ErrBehind` from `Local` until it reconnects. A watch with no start then begins after the client's floor.
A leaf still reports its feed's activity, because a client of protocol version 2 would otherwise accept an older state during a long transfer.

**Tests.** `leaf_floor_test.go` in `rpc` and in the simulation. The observers of the simulation and of the fault scenarios now hold a leaf's clients to their writes too.
