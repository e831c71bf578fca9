# Copies of writes under packet loss
Area: clients

## Problem

A client that sends 10,000 writes/s of 1 KB loses about seven packets a second at 0.1%. Each stalls its one connection for a round trip, so a fifth
of the writes from site C wait. The target is a p99 within 20 ms of the floor.

## Options

A hedged request cannot meet it: the client learns of a loss a round trip later, which is 20 or 30 ms. I did not build that.
The other voters of the leader's site give two more connections of the same length, through [tunnels](client-paths.md). The voters of the client's own
site do not help, because their connection to the leader carries the appends and stalls far more often.

Kernel TCP in network namespaces, 1,500-byte packets, loss on the client's links only. One run for each row, on a shared machine with a load average of 100 to 135:

```sh
siteforward -client-site C -loss 0.1 -client-loss-only -loss-remedy duplicate -duration 20s -- --warm-up 5s --rate 10000 --puts-only
```

Bytes and CPU time are divided by 1.25 for the warm-up. The bytes include the appends.

| Site, loss | Remedy | p50, ms | p99, ms | p99.9, ms | Bytes between sites per write |
|---|---|---|---|---|---|
| C (floor 32 ms), none | `duplicate`, idle | 34.8 | 40.4 | 44.8 | 2,820 |
| C, 0.1% | `none` | 37.7 | 74.2 | 99.4 | 2,740 |
| C, 0.1% | `spread`: one of three paths | 37.2 | 70.9 | 80.3 | 2,840 |
| C, 0.1% | **`duplicate`**: direct, and one tunnel | 40.4 | 62.2 | 74.0 | 3,900 |
| C, 0.1% | **`duplicate`**, a second run | 37.0 | 59.5 | 69.2 | 3,930 |
| B (floor 22 ms), 0.1% | `none` | 25.6 | 49.1 | 60.7 | 2,780 |
| B, 0.1% | **`duplicate`** | 29.5 | 44.0 | 52.9 | 3,920 |

`duplicate` is the default, and `spread` stays for metered links. **Neither met the target here**: C is 7 to 10 ms over it, and B 2 ms.
In adjacent runs the leader used 88 µs of CPU per write with `none` and 97 with `duplicate`, but the control alone had 122 later, so that is within the noise.
With copies on two tunnels in turn, about 1% of the writes still meet a stall on both paths. A copy on every tunnel is the next thing to try.

## What failed

- I first rotated both attempts over the three paths. An idle connection has a small congestion window, so the direct link now always carries the original.
- The first guard against overload doubled its suspension for any queue, including that of a connection's first second. The copies were off for about a tenth
  of a run, and the p99 was 73.8 ms against 75.5 without them. Now only a queue that appears while they are in use suspends them for long.
- After a stall, many early outcomes arrive together with their commits. The client counted each as a miss of its near voter, left that voter, and had a p50
  of 56 ms instead of 35 in the simulation. It now counts one miss for each tick.
