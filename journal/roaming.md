# Resuming within 1 s of an address change

## Problem

A node that sees its address change must replicate again within 1 s. With real processes two cases missed that:

| Case | Time | Cause |
|---|---|---|
| A voter moves (`roaming`, one voter behind NAT) | 1,027 ms | Inferred from the code and reproduced in simulation: the node that moved cannot dial a peer behind NAT. That peer still had a half-open direct connection, so it ignored the request to dial back. |
| A relay-only leaf wakes (`sleep-wake`) | 1,046 and 1,125 ms | Seven round trips in sequence: three for a control connection to the relay, one for the circuit's token, and TLS, hello and join through the circuit. The first feed message could then hold 1 MiB. |

## Options

| Option | Saves | Decision |
|---|---|---|
| Shorter silence timeouts | up to 1 s, in the first case only | No: false alarms on every slow link. |
| Treat a peer's new address record as a network change of its connections | the wait for a timeout | Chosen. A harmless change costs one ping per connection. |
| Send stream data before the reply to the hello | 2 round trips | No: a refusal would no longer be a dial error, and crossed dials rely on the reply. |
| Keep a single-use token for the next circuit | 3 round trips to the relay | Chosen. |
| Redial through the nearer relay | 135 ms at the worst site, by calculation | Chosen, except between voters, where both ends must pick the same relay. |
| Start a leaf's replay at 16 KiB and double each message | the opening of the paced window | Chosen. It adds up to six syncs per subscription. |

A reservation is plaintext only when it is used, like any circuit token. The relay keeps four per key, and checks membership and its
limits at use. If it has restarted, the dial falls back to a query.

## Results

Time to the first reply, in simulated time (`go test ./internal/transport -v -run 'FollowsAMove|RoamingLeaf'`):

| Case | Before | After |
|---|---|---|
| Voter moves, peer behind NAT, 44 ms round trip | 576 and 1,790 ms in two runs | 300 ms |
| Leaf moves, upstream behind NAT, 80 ms | 820 ms | 570 ms |
| Both behind NAT | 625 ms | 425 ms |
| Relay-only leaf | 620 ms | 425-450 ms |

`chaos --scenario sleep-wake --size large`, the slowest leaf after a change that it sees, one run each on a loaded machine: 1,125 ms
before, 876 ms with one reservation and the small first messages, 820 ms with the nearer relay, and 640 ms after the fix below.

A mistake: the first version discarded the token when the attempt began. A wake and the new address are two network changes, so the
dial restarted, and the second attempt had no token.
