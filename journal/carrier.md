# The carrier: TLS over TCP, two lanes, our own multiplexer
Area: transport

## Problem

A voter must receive 30 MB/s across sites, on links that lose some packets, while a heartbeat never waits long enough to trip a
300 ms election timeout. The peers are named by key, and some are reachable only through a relay.

## TCP or QUIC between voters

These are earlier measurements, with quic-go v0.66.0. I did not repeat them.

| | quic-go | TLS, TCP cubic | TLS, TCP BBR |
|---|---|---|---|
| MB/s at 30 ms, 0.01% loss | 6-10 | 5 | 81 |
| MB/s at 30 ms, 0.1% loss | 2 | 2 | 60 |
| Sender's cores at 6 x 30 MB/s, loopback | 1.8-1.9 | | 0.5 |
| 240 handshakes at once, median | 148 ms, with refusals | | 96 ms |
| Address change, known at once | 40-229 ms, same connection | | new connection |

QUIC's only congestion controller there is Reno, which rules it out for voters.

BBR is set per socket. `TCP_NOTSENT_LOWAT` keeps unsent data in our queue, not the kernel's. Socket buffer sizes are left alone,
because setting one turns autotuning off and is capped at 208 KiB on a stock kernel.

## TCP or QUIC for roaming leaves

