# One copy per voter, or one per site
Area: consensus

Replaced later: the default on a full link, by [full-uplink](full-uplink.md).

## Problem

With voters placed 3/2/2, a leader at site A sends each batch twice over each of two wide-area links. At 30,000 incompressible
writes/s that is about 110 MB/s, half of it redundant. A voter at each remote site could pass one copy on.

## Design

| Option | Decision |
|---|---|
| The forwarder builds appends from its own log | Not built: its disk, its catch-up and its term would all affect the other voter. |
| Merge identical appends into one message with several recipients | Not built: Raft cuts each voter's appends differently once their acknowledgements differ, and an empty append sent directly would overtake the forwarded ones. |
| **Route a voter's appends over the forwarder's stream, and omit entry data that the stream has just carried** | Built, in `core/forward.go` and `entry_cache.go` of `internal/replication/consensus`. |

Raft is unchanged. The leader still tracks each voter, and heartbeats and acknowledgements stay direct, so a forwarder can only delay,
reorder or lose an append. Both ends of a stream cache its last 8 MiB of entries. Each append counts its omitted entries, and a
receiver that cannot restore exactly that many closes the stream.

The leader goes back to direct appends when the forwarder's connection ends, when it is silent for 100 ms, or when the voter behind
it makes no progress: for 100 ms if the forwarder is ahead, otherwise for 450 ms. It tries again after 3 s, doubling to 48 s.
`peerlog_raft_forward_failures_total` counts these.

## Results

Seven voters on tmpfs, the client at site A and the packet network all on one 8-core AMD EPYC VM. Reference delays, links of
1 Gbit/s, a floor of 22 ms. Ranges over three alternating runs, or five for the first pair. No run had an election, a failed write
or a wrong answer.

```sh
go build ./cmd/peerlog && go build -C experiments -o .. ./siteforward
sudo ./siteforward -peerlog ./peerlog -mtu 9000 [-forward] [-megabits 120] [-kill BC] -- --rate 10000 --incompressible
```

| 10,000 incompressible writes/s for 20 s | Appends | p50, ms | p99, ms | p99.9, ms | Longest gap, ms |
|---|---|---|---|---|---|
| No fault | direct | 25.0-27.1 | 37-47 | 51-64 | 23-42 |
| | forwarded | 25.2-27.7 | 37-43 | 48-56 | 26-36 |
| No fault, in the earlier series with the rows below | direct | 25.7-26.8 | 101-190 | 217-266 | 98-177 |
| | forwarded | 24.6-26.6 | 40-90 | 48-151 | 25-87 |
| Links of 120 Mbit/s; one copy needs 78 | direct | 180-1,545 | 861-3,348 | 932-3,377 | 99-174 |
| | forwarded | 27.0-27.2 | 39-57 | 48-105 | 25-52 |
| One voter killed at both B and C: the forwarders | direct | 24.1-25.3 | 34-37 | 46-49 | 23-28 |
| | forwarded | 24.4-25.0 | 46-50 | 135-145 | 72-91 |
| The same with SIGSTOP | direct | 24.5-25.0 | 34-40 | 45-54 | 23-24 |
| | forwarded | 24.7-25.8 | 86-95 | 191-195 | 126-129 |

I did not find the cause of the stalls in the earlier series without faults. They delayed reads too, and did not recur.

| Per write | Appends | IP bytes between sites | Leader's IP bytes | Leader's CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| The first pair above | direct | 3,795-3,818 | 6,035-6,059 | 113-120 | | |
| | forwarded | 1,933-1,956 | 4,177-4,206 | 108-117 | | |
| 3,000/s incompressible, MTU 1,500, 1% loss | direct | 4,365-4,409 | 6,773-6,823 | 340-354 | 24-25 | 42-46 |
| | forwarded | 2,319-2,339 | 4,743-4,765 | 345-355 | 24-26 | 46-48 |
| 30,000/s JSON-like, MTU 1,500 | direct | 1,222-1,233 | 2,175-2,189 | 46-47 | 29-32 | 76-189 |
| | forwarded | 624-629 | 1,581-1,587 | 44-45 | 29-31 | 77-141 |
| The same at 0.1% loss | direct | 1,221-1,248 | 2,174-2,208 | 42-44 | 25-32 | 57-187 |
| | forwarded | 625-636 | 1,584-1,600 | 41-43 | 26-32 | 91-113 |

The tails at 30,000/s vary too much on eight shared cores to compare.

In simulated time, with a quorum that needs both forwarded voters (`go test ./internal/replication/consensus -run TestForwarding -v`), the longest
gap was 37 to 180 ms for forwarders that are killed, isolated or cut from the leader. It was 497 to 507 ms for ones that answer heartbeats
while their disks stall and their local links are cut. With `PEERLOG_FORWARD_APPENDS=true`, ten fault scenarios at `--size small` had
no violation: `leader-failure`, `leader-changes`, `minority-partition`, `random-faults`, `voter-change`, `stale-disk`, `power-loss`,
`relay-failure`, `shutdown-race` and `roaming`. Nor had 120 seeds of `TestRandomFaultsWithForwarding`.

## Decision

Direct appends are the default, and `forward_appends` is a switch. Forwarding halves the bytes between sites at no measurable cost in
median latency, and a link that cannot carry two copies carries one with ease. But it makes the voters of a site fail together, and
the tail through failures is what the default is for. I had expected it to save CPU on the leader; it saves 5% at best.

Limits:

- Forwarding starts only when both voters have been sent the same entries. On a link too slow for two copies, a site that has fallen back
  may stay direct until the load drops. That case was not measured.
- A voter accepts the forwarder's word that an append is the leader's. Voters already trust each other.
