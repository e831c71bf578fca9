# One send window, and one signal of progress
Area: transport

## Problem

Only windows of megabytes limited the bytes in flight. A transfer filled the queue of a slow link, and pings waited behind it. The client then
repeated the request, opened tunnels and dialed again, all on the same link. Six [known issues](bug-burst-on-slow-link.md) showed it on real processes, behind `tc tbf`; their scripts are in `knownissues/` of commit bcb19bd.
The queue is in a modem or a relay, so no socket option can bound it.

## Design

A ping, called a marker, follows each quarter of the window. Its pong confirms every earlier byte, and version 2 already answers it.
The window is the highest delivery rate, times the base round trip plus 200 ms. While the pongs are 50 ms late or more, the transfer is slow, and each marker is its progress.
The markers carry that delay to the receiver.

| Question | Options | Choice |
|---|---|---|
| When to shrink | At once, or slowly | A prototype that shrank at once starved a put beside a CUBIC upload for over 100 s. The window halves in 30 s, and in 1 s above a delay of 2 s. It never shrinks without a delay, so a fast path keeps it while idle. |
| The first window | 4,800 bytes, or TCP's 14,400 | Twelve reads of 200 KB at 64 kbit/s took 35 to 46 s with the first, and 33 to 56 s with the second. At 128 kbit/s they did not differ. The second saves a round trip on every new connection, so it won. |
| Growth | Double in a round trip, as in the prototype | Up to eight times, but double below 8 KB, because a shaper passes its burst at any rate. A new client receives 16 MiB at 1 Gbit/s within four round trips of the wire time. |
| Servers | The same start | 3 MiB, which is dropped at the first queue. A follower gets 250 Mbit/s over 80 ms from its first round trip. |
| A new leader | A cold window cost the prototype a round trip | A client's connections to the voters share their largest window. A node assumes that a client receives as fast as it sends. |
| What counts as progress | Every marker, as in the prototype | Only a late one. Otherwise each timeout of a busy client would grow by 350 ms, and so would a failover. |
| Renewals | A second connection to each voter | A second stream, which ignores the window below 512 bytes. That also ends [the shortage of circuits](bug-spare-uses-circuits.md). |

A TLS record ends at each marker. Otherwise the first window is one record, and the receiver sees nothing for 1.8 s at 64 kbit/s.

## What failed

- **The window alone left the read from seven voters at 80 to 149 s for the slowest of twelve clients**, where 400 KB need 25 s at 128 kbit/s. One run also had a failed read.
  The simulated network did not show it, because its queues drop nothing. The client's log did: seven handshakes of about 4 KB overflowed the queue, and the read moved from voter to voter.
  A client now limits its concurrent handshakes, and takes a reply that arrives slowly as a sign of a queue.

  | Twelve clients, a queue of 500 ms, one run each | Without that limit | With it |
  |---|---|---|
  | 400 KB at 128 kbit/s | 11 succeeded, in 35 to 45 s | 12, in 33 to 35 s |
  | 200 KB at 64 kbit/s | None succeeded within 60 s | 12, in 33 to 56 s |

  With the later changes below, 7 of 12 reads at 64 kbit/s succeeded, because the first window overflowed the queue before three pongs had shown it.
  So a slow handshake also makes both ends presume a slow link for 8 s, and start at 4,800 bytes. Then 11 of 12 succeeded, in 35 to 56 s, and all 12 at 128 kbit/s.
  The other reads moved in mid-transfer: a window of three packets often finds the queue empty, and one prompt pong ended the slow state just before a loss.
  That state now lasts while such a window is full. In two runs, 24 of 24 reads then succeeded at 64 kbit/s, in 36 to 45 s, and 24 of 24 at 128 kbit/s, in 34 to 36 s.

- **A busy acceptor looked like a slow link**, because it sent the admission reply before it computed its first flight. Requiring a gap within the flight missed the shaper,
  which releases both packets together: 7 of 12 reads succeeded at 64 kbit/s, and 11 at 128 kbit/s. The acceptor now sends the reply just before the flight.

- **The receiver first measured the delay itself**, from the sender's clock in each ping. Its first ping had already waited behind handshakes, so the estimate was too low and a read moved after 10 s.
- **A partition looked like a queue**, because it makes pongs late too. Those arrive together, so a transfer is slow only after two late pongs have arrived apart.
- **A pause that counted as life** made a read on a dead link fail after 10 s instead of 5 s. We first tried to find the start of each transfer from the gaps between markers,
  and that missed transfers that follow each other. Now the pause only keeps the request on its path, and the retry timeout runs meanwhile.
- **The timing of TLS records stays.** A node of version 2 sends no markers, and a client of version 2 recognizes a slow download only by long records. So a download to it has no window.

## Cost on fast paths

Seven voters with round trips of 20, 30 and 45 ms, on one machine with 32 cores, old and new alternately. The new build also has [resumption](session-resumption.md).

| Measure, ms | Before | After |
|---|---|---|
| p50 at 30,000 writes/s | 25.6, 25.7, 24.2 | 27.2, 25.7, 25.1 |
| p99 at 30,000 writes/s | 36.9, 30.6, 27.6 | 34.3, 31.5, 28.9 |
| p99 at 80,000 puts/s | 342.5, 33.5, 31.2 | 33.4, 33.1, 30.8 |
| `leader-failure`: longest gap at a crash | 190, 180, 190 | 150, 146, 141 |
| At a silent failure | 424, 417, 411 | 444, 428, 417 |
| At a planned handover | 81, 84, 86 | 80, 75, 75 |

We did not look for the cause of the shorter gap at a crash. The CPU time of the runs did not differ.