A leaf needs only 125 KB/s, changes address often and sits behind NAT, so QUIC could still win there. `experiments/quic` has it:
quic-go v0.66.0 over `keyconn`, a packet layer addressed by key. Signed probes every 500 ms (the TCP side's ping interval) move a
peer's address, packets go through a relay while there is no direct path, and two nodes behind NAT punch a hole. The QUIC connection
sees none of this. quic-go's own migration moves only the client, and cannot switch between a relay and a direct path.

Both carriers get the same model of the feed: 12.5 KB every 100 ms, each message checked, resumed by sequence. The leaf is behind
NAT and a link of 10 Mbit/s, 80 ms, MTU 1,500 and a 250 ms queue, with random loss each way, between network namespaces
(`experiments/packetnet`). An 8-core AMD EPYC VM with Linux 7.3 ran one carrier's 28 cases at once. Three alternating runs of 60 s:

```sh
cd experiments/quic && go build && sudo ./quic -carrier tcp -loss 1 [-backlog 1h] [-roaming silent] [-upstream-nat]
```

| Loss | Lag p50, ms: TCP | QUIC | Lag p99, ms: TCP | QUIC | Catch-up, KB/s: TCP | QUIC |
|---|---|---|---|---|---|---|
| 0 | 52 | 52 | 53-56 | 53-58 | 1,183-1,184 | 1,185 |
| 0.1% | 52 | 52 | 127-132 | 60-131 | 1,185-1,187 | 858-957 |
| 1% | 52 | 52-53 | 199-713 | 227-238 | 1,099-1,120 | 258-299 |
| 5% | 126-129 | 1,241-4,231 | 300-425 | 4,132-9,437 | 424-492 | 114-117 |

Time from an address change to the next message, median / worst in ms, over 37 to 39 changes. *Announced*: the interface gets a new
address, which the node finds by polling. *Silent*: only the NAT does, and it drops the packets of old connections.

| Change | Loss | TCP | QUIC | Both behind NAT: TCP | QUIC |
|---|---|---|---|---|---|
| Announced | 0 | 694 / 853 | 553 / 827 | 571 / 898 | 566 / 839 |
| | 0.1% | 617 / 851 | 539 / 749 | 562 / 909 | 628 / 852 |
| | 1% | 593 / 900 | 478 / 743 | 638 / 3,508 | 680 / 1,039 |
| | 5% | 720 / 1,543 | 514 / 716 | 791 / 2,040 | 552 / 1,176 |
| Silent | 0 | 1,878 / 1,945 | 450 / 757 | 1,938 / 2,059 | 555 / 843 |
| | 0.1% | 1,870 / 1,969 | 477 / 745 | 1,954 / 2,401 | 562 / 834 |
| | 1% | 1,891 / 2,432 | 526 / 774 | 1,968 / 2,952 | 576 / 1,128 |
| | 5% | 2,022 / 5,227 | 454 / 975 | 2,064 / 3,224 | 592 / 1,133 |

| With no loss | TCP | QUIC |
|---|---|---|
| Millicores, upstream / leaf | 8-9 / 13-14 | 18-20 / 24-25 |
| The same in a catch-up | 66-70 / 100-113 | 122-135 / 171-184 |
| IP traffic down / up, KB/s | 130.8 / 3.3-3.6 | 132.7 / 4.6 |
| The link's queue in a catch-up, p99 | 24-27 ms | 248 ms (not paced) |
| Sent by the relay, both behind NAT and roaming, KB/s | 158-181 | 1.5-1.7 |

**TCP stays.** QUIC is 1.4 s faster after a silent change, steadier at 1% loss, and spares the relay 99% of its bytes. But Reno
catches up at a quarter of the rate at 1% loss, and at 5% it carries less than the feed, so the lag grows without bound. It also
doubles the upstream's CPU per leaf. TCP met the targets (1 s announced, 3 s silent) in all but one of 464 changes at up to 1% loss, and
missed them in 18 of 153 at 5%. QUIC is not behind a switch because the links on which leaves roam are the ones that lose packets,
and it would need a second relay, discovery and admission. If quic-go gains BBR, this should be decided again.

A wrong first result: the first NAT model translated the packets of old TCP connections. The upstream answered with a reset, and
TCP resumed from a silent change in 765 ms at the median. Real NATs do either; the table has the worse kind.

Not tested: bursty loss, NATs that change port numbers (hole punching should then fail, and the relay remain), and segmentation
offload for QUIC. The TCP figures include the fixes in [packet loss](packet-loss.md), except the one on the relay's sockets.

## Two lanes

Earlier measurements on a saturated 50 Mbit/s link with a 1 s queue: heartbeats on the bulk connection took 794-998 ms at p99
whatever the stream windows, and 97 ms on a connection of their own with BBR. So control has its own connection. That does nothing
about a router's queue; see [pacing](pacing.md).

## yamux, or our own

The plan was libp2p's yamux. Its source showed what we would have to add around it:

- one `Write` per message, and so a system call per TLS record;
- a send queue of 64 messages shared by all streams, which a paced stream cannot yield in;
- one outstanding ping, where comparing paths needs one every 20 ms;
- no acknowledgement on arrival for pacing, no unreliable message, and no drain that both ends agree on.

Ours is about 1,100 lines with the pacer. `experiments/yamux` has the same loads on yamux. Loopback, 2 GB a run, alternating, three
runs each, load average 82-86:

| Frame | Ours, MB/s | yamux, MB/s | Ours, CPU s | yamux, CPU s |
|---|---|---|---|---|
| 1 KiB | 508-567 | 266-428 | 8.6-10.3 | 10.3-13.3 |
| 64 KiB | 539-641 | 380-459 | 7.9-8.5 | 9.5-10.0 |
| 1 MiB | 619-651 | 483-515 | 7.6-8.2 | 8.0-8.1 |
| Round trip of 4 bytes | 36-43 µs | 40-48 µs | | |

The speed gain is modest, and I had expected more: the features are the reason. In a profile, system calls took 22%, AES-GCM 20% and
copies 16%. A byte is copied three times in user space on the way out (queue, TLS record, write batch), and four on the way in.
Removing most of those needs kernel TLS or a fork of crypto/tls.

One mistake: pooled queues grew by `append`. The pool misses often on 32 cores, and regrowth allocated 0.8 bytes per byte sent.
Growing in two or three steps cut allocation per 64 KiB frame from 129 KB to 87 KB, of which 64 KiB is the frame itself.

## Messages

Raft's control frames need no stream. A message is queued on every control path with a sequence number, and the receiver drops any
that is not above the last one delivered. Each path is ordered and gets every message, so that one comparison is enough, and
consensus never learns that there are two paths.

## Relay

Each relayed lane is its own pair of sockets, so there is no shared queue to be fair about. A signed request on the new socket would
save a round trip when the control connection is cold, but would show the keys in plaintext. Tokens handed out on the control
connection do not, and the socket is opened while the request is in flight. The copy is in user space: `splice(2)` adds a pipe of 1 MiB
and two descriptors per direction, and a relayed stream already matches a direct one on loopback (619-663 MB/s).

## Discovery

Flooding every record costs each node the whole fleet's churn. Only those of voters and relays flood; the rest are looked up at
servers chosen by rendezvous hashing. When 1,000 simulated nodes all change their addresses, a leaf receives at most 1,084 bytes in the
next second, pings included, or 1,319 with no relay (`go test ./internal/network/transport -run Fleet -v -fleet-size 1000`). With 100 nodes
it is 704 and 1,409.
