# Devices add themselves
Area: operation

**Problem.** A model tester registered 500 trucks with `member add --file --dir`. That left 1,013 private keys on the workstation, and each truck needed four commands over ssh,
which a truck behind NAT does not offer. A new key made a node copy its data again, and a truck that was offline during the change exited with 7 on its return.

## Decisions

**A token is a key pair.** The device signs its name and its new keys with the token and with each new key. The cluster stores the public key and the policy.

| Option | Why it lost |
|---|---|
| A bearer secret, of which the cluster stores a hash | The relay that forwards a join would learn the secret. |
| The token is a member with a restricted role | Every node needs the new role, and those of version 2 refuse it. Each existing check of membership would need an exception. |
| An admin's signature, with nothing stored | It cannot count uses or be revoked. |

**The request takes the place of the hello.** A relay gives a circuit only to members, and knows no tokens. So it passes the request to a voter on its own connection. The first voter that the device
knows signs the verdict, because a relay that could forge a success would make a device discard its only valid key. A verdict of the leader would need the voter links, which a stranger may not read.
A request without a valid token or member key ends at that voter, after one read round.

**A request is idempotent by its content.** It succeeds whenever its keys already are those members. So a lost reply needs no request ID and no stored outcome, and the last use can delete the token.
The keys are on disk before the request leaves, and are never deleted: after a refusal on one path, a copy of the request may still be on another.

**The leader plans beside the write path, and commits in batches.** Up to 20,000 members, each change logs the whole list. The overlap check scans every member's prefixes.
So one goroutine turns all waiting requests into one change, from the applied state, and pauses for 100 ms plus 20 µs for each member. The evaluator checks only the list's version and the tokens.
If it refuses a batch by a rule of its own, the batch is halved until the one request is found.

**What counts as an overlap.** The first rule, "no overlap with any member", refuses every join, because the admin reads `""` and the dispatcher `truck/`. A grant that covers the template for every name
was accepted by the token's creator. Only one that reaches into the name is a conflict. Reading the design for what else a name can get found four more cases:

| Name | What it would get | Rule |
|---|---|---|
| `7` with `truck/{name}` | The keys of `70`, which joins later | A character that no name has must follow `{name}`. |
| `8`, after `truck-8` was removed | The keys that remain under `truck/8/` | A removal records the name and its prefixes. |
| `maps` | Write access to a shared `truck/maps/` that no member has yet | The fixed part of every token's template counts as taken. |
| `truck` | The entry of every `truck-N-app`, as the applications of its leaf | No name may relate a leaf and a client of two devices. |

**A rotated node keeps its files under its first key.** The key file lists the former public keys, so one rename changes the key and the proof that the data is the node's own.
Rewriting three owner files, the marker and the peer cache would have needed a recovery for each crash between them. The next key's file is named after the current key, so a late rename cannot install
the key of a later rotation. A node that is refused as removed first looks for such a file and repeats the request, which makes a lost reply harmless with no command running.

**Expiry is by the leader's wall clock.** The cluster clock is not logged while no lease exists, so each leader change would have extended a token by the idle time before it.

## Figures

`experiments/enrolment/measure.sh` starts 500 processes at once, on the machine of seven voters that take 10,000 puts/s. Each adds one truck and its application. `add` is one `member add` for each, as an
enrolment service without batches would send. The modes ran alternately. No process and no write failed in any run.

| Machine | Mode | Time for all, s | List versions | Write p99 before, ms | Write p99 meanwhile, ms |
|---|---|---|---|---|---|
| 4 shared cores | `add` | 9.7, 8.9, 12.9 | 500 | 6, 6, 10 | 55, 56, 153 |
| | `join` | 4.5, 4.4, 4.8 | 36, 38, 38 | 7, 5, 9 | 20, 44, 42 |
| 32 cores, with heavy steal | `add` | 7.9, 4.0, 6.6 | 500 | 52, 6, 5 | 157, 25, 79 |
| | `join` | 1.8, 0.8, 1.1 | 12, 7, 9 | 7, 5, 315 | 132, 14, 34 |
| | `join`, among 18,000 members | 1.6, 4.7, 1.4 | 3, 7, 3 | 467, 694, 206 | 55, 845, 32 |

The second machine's host withheld 57 to 372 CPU seconds in each run, so its latencies show nothing about the joins. On the first, the devices' processes share the voters' cores: in one further pair of runs,
500 processes that only print the version raised the p99 from 7 to 19 ms, and the joins from 8 to 48 ms. So the joins delay writes less than single changes do, and it is not shown that they cause no delay.
That needs the devices on another machine.

## Open

- A rotated node is refused for about 3 s before it restarts, and receives nothing meanwhile. A program with a rotated client key must be restarted.
- The limit on rotations is in the leader's memory, so a leader change resets it.
- Names that were removed below cluster version 3 are not recorded. The records of later removals are never deleted.
- A refused join leaves its unused keys in `DIR/NAME`.
- A `recover` or `restore` to a state from before a rotation has the former key, until the device [repeats the rotation](rotation-proofs.md).
