# Liveness: three timeouts and one comparison
Area: transport

## Problem

TCP does not report a silent path. The needs conflict: appends must leave a dead path within 150 ms, a client must doubt a leader
within an election timeout, and a leaf must resume within 3 s. Yet a process that was paused, a machine short of CPU and a link with
seconds of queue must not lose their connections, because redials add load just when there is none to spare.

No single timeout does all of that. The less a reaction costs, the sooner it may come:

| Reaction | Cost if wrong | Trigger, plus two round trips |
|---|---|---|
| Report a stall | none | a ping 150 ms old, and silence |
| Move appends to the standby path | one stream reopened | a comparison; see below |
| Dial a replacement | a handshake, abandoned before its hello | 1 s of silence, or a network change |
| Close | every stream | 1.5 s of silence |

Unless said otherwise, figures are from the simulated network, where they do not depend on the machine.

## Not firing falsely

- **Any received byte counts**, below TLS. A pong may be behind megabytes of data, and one record takes over a second at 100 kbit/s.
- **The clock stops with the process.** A monitor tick adds at most 125 ms, however late it is. A paused process wakes with the pongs
  still in its socket buffers, and has not yet used up its timeout.
- **A congested link gets 6 s.** When a bulk stream fills a queue at once, the peer's pings on the other lane arrive late by the
  whole queue. Without this rule, a 4 s queue closes the control connection (`TestSaturatedLinkIsNotTakenForDead`).

## Two paths between voters

Heartbeats go over both, so losing one leaves a gap of 15 ms between messages sent every 10 ms. Appends are too large to send twice.
An absolute timeout of 50 ms would fire at every garbage collection, but a pause delays both paths alike. So a path lags only if its
pong is late while the other path delivers.

| Longest gap in appends, 30 ms direct and 40 ms relayed | |
|---|---|
| Timeouts only | 1.13-1.65 s |
| Three 20 ms ticks on which only the other path delivered | 114-152 ms |
| **A pong 40 ms late, and the other path delivered on two ticks** | 88-132 ms |

The second depended on how pongs fell between ticks: two in one tick and none in the next cost 20 ms. Two ticks of evidence are still
required, because after a pause one reader may run before the other. The fast pings flow only between voters that are exchanging
data, so in practice on the leader's paths: 600 a second with seven voters.

That rule misfired when both paths shared one congested link. With 4 MB of appends per voter on a 40 Mbit/s link, the streams moved between
direct and relayed again and again, and each move sent the backlog anew. The leader stepped down in 2 of at most 15 `snapshot-contention` runs.
There were two causes. Any byte on the other path counted as evidence, although its pongs were just as late; now it must have answered
a ping at least as new. And a data connection looked stalled while the leader's ping waited behind its own appends; now a voter that
receives data sends a ping every 40 ms.

| That scenario's last phase alone, one run each on a busy machine | Time for the burst | Bytes received per voter |
|---|---|---|
| Before | 12.8 s | 5.4-15.8 MB |
| After | 5.9 s | 4.7 MB |

Streams that survive a change of connection, by retransmission in the multiplexer, would hide the switch from their users. They would
not shorten detection, and every user already resumes by log index, so I did not build them.

## After a network change

The first version pinged every connection, closed those that stayed silent, and only then dialed. In the `roaming` and `sleep-wake`
scenarios, leaves took up to 1.27 s and 1.59 s against a target of 1 s. The ping needs one round trip and a dial needs two before its hello,
so both can run at once, and a harmless change still costs no connection.

| First reply on an 80 ms link, worst of 10 | Seen, direct | Seen, relayed | Silent, direct | Silent, relayed |
|---|---|---|---|---|
| Probe, then dial | 640 ms | 945 ms | 2.16 s | 2.31 s |
| Dial during the probe | 405 ms | 625 ms | 1.91 s | 1.92 s |
| And close the suspect when its replacement is up | 320 ms | 625 ms | 1.82-2.07 s | 1.88-1.92 s |

A client with traffic dials its replacement after 400 ms. With that and the last row, p99 write latency in `roaming`, where one client
moves silently, went from 802 ms to 104 ms (one run each, same seed, load average 160-175).

Sleep shows as a gap of over 2 s in the wall clock between two ticks, since the monotonic clock may stop in suspend. It is handled as a
network change. Only SIGSTOP has been tested, not a real suspend.

A dial that starts in a black hole would wait for the kernel's SYN backoff after the path heals. Between voters a direct dial is
therefore started again every second, and recovery takes under 0.5 s after outages of 1 s to 5 min. Doing that for every route of every
node caused a collapse; see [admission](admission.md).

## Closed sockets

`half-open` waited 26 s, and once over its limit of 30 s, for dead connections to close. 26 s is the sum of TCP's first seven
retransmission timeouts, which suggests a socket that the node had closed with unsent data, and that the kernel kept with its send buffer.
`TCP_USER_TIMEOUT` now ends it after 8 s, which is above every liveness timeout. The wait fell to 18 s in one run; the rest is
probably the proxy's 15 s keep-alive, since the kernel sends no reset when it gives up.
