# The carrier: TLS over TCP, two lanes, our own multiplexer

## Problem

A voter must receive 30 MB/s across sites, on links that lose some packets, while a heartbeat never waits long enough to trip a
300 ms election timeout. The peers are named by key, and some are reachable only through a relay.

## TCP or QUIC

These are earlier measurements, with quic-go v0.66.0. I did not repeat them, and did not build QUIC into the product.

| | quic-go | TLS, TCP cubic | TLS, TCP BBR |
|---|---|---|---|
| MB/s at 30 ms, 0.01% loss | 6-10 | 5 | 81 |
| MB/s at 30 ms, 0.1% loss | 2 | 2 | 60 |
| Sender's cores at 6 x 30 MB/s, loopback | 1.8-1.9 | | 0.5 |
| 240 handshakes at once, median | 148 ms, with refusals | | 96 ms |
| Address change, known at once | 40-229 ms, same connection | | new connection |

QUIC's only congestion controller there is Reno, which rules it out for voters. Its advantage is roaming. That left the question of
what a TCP redial costs, which is now measured: the first reply comes 320 ms after a seen change on an 80 ms link (four round
trips), or 620 ms through a relay. The target is 1 s, so a second carrier for leaves would buy a few hundred milliseconds and hole
punching. That comparison on real roaming traffic has not been made. The `Network` interface is where a carrier plugs in.

BBR is set per socket. `TCP_NOTSENT_LOWAT` keeps unsent data in our queue, not the kernel's. Socket buffer sizes are left alone,
because setting one turns autotuning off and is capped at 208 KiB on a stock kernel.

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
next second, pings included, or 1,319 with no relay (`go test ./internal/transport -run Fleet -v -fleet-size 1000`). With 100 nodes
it is 704 and 1,409.
