# Resuming within 1 s of an address change
Area: transport

## Problem

A node that sees its address change must replicate again within 1 s. With real processes two cases missed that:

| Case | Time | Cause |
|---|---|---|
| A voter moves (`roaming`, one voter behind NAT) | 1,027 ms | Inferred from the code and reproduced in simulation: the node that moved cannot dial a peer behind NAT. That peer still had a half-open direct connection, so it ignored the request to dial back. |
| A relay-only leaf wakes (`sleep-wake`) | 1,046 and 1,125 ms | Seven round trips in sequence: three for a control connection to the relay, one for the circuit's token, and TLS, hello and join through the circuit. The first feed message could then hold 1 MiB. |

## Options

| Option | Saves | Decision |
|---|---|---|
| Shorter silence timeouts | up to 1 s, in the first case only | No: false alarms on every slow link. |
| Treat a peer's new address record as a network change of its connections | the wait for a timeout | Chosen. A harmless change costs one ping per connection. |
| Send stream data before the reply to the hello | 2 round trips | No: a refusal would no longer be a dial error, and crossed dials rely on the reply. |
| Keep a single-use token for the next circuit | 3 round trips to the relay | Chosen. |
| Redial through the nearer relay | 135 ms at the worst site, by calculation | Chosen, except between voters, where both ends must pick the same relay. |
| Start a leaf's replay at 16 KiB and double each message | the opening of the paced window | Chosen. It adds up to six syncs per subscription. |

A reservation is plaintext only when it is used, like any circuit token. The relay keeps four per key, and checks membership and its
limits at use. If it has restarted, the dial falls back to a query.

## Results

Time to the first reply, in simulated time (`go test ./internal/network/transport -v -run 'FollowsAMove|RoamingLeaf'`):

| Case | Before | After |
|---|---|---|
| Voter moves, peer behind NAT, 44 ms round trip | 576 and 1,790 ms in two runs | 300 ms |
| Leaf moves, upstream behind NAT, 80 ms | 820 ms | 570 ms |
| Both behind NAT | 625 ms | 425 ms |
| Relay-only leaf | 620 ms | 425-450 ms |

`chaos --scenario sleep-wake --size large`, the slowest leaf after a change that it sees, one run each on a loaded machine: 1,125 ms
before, 876 ms with one reservation and the small first messages, 820 ms with the nearer relay, and 640 ms after the fix below.

A mistake: the first version discarded the token when the attempt began. A wake and the new address are two network changes, so the
dial restarted, and the second attempt had no token.

## Outages, and relays in other sites

On 33 machines, relay-only nodes still needed 3 to 7 s now and then. No test had changed an address during an outage, or used three
relays in three sites. This one does both, and loses any TCP connect that starts while the node is offline:

```sh
go test ./internal/network/transport -v -run LeavesResume -churn-rounds 16
```

The table has the p99 in seconds, of 96 changes on 80 ms links. Each row adds to the one above, and has its own keys.

| | Direct: silent, after an outage | Relayed: seen | Seen, after an outage | Silent | Silent, after an outage |
|---|---|---|---|---|---|
| Before | 3.24 | 0.60 | 0.83 | 2.27 | 4.67 |
| A fresh connect every 0.4 s while no connection works | 1.37 | 0.66 | 0.99 | 2.22 | 1.77 |
| No backoff after a dial that hung, and no penalty for relays meanwhile | 1.48 | 0.63 | 0.73 | 2.33 | 1.86 |
| A relay in the node's own site comes first | 1.40 | 0.33 | 0.35 | 1.64 | 1.47 |
| With some leaves receiving 120 KB/s | 1.53 | 0.33 | 0.34 | 1.92 | 1.46 |
| As built | 1.62 | 0.33 | 0.35 | 1.83 | 1.34 |

- **A dial that began in the outage hung for up to 5 s**, with one companion after 2 s and a backoff afterwards.
- **A node blamed its two relays for its own silence**, and tried the third first, where the peer was not registered.
- **Both relays could be in other sites.** A node now takes one in its own site and the first by hash. Version 1 looks at the first two by hash, so they still meet.
- **Bulk data excused the silence that followed it** for 1.5 s. It now counts only if it arrived after the connection went quiet. That took a busy
  direct leaf from 1.89 to 1.65 s after a silent change.

My first version repeated connects from the start, and reset every backoff whenever a connection returned. A fleet with relays 600 ms away then
made 12 dials for each node, above the test's limit of 9.5, and a peer that accepts and closes got 75 handshakes in 30 s instead of about 40. An
outage now begins only when a connect has hung for 1 s, and the interval is 0.5 s. That costs up to 0.6 s after a short outage.

With 1,000 leaves on six voters changing address at once (`-run MassRedial -storm-leaves 1000`, `GOMAXPROCS=2`), the slowest resumed in 1.74 s. A voter
reconnected through a relay in 130 ms meanwhile, and no heartbeat was late. The simulation charges nothing for CPU. By reading, the leaves' circuits
could take all of a voter's slots for joining circuits, so circuits between voters now have their own.

## The tail on separate machines

A resume after a seen change had a p99 of 0.84 to 1.3 s there. It needs four round trips: TCP, TLS, the hello, and the join with its first entry. That is 0.32 s on a leaf's link.
`peerlog bench host` on one machine, with 60 leaves under churn at 6,000 writes/s, measured a p50 of 381 ms and a maximum of 446 ms in 48 seen changes, and 420 ms in the 13 relayed ones.
So the tail is not in the dial. Reading found two waits that this run is too small to show. Each has a test, and neither has been measured on separate machines.

- **A leaf with few keys got nothing until its upstream had scanned the backlog**, or for 2 s. An outage of 10 s at 30 MB/s leaves 300 MB. The first entry now follows the first read, of 1 MiB.
  That moves the leaf's log index sooner, which is what the figure measures. It does not end the catch-up sooner.
- **A follower's neighbors evicted the reservation for its upstream.** Each new connection added one at the relay, which kept four for each key. It now keeps one for each peer, and eight in all.

In `reference`, which has two relays for three sites, the slowest of 15 seen changes took 0.76 and 0.78 s in two runs. By calculation, a circuit through another site has a round trip of up to 155 ms,
and the figure includes the commit of a new write. The runs that exceeded 1 s were not reproduced.

## The transport of version 3 in simulated time

On the simulated network, in simulated time (`go test -v ./internal/network/transport/...`):

| Measure | Result |
|---|---|
| First data after an address change that a leaf sees, 80 ms link, p99 | 0.35 s, direct or through a relay in its upstream's site |
| The same after a silent change, with or without an outage | 1.7 s direct, 1.9 s relayed |
| Longest gap when one path between voters goes silent, 30 ms round trip | heartbeats 15 ms (sent every 10), appends 132 ms |
| Paced stream on links of 10 Mbit/s to 1 Gbit/s, 1 to 80 ms | 99% of the spare rate; appends wait 5 to 21 ms longer at p99 |
| The same links with up to 60 ms of jitter each way, 1% loss or busy readers; medians in a model of the link | 86% to 99% of the rate; a queue of 14 to 64 ms at p99 |
| A transfer at 128 kbit/s to 2 Mbit/s | 95% to 99% of the rate; other streams get a reply within 310 ms |
| Four paced streams on one 50 Mbit/s link | 21% to 31% each |
