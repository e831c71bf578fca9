# Telling a full link and loss from noise
Area: consensus

## The problem

On 10 virtual machines with no limited link, the rules of [full-uplink](full-uplink.md) and [two-routes](two-routes.md) were active for much of a run.
A build that recorded each pong and each change of route showed why.

- The preload runs at full speed for about 2 s. It caused a queue of 160 ms on one wide-area connection, and up to three reports of loss on others.
  Each kept a forwarder, duplicates or a client's copies on for 10 to 14 s.
- Under steady load, one connection now and then has a queue for 120 to 180 ms. The rule took 80 ms.
- Single pongs are often 10 to 13 ms late, which passed for retransmissions on a round trip of 19 ms. Within a site the lowest round trip was 1 to 2.2 ms,
  on both sides of the 2 ms that separated the rules for local and distant links.

## The design

1. **A queue on one link must last 300 ms more.** The quorum hides it meanwhile. A queue on every link within the leader's site still acts at once.
2. **Forwarding lasts three times as long as the congestion has kept returning**, from 0.9 s to 54 s. Noise costs 1 to 3 s, and attempts on a full link soon become rare.
3. **It ends when the load falls by 30%**, in a window of 0.9 s without congestion.
4. **Loss must be frequent.** A leaky bucket gains 2 s for each report, and counts above 4 s. Pacing and the timeouts still react to the first loss.
5. **A stall takes a whole round trip**, and is not looked for below a round trip of 10 ms.

## Measurements

`peerlog bench host` on 10 virtual machines: 7 voters placed 3/2/2, round trips of 20, 30 and 45 ms, 30,000 writes/s for 25 s after a preload of 100,000 keys.
Each row is one run, with the write latency in ms for A / B / C. The machines' speed varies between runs: the p99 of a plain echo from C was 32 to 44 ms.

| No limit | p50 | p99 | Active after the preload |
|---|---|---|---|
| Before | 28.5 / 28.2 / 38.4 | 71 / 39 / 49 | A forwarder and duplicates, until 14 s after the preload began |
| Forwarding, duplicates, copies and lag notices disabled | 27.1 / 26.8 / 38.4 | 36 / 36 / 50 | |
| An intermediate build, in the noisiest period | 27.5 / 29.4 / 42.5 | 41 / 47 / 62 | Nothing |
| The same | 29.4 / 31.2 / 44.3 | 42 / 45 / 66 | Duplicates within site A, which led to the 10 ms in rule 5 |
| **After** | 26.2 / 24.6 / 38.4 | 33 / 31 / 50 | Nothing; a forwarder for 1.8 s during the preload |
| **After** | 24.3 / 24.1 / 38.1 | 32 / 75 / 51 | Nothing; I did not find the cause of B's p99 |
| **After**, without a preload | 25.9 / 24.6 / 38.4 | 35 / 33 / 51 | Nothing |
| The first release | 26.8 / 44.3 / 55.8 | 34 / 63 / 65 | |

The leader sends 445 Mbit/s. Below, its machine is limited to 400 Mbit/s in each direction, from before the start.

| The leader's uplink is 10% short | p50 | p99 |
|---|---|---|
| The first release, without a preload | 289 / 295 / 305 | 1,098 / 684 / 619 |
| **After**, without a preload | 28.4 / 26.0 / 41.0 | 49 / 38 / 54 |
| The first release, after a preload | 295 / 313 / 320 | 938 / 1,327 / 975 |
| An intermediate build, after a preload | 54 / 65 / 80 | 1,221 / 2,343 / 1,270 |
| The same with the 10 ms in rule 5 | 32.1 / 29.4 / 46.8 | 134 / 86 / 113 |

Without a preload the p99 is 14 / 5 / 3 ms above the control's, and the leader tried direct appends after 3 and 13 s.
`go test ./internal/testkit/simulation -run FullUplink -v` gave 22 to 23 / 12 / 12 to 13 ms above the control in three runs.

## What failed, and what is open

- **Rule 3 at first ended forwarding during congestion**, which reduces the appended bytes by itself. Both intermediate rows with a limit have that defect.
  I did not repeat them after the correction.
- A preload at full speed through the limit leaves voters behind, and the load after it starts on a link that is still full. In the worse run that lasted 12 s,
  and the two other voters of site A exchanged their roles as forwarder many times in a second.
- **The exchange of roles flapped.** `TestSlowForwarderIsReplaced` failed in 5 of about 170 runs. Both ends of a link report a queue in either direction, and
  the leader exchanged the roles whenever the forwarder's last report was one tick later. It now needs 100 ms, or a delay of the forwarder's own answers.
  I first blamed the short holds, and then the backoff of a voter that had fallen behind. Neither change removed the failures, and neither was kept.
- Site C's p50 is about 38 ms with the rules disabled too. So they do not explain its distance from the 36.6 ms of one run of an earlier build.
