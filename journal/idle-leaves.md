# An idle leaf polls

## Problem

An idle leaf used 8.6 MB an hour in an idle cluster, and 13.6 while others wrote, with IP headers (commit 5ff527e). That is 6 to 10 GB a month on a cellular link.
Six things sent packets: the feed's pings, its heartbeats, log indexes without changes, the transport's pings, the same on two relay registrations, and status reports.
An application's client added pings to every voter. 50 MB a month are 480 bytes in 25 s, and one packet with one small message has about 100.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The keep-alive | Slow down each of the six, or replace them by one exchange | One poll and one heartbeat. Six slow timers would exceed the budget, and wake the radio six times. |
| Who decides | Each end estimates, or the leaf says | The leaf. A poll makes it idle and a ping active, so the ends cannot disagree, and no message is added. |
| A dead path | A long timeout in the transport, or none | None. A quiet connection has no timeout. A poll that is 2 s late, or a read, ends the quiet state, and the usual timeouts start then. |
| Reaching the leaf | Keep the registrations with slow pings, give up, or wake it | The relay wakes it through its upstream. Two registrations at 25 s would take the whole budget, and `ping`, `wait` and `--node` must keep working. Leaves of feed servers use this while active too, which spares the relays two connections for each truck. |
| Status reports | Rare reports, or the upstream renews them | The upstream renews the last report from each poll. A report is a stream of its own, and rare ones would hide an offline truck for many minutes. |
| The log index | With each poll, or rarely | Every twelfth poll, because each is a write to the device. Also after 512 MiB of log, or half of it, so that a leaf which reconnects has a short replay. |
| Stale marks of watches | Allow for the poll interval, or poll on demand | On demand. The promise of about 3 s stays, and only a caller that asks for progress pays for it. A client always asks its node for progress, so a flag says when the caller has not. |
| The default interval | 2, 5 or 25 s | 5 s. At 2 s every bound of 3 s would hold unchanged, but with no margin, and at about 0.6 MB an hour by calculation. |

A relay closed a circuit after 15 to 20 s of silence. It now waits 23 to 24 s, because a dead socket must be closed within 30 s. So a metered leaf polls every 21 s through a relay,
and every 12 s through one of version 2.

## Results
