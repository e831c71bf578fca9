# The transport on a real TCP path
Area: transport

## Problem

The test proxy ends each TCP connection on loopback, so the kernel never saw a round trip or a lost packet. `experiments/packetnet`
moves IP packets between network namespaces instead. The first runs on it showed three defects.

Unless said otherwise: an 8-core AMD EPYC VM, Linux 7.3, MTU 1,500, three alternating runs. Voter runs have seven voters on tmpfs, the
reference delays, the leader at site A, and 3,000 incompressible writes/s for 22 s:

```sh
go build ./cmd/peerlog && go build -C experiments -o .. ./siteforward
sudo ./siteforward -peerlog ./peerlog -client-site B -loss 1 -relays 2 -duration 22s -- --rate 3000 --incompressible
```

## BBR stalls every 10 s

With no loss at all, a client at site B had a p99 of 139 ms over a floor of 42. When BBR has seen no new minimum round trip for 10 s,
it cuts its window to 4 packets for 200 ms. That is 2% of the time, so it sets the p99. A quorum hides one stalled voter, but a
client has one connection.

| Client at site B, no loss | p99, ms | p99.9, ms |
|---|---|---|
| BBR | 91-148 | 241-250 |
| Cubic (one run), which collapses under loss | 51 | 65 |
| **BBR, restarted every 7 s** | 50-53 | 64-67 |

Linux has no setting for the probe. Selecting Reno and then BBR again resets its timer and keeps the window. A restarted BBR takes
its minimum from the last 5 minutes, which would starve it after a route became longer, and it starts up again, which would add to a
queue. So the restart is skipped, and the probe happens, once the smoothed round trip is 1.5 times the minimum and 5 ms above it. Not measured: the
effect on other programs' BBR flows on the same link.

By itself it also raised a leaf's catch-up from 1,130-1,142 to 1,185-1,188 KB/s. I first forgot the relay's spliced sockets: with the
pacer below, a relayed catch-up at 0.1% loss then queued for 160-179 ms at p99, and 30-32 ms afterwards (on another machine).

## The pacer took a retransmission for a queue

One lost packet delays every acknowledgement behind it by a round trip. The window filled, the stream idled, and the late samples
counted as jitter, which raised the target delay.

A receiver now reads the kernel's count of out-of-order packets twice a second, and tells its peer when that has grown. For the next
10 s the pacer keeps its rate while acknowledgements are absent, up to four windows. A path that loses nothing behaves as before.

Catch-up in KB/s (the link's queue at p99 in ms), 15 s runs of `experiments/quic -carrier tcp -backlog 10h`. The links can carry
1,186 and 23,900 KB/s.

| | 10 Mbit/s, 80 ms: 0.1% | 1% | 1%, relayed | 5% | 200 Mbit/s, 30 ms: 0.1% | 1% |
|---|---|---|---|---|---|---|
| BBR restart only | 1,043-1,088 (32-39) | 693-788 (43-64) | 698-822 (47-55) | 201-243 (6-23) | 18,500-19,100 (52-53) | 13,600-16,600 (27-46) |
| Keep the rate | 1,179-1,185 (40-41) | 1,099-1,118 (86-117) | 1,073-1,099 (102-201) | 672-768 (21-52) | 20,200-21,100 (52-53) | 18,700-18,800 (40-45) |
| **And no jitter allowance** | 1,181-1,186 (24-28) | 1,098-1,118 (32-41) | 1,038-1,149 (35-51) | 393-538 (3-5) | 22,300-23,300 (28-31) | 9,900-11,200 (1-3) |
| And rounds twice as long (run afterwards) | 1,168-1,187 (23-26) | 1,133-1,147 (48-75) | 1,097-1,114 (120-204) | 563-658 (5-7) | 22,500-23,200 (34-49) | 13,100-14,600 (6-9) |
| Or four times as long | 1,178-1,188 (27-30) | 1,133-1,165 (52-102) | 1,093-1,121 (46-188) | 703-899 (13-28) | 22,200-22,500 (47-51) | 17,000-17,900 (18-38) |

I chose the row with the shortest queue, since appends wait in it. It costs a third of the rate on a fast link at 1% loss, where
hardly any sample is free of a retransmission.

## One lost ping moved the appends to the relay

A retransmitted pong is over 40 ms late, which the [path comparison](liveness.md) took for a failure. On a path that has lost a packet
in the last 10 s it now allows one more round trip and 20 ms, and so notices a real failure that much later. At 1% loss the leader's
failovers fell from 19-24 per run to 1-8, and the bytes between sites by 3 to 8%. The p99 stayed the same (45-47 and 43-48 ms).

## What did not help

`TCP_RTO_MIN_US` of 40 ms with `TCP_DELACK_MAX_US` of 20 ms: p99 44.7 ms with and without at 1% loss, one run each. Connections between
voters are probably never quiet for long enough to need the timeout.

## Result

| Loss each way | Client's site | p50, ms | p99, ms | Longest gap, ms | Path failovers |
|---|---|---|---|---|---|
| 1% | A (floor 22 ms), no relay | 24-25 | 42-46 | 26-31 | |
| 5% | | 40-41 | 64-67 | 47-51 | |
| 0.1% | B (floor 42 ms), two relays | 44-45 | 65-67 | 43-44 | 0-2 |
| 1% | | 56 | 89-94 | 51-86 | 8-11 |
| 5% | | 91-95 | 140-193 | 101-274 | 9-22 |

No run had an election, a failed write, or a connection that the leader closed for silence.

What remains: at 0.1% loss a remote client's p99 is one retransmission above its floor. And at 1% a leaf's lag has a p99 of
203-281 ms in seven runs of ten, but 540-919 ms in the other three. I suspected the restart; without it three of ten had 504-1,365 ms,
and the median lag was 87-94 ms instead of 52-61 (a loaded 32-core machine). The cause is not known.
