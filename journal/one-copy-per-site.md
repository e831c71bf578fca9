# Keeping one copy for each site
Area: consensus

## The problem

At 120,000 writes/s on separate machines the leader sent five copies of the log, filled its 1 Gbit/s, and had a p99 of 1.4 s ([time-budget](time-budget.md)).
The [rules for a full uplink](full-uplink.md) should have given three or four. With an uplink 15% short, 2 of 10 runs also stayed at a p99 of seconds.

`experiments/leaderuplink` reproduces the first on one machine, but only if it also pauses a random voter for up to 200 ms now and then, as a busy host does.

```sh
go build ./cmd/peerlog && go build -C experiments -o .. ./leaderuplink
./leaderuplink -peerlog ./peerlog -megabits 800 -pause-interval 1s
```

The counters of the leader's sockets, in one run at 30,000 mixed writes/s, divide the 1,251 bytes that it sends for a JSON-like write. It receives 402.

| Six copies of the log | Reads and lock watches of the clients in its own site | Outcomes and commit notices | Heartbeats, announcements and pings | Feed |
|---|---|---|---|---|
| 1,098 | 119 | 21 | 13 | 0 |

With three copies the total is about 1,100, which is the target. With six it cannot be met.

## The causes

A build that printed the routes on each tick showed four. Each is a remedy that is right on a free uplink, and adds load to a full one.

| Cause | Rule now |
|---|---|
| A voter that was 100 ms behind its forwarder got direct appends for 3 to 48 s, even if it was only paused. The extra copy filled the uplink, and so failed the next route. | A paused voter keeps its forwarder. A paused forwarder exchanges roles, with no backoff. On a full uplink, a voter that still advances gets no copy of its own unless the quorum needs it. |
| A backlog always went directly, and a voter needed the same next index as its neighbor to get a forwarder. So a voter that had fallen behind stayed direct. | Any voter can get a forwarder, and one with a backlog does not become one. A backlog takes it if the entry cache of that link holds the data, which costs the leader only headers. |
| With a forwarder in the leader's site, one local link was idle and never showed the queue. An attempt at direct appends then lasted 600 ms instead of 70. The leader's queue also made its neighbors report congestion, and exchange roles many times a second. | Once the uplink has been full, only links with appends count. A voter does not report its link to the leader. |
| A drop-tail queue lost a ping on a control connection. The transport moved the appends to a relay, over the same uplink, and Raft sent everything in flight again. A new path had no record of the queue, so that repeated. | While any connection of a voter has a queue, a data connection that still delivers stays. |

## Options that were not built

- **Always one copy for each site.** A paused forwarder then stalls its whole site, whose floor rises [from 20 to 50 ms](paused-voter.md#the-floor). That would put one machine into the p99 at 30,000 writes/s.
- **Alternate the entries between a site's voters**, which exchange them. It halves each forwarder's load, but each voter then depends on both.
- **Reads from the leader's site on another voter.** That saves two thirds of a copy. But such a client has no commit reports by which to avoid a paused voter, so a second machine would enter the reads' p99.
- **A fourth detector that measures the uplink's rate.** The one for queues was right in the traces. The reactions to it were wrong.

## Results

A quiet 32-core machine, old and new alternately, 120,000 mixed writes/s for 9 s, with a pause about once a second. The cells are the p99 from A / B / C in ms, and the leader's Mbit/s.

| Uplink | Before | After |
|---|---|---|
| 1,000 Mbit/s | 167 / 169 / 187, 789; 74 / 83 / 66, 851; 70 / 50 / 63, 828 | **6,074 / 5,534 / 4,510**, 446; 66 / 52 / 65, 735; 63 / 51 / 63, 750 |
| 800 Mbit/s | 1,023 / 979 / 881, 775; 1,194 / 1,128 / 1,063, 777; 1,393 / 1,252 / 1,481, 794 | 65 / 72 / 66, 632; 66 / 78 / 92, 696; 99 / 80 / 86, 618 |

The bad run served 99,000 writes/s on an uplink that was half idle. The host withheld about four cores on average in that round and in the first one of the old build. I did not trace it.

With kernel TCP, two relays, 150 writes/s of 8 KB and an uplink of 61 Mbit/s for a need of 76, behind a drop-tail queue of 50 ms, there were 15 runs of each build. The control's p99 from A is about 27 ms.

| The write p99 from A, ms | Before | After |
|---|---|---|
| The first 8 s: median; worst | 352; 1,393 | 121; 224 |
| The next 8 s: median; worst | 95; 659 | 56; 643 |
| Runs within 50 ms of that control in the next 8 s | 6 | 13 |
| Runs with failed writes | 3 | 0 |

The four rules were timed together. With only the first two, single runs on a busy machine at 680 Mbit/s had a p99 of 124 and 181 ms against 919, and one of four runs with kernel TCP still had failed writes.

## What it costs, and what is open

- If the link within a site is slow while the uplink is full, the voter behind it lags until it copies, or until the quorum needs it.
- While a voter has a queue, it leaves a dead direct path after 150 ms and two round trips, instead of about 60 ms.
- Two of the 15 runs were slow in the second period, which contains an attempt at direct appends.
- With a slow forwarder, an exchange of roles stalls its site until the old forwarder's queue has drained, for 300 to 500 ms at half the needed rate. One late pong can exchange them back.
  While a host withheld a third of the CPU, that phase of `rate-limits` had a p99 of 41 to 390 ms from A, against 59 to 486 before; the rounds differed more than the builds. It passed 12 of 12 runs on a quiet one.
- A first version took a queue on the one busy local link for a full uplink at any time. `TestVoterWithStealDoesNotForwardForItsNeighbor` showed that one noisy neighbor then gave every site a forwarder.
