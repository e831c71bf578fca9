# A paused node applied a write again after the window of its request ID
Area: writes

**Found by** two independent model testers. A node was paused for 35 s while its sockets held writes with a window of 30 s. Their callers repeated them on another node, and the resumed node applied them again.
One successful command was enough, if its first attempt waited in a tunnel through that node.

**Cause.** Nothing in a request shows how long it has waited in a socket. [The bound in cluster time](bug-paused-gateway.md) covers only a leaf's attempts through its feed server.

**Fix.** A node records a heartbeat each second. After a gap of 5 s or more, it takes all input for as old as that gap, until it has run for another 3 s.
It neither forwards nor evaluates a write whose ID allows less delay, which is a quarter of the window or 15 minutes. A tunnel cannot see the IDs, so it ends after a pause of 7.5 s.

| Option | Verdict |
|---|---|
| Close every connection and the accept backlog | It also ends watches and the writes that no pause can harm, and Go cannot tell when the backlog is empty. |
| A cluster time on each attempt through a tunnel | It costs a new client the round trip that the tunnel saves, and does nothing for etcd callers. |
| Refuse by the age of the input | Chosen. |

The earlier entry rejected this, because the age of the bytes in a socket is unknown. The length of the pause bounds it.

The first version checked a forwarded write only when it was sent. A second model tester made the node reconnect more than 3 s after its pause, and the write applied again. A write is now checked when it is read too, and keeps its age while it waits.

**Cost.** For 3 s after such a pause, a live caller's write with a short window is refused as not applied. A delay in the network, or a pause that stops the monotonic clock too, is not detected.

**Tests.** `TestPausedNodeRefusesTheWriteThatItsSocketHasHeld` pauses a process. `pause_test.go` in `rpc` has the forwarder and the tunnel, and that in `suspend` has repeated pauses.
