# Runs of the fleet on separate machines
Area: testing

[The manual](../docs/performance.md#three-sites-under-churn) has the method. These runs had no feed servers, and took 33 machines: seven voters, a generator and a relay for each site,
and 20 with 4 cores for the fleet. They used `scripts/plans/lag.toml`, shortened to 100 s and 500,000 keys, and the echo was one bare round trip to a majority. Times are in ms, for A / B / C.

## Three alternating pairs

| Release, seed | Write p50 | Write p99 | Read p99 | Followers; leaves within 250 ms | Worst follower | Highest CPU steal on a voter |
|---|---|---|---|---|---|---|
| Second, 301 | 30 / 28 / 39 | 43 / 49 / 50 | 41 / 67 / 48 | 37; 200 | 31 s | 17% |
| First, 301 | 37 / 49 / 59 | 132 / 62 / 72 | 128 / 63 / 74 | 22; 23 | 39 s | |
| Second, 302 | 31 / 34 / 39 | 46 / 65 / 49 | 45 / 130 / 45 | 30; 145 | 38 s | 49% |
| First, 302 | 26 / 44 / 54 | 43 / 59 / 69 | 39 / 59 / 66 | 22; 41 | 34 s | |
| Second, 303 | 32 / 34 / 37 | 52 / 57 / 65 | 52 / 93 / 61 | 33; 179 | 29 s | 38% |
| First, 303 | 37 / 55 / 65 | 56 / 73 / 84 | 51 / 69 / 82 | 20; 18 | 28 s | |

- The late leaves that I looked at in run 302 were all in site B, and late at the same few moments, by up to 0.7 s. Leaves of both of its voters were late,
  so a standby in the same site did not help.
- The worst follower of that run applied nothing for 14 s after an outage of 25 s. It had missed more writes than there were keys, so it probably took a snapshot,
  which the shortened plan makes likelier. That was not checked.
- A read from B has a longer tail than in the first release. It is served by a voter of B, and no longer by the leader, so it meets that voter's stalls.

## 240 full copies

With the rate and the links divided by 8, only 6 of 240 followers were within 250 ms. A third of the judged samples were a node's own catch-up, and a resume took 23 s at p99.
Each machine of 4 cores had to receive 360 Mbit/s and send most of that again. Plain TCP to one of them carried 112 to 1,806 Mbit/s, and their CPUs were 73 to 81% busy.
So the machines may explain it, but no run on larger ones has shown that. In simulated time 239 or 240 meet the target.

## Packet loss, with no fleet

Ten machines had 1,500-byte packets and 0.1% loss in each direction between the sites. The rate was 6,000 writes/s, because their tunnels carry little at that packet size.

| Release | Write p99 of three alternating runs |
|---|---|
| Second | 45 / 44 / 53; 34 / 35 / 44; 36 / 33 / 42 |
| First | 34 / 64 / 87; 32 / 64 / 86; 34 / 65 / 87 |

In the first run the leader handed over during the warm-up, with the cause `packet_loss`, and an estimate of 79 ms against its successor's 24. Every voter had
the same loss, so that was a false handover. Its cause is not known. A later run with 11 kills of the leader had 12 elections.

## Earlier: before the leaves' standby and the routes of appends

One pair of 150 s on 3 million keys, with 8 cores on every machine, had a write p50 of 31 / 31 / 38 against 36 / 52 / 59, and a p99 of 50 / 53 / 56 against 70 / 81 / 86.
29 followers and 196 leaves were within 250 ms, against 21 and 28. With incompressible values and a third of the rate, 38 and 198 were, and the median leaf had 164 ms.
