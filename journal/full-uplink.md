# A full uplink, and a site that returns
Area: consensus

Replaced later: the duration of forwarding, by [false-congestion](false-congestion.md).

## The problem

A leader sends six copies of each entry. With an uplink 10% short of that, the first release stalled writes for seconds. The
[commit window](write-queue.md) ended the stalls, but refused 13% of the writes and left a p99 of 300 ms, although a quorum needs three copies.
A site that returned after 20 s was worse: Raft sent each of its voters the whole backlog at once, and the other sites' writes waited behind it for 3 s.

## The design

1. **Pings behind the data measure the queue.** A voter that sends bulk data pings that connection every 20 ms. A queue makes every pong late,
   and a retransmission only those of one round trip. I rejected the age of acknowledgements without building it: it includes the follower's disk,
   and the core's ticks of 10 ms are too coarse for a threshold below the commit window's 25 ms.
2. **A queue is no reason to change paths.** A data connection that still delivers through a queue ignores late pings on its control connection.
3. **A congested site gets one copy**, through [a forwarder](site-forwarding.md). The links within the leader's site show a full uplink first,
   because nothing else makes their pongs late for 30 ms. Both remote sites then get a forwarder. The leader's own site follows after 300 ms more.
4. **A follower holds an append that overtakes its predecessor**, if the leader has flagged it. So a change of route sends nothing twice.
5. **A voter that lacks over 4 MiB copies from another voter**, by the existing copy mode. A shorter backlog is paced. Neither applies if the quorum needs the voter.

## Measurements

`go test ./internal/testkit/simulation -run 'FullUplink|ReturningSite' -v`: simulated time, voters placed 3/2/2, two relays, 150 writes/s of 8 KiB.
The table has the write p99 above the control's, in ms, for A / B / C. Rows without a range are single runs.

| The leader's uplink is 10% short | Above the control | Refused |
|---|---|---|
| Before (18 s) | 340 / 294 / 268 | 13% |
| Everything but forwarding (30 s) | 322 / 281 / 277 | 14% |
| Forwarding, with a queue detected after 80 ms on every link (18 s) | 47 / 24 / 23 | 0 |
| Detected within the site, three copies at once (18 s) | 23 / 13 / 14 | 0 |
| The leader's site last (16 s) | 40 / 20 / 21 | 0 |
| **The same over 30 s, with a rarer second attempt at direct appends** | 19 to 28 / 8 to 15 / 9 to 16 | 0 |

| Site C returns after 20 s, to uplinks that are half used | Above the control | Failed |
|---|---|---|
| Before | 2,892 / 2,924 / 2,904 | 6% |
| Paced appends, and forwarding | 20 / 10 / 39 | 0 |
| A copy from another voter, without forwarding | 0 / 1 / 20 | 0 |
| **All three** | 0 to 1 / 0 to 3 / 19 to 21 | 0 |

While its voters are behind, a client in C waits for the leader's confirmation, which takes 20 ms more.

With real processes, `chaos --scenario rate-limits --size medium`, seeds 1 and 3, at a load average near 150: the full uplink gave a p99 of 54 to 58 / 39 to 48 / 50 to 57 ms,
and the returning site 30 to 39 / 36 to 41 / 59 to 70 ms. The control of seed 1 had 30 / 32 / 41 ms. Seed 2 had 219 / 189 / 187 ms on the full uplink, in a run
in which the shared disk stalled for 123 ms. The leader had found the queue after 128 ms.
With `--dir` on tmpfs, seeds 2 and 4 had 54 to 58 / 39 to 43 / 49 to 52 ms.

## What it costs

- A forwarder adds a hop within its site. In `rate-limits` the p50 with forwarders and a free uplink was 26.2 ms in B and 35.1 ms in C, against 25.7 and 35.0 ms.
- So latency is no reason against forwarding by default. The reasons are that a site's voters then fail together, and that [the second route](two-routes.md) needs both copies.
  `forward_appends` stays, for metered links.
- Each attempt to return to direct appends builds a queue of about 20 ms. The first comes after 10 to 15 s, and later ones after a minute.
- A leader under load sends 50 pings a second to each voter. Starved processors, and the slow start of a connection, can pass for a queue. The site then has a forwarder for 10 s.

## What failed

- **Three copies at once put forwarders into every quorum.** In `rate-limits`, the forwarders in A and B then got half of the rate that they needed.
  The commit window adapted to them, so the voters behind them kept up, and no route failed: p99 569 ms, with 16% refused. Now the leader's site stays direct
  unless that is not enough, and a forwarder reports a queue of its own, after which the two voters exchange their roles.
- **Pacing alone left site C 39 to 45 ms above the control.** The pacer keeps a queue of about 10 ms, which a write crosses twice. Only another source avoids that.
- **Roles were exchanged for no reason**, because an idle link was pinged too rarely to show the shared queue in time. The difference must now last for 0.9 s.
- **An uplink that suddenly becomes 30% short** gave 81 to 83 / 42 to 43 / 40 to 45 ms above the control over 18 s, with no refusal, and 429 / 316 / 325 ms with 33% refused before.
  The queue grows by 0.4 ms in each ms, for the 70 ms that detection takes. I did not solve that.

## Not built

Letting the distant voters fall behind, where a site has one voter or no label. Their lag would grow without a bound, and their sites' reads would fail.
Such a cluster refuses the excess writes instead.
