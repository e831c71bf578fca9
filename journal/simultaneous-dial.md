# Crossed dials, restarts and duplicate keys
Area: transport

## Problem

A second connection from a peer can mean four things: both ends dialed at once, the peer lost the first and we have not noticed, the
peer restarted, or two machines hold one key. Each needs a different answer, and the two ends decide without talking.

## Options

| Rule | Result |
|---|---|
| Keep the newest | The ends disagree about which is newest. Built by changing `outranks`: all 8 seeds of the crossed-dial test end with no connection within their first rounds. Two processes with one key would also evict each other forever. |
| Keep the incumbent | A half-open incumbent locks the peer out until it times out. Not built; Syncthing has this bug report. |
| Keep all | Streams can choose a dead one, and the count is unbounded. Not built. |
| Boot counter, higher wins | The counter goes back with an old disk. |
| **Accept both; drain the lower once the higher answers a new ping** | Chosen. |

The order is path (direct first), then dialed by the lower key, then dial sequence. All three come from the hello, so both ends agree,
and the highest connection is never drained. The ping makes the half-open case safe: a dead winner never answers, so the newcomer
stays and the winner times out. The newcomer is usable at once, so the rule adds no delay.

Two more rules close the remaining gaps:

- **A race ends before the hello.** Only the first route to finish TLS sends one. A dial may be cancelled until then, and not after.
  So neither end ever counts on a connection that the other has abandoned.
- **Draining is a handshake.** A connection closes only after each end has sent its drain segment, which follows its last stream
  opening. A stream opened on the loser while the drain is in flight still gets its reply.

## Restart or duplicate

A hello with a new boot ID waits while the incumbent is pinged. A process that has exited cannot answer a ping sent after its
successor appeared. So an answer means two live processes: the incumbent stays, and the newcomer is refused for 2 s. Silence for 150 ms
plus two round trips means a restart. A wrong guess under load swaps the two once, and the new incumbent is then as stable as the old.
The report needs two refusals of one boot ID a second apart, because one could be the delayed hello of a process that has exited.

Clients are keyed by key and boot ID, so none of this applies to them.

## Results

`TestCrossedDialsLeaveOneSurvivor` runs 2,000 pairs of opposed dials with random delays and skew, half of them after a restart. About
960 really had two connections at once. Each ends with one, the same at both ends, and no stream to a live process fails.

## What went wrong

- Voters kept a third path after a direct one healed, since each path has its own slot. A path that two healthy ones outrank is now
  drained. That needed the relay's key in the order, so that both lanes drop the same relay.
- When doubted connections began to get replacements ([liveness](liveness.md)), the duplicate check doubted the incumbent every 2 s,
  and the replacement sometimes finished before the monitor saw the pong. The incumbent was evicted by its own peer. The duplicate
  check no longer starts a dial, and every dial checks that it is still needed just before its hello.
- In the `roaming` scenario a leaf took 1.2 s to resume. Its upstream had moved too, and had reconnected by a circuit 260 ms before a
  direct connection replaced it; meanwhile it refused children. A circuit that finishes first now waits two round trips, at most
  200 ms, unless the peer was relayed last time.
