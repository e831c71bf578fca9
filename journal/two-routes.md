# Two routes for appends on a lossy link
Area: consensus

## The problem

One lost packet holds up its TCP connection for a round trip. The sockets use BBR, so the rate survives, but at 0.1% loss a stream of 5 MB/s
stalls 3.5 times a second. A quorum hides one stalled voter from the leader. It does not hide it from a client in that voter's site, which then waits
for the leader's confirmation, 20 ms later.

Acknowledgements and positions need no remedy of their own. A commit needs one of four remote acknowledgements, and they take both control paths.
A remote voter gets one announcement more than it needs. I reasoned this, and did not measure it apart.

## The options

The leader already sends two copies to a remote site, over connections that lose different packets.

1. **Through the other voter of the recipient's site.** The leader also puts each append on that voter's stream, whose [entry cache](site-forwarding.md) omits the data.
2. **Through a voter of the leader's site**, which sends another copy across the wide-area link.
3. **Several connections, without copies.** Not built: the log is ordered, so a stall of any connection holds up the entries of all.

Raft is unchanged in each: the leader sends one message twice. A follower drops the later one, and holds one that overtakes its predecessor.

## Measurements

Simulated: `go test ./internal/testkit/simulation -run PacketLossBetween -v`, 0.4% loss, 1.2 MB/s for each voter. A write is late if it takes 5 ms above the control's p99.

Kernel TCP: 1,500-byte packets, 0.1% loss between the nodes only, a client in C, and a floor of 32 ms. Each row is one run, on 6 to 8 cores of a machine with a load average near 150.
These runs had no warm-up and had forwarding disabled.

```sh
sudo ./siteforward -peerlog ./peerlog -lossless-client -client-site C -loss 0.1 -duration 20s -- --rate 5000 --keys 20000 --incompressible --puts-only
```

| Routes | Simulated: late writes from B and C | Kernel: p50, ms | p99, ms | Bytes between sites for a write | Leader's bytes |
|---|---|---|---|---|---|
| No loss | | 35.1 | 46 | 4,876 | 6,970 |
| Direct only | 13.6% | 53.4 | 65 | 4,885 | 6,976 |
| **And option 1** | 1.0 to 2.4% | 36.2 | 65 | 4,864 | 6,971 |
| And option 2 | 1.5% | 36.3 | 68 | 9,310 | 6,977 |
| And both | 0.3% | 38.9 | 78 | 9,220 | 6,942 |

With the defaults, loss on the client's links too and `--warm-up 5s`, one run each: p99 was 34.9 ms in B over a floor of 22.4, and 56.7 ms in C over a floor of 32.5.
That includes the client's own remedy. Site C misses the target of 20 ms above the floor by 4 ms.

## Decision

Option 1, while the link shows loss. It gains as much as option 2 and adds no bytes between sites. It costs each remote voter one copy sent and one received
within its site. Both together are in `experiments/third-route/third-route.patch`, for twice the wide-area bytes.

## Wrong guesses and limits

- With kernel TCP I expected a lower p99 and the same median, and got the opposite. Without a warm-up the start of a connection may set that p99. I did not isolate it.
- At 30,000 writes/s the packet network itself limited the runs: p99 was 174 ms without any loss.
- Consecutive retransmissions passed for a queue, and forwarding then removed the second route for 10 s. After any stall, a queue must now last for 400 ms.
- The entry cache omitted the data of a start, which the receiver validates before it restores it, and so closed the stream. That defect came with `forward_appends`,
  and showed once forwarding became automatic.
- A site with one voter has no second route, and neither has a site whose link is full.
