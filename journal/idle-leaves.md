# An idle leaf polls
Area: feed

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
| The log index | With each poll, or rarely | Every twelfth poll, because each is a write to the device. Also after 45 s and 512 MiB of log, or after half of the log, so that a leaf which reconnects has a short replay. |
| Stale marks of watches | Allow for the poll interval, or poll on demand | On demand. The promise of about 3 s stays, and only a caller that asks for progress pays for it. A client always asks its node for progress, so a flag says when the caller has not. |
| The default interval | 2, 5 or 25 s | 5 s. At 2 s every bound of 3 s would hold unchanged, but with no margin, and at about 0.6 MB an hour by calculation. |

A relay closed a circuit after 15 to 20 s of silence. It now waits 23 to 24 s, because a dead socket must be closed within 30 s. So a metered leaf polls every 21 s through a relay,
and every 12 s through one of version 2.

## What failed

- **The `retention` scenario found a voter with 76 MB where 55 are allowed.** An idle leaf held its upstream's log back to the index of its last poll. It now holds nothing,
  and gets its index without a poll once that is in the older half of the log.
- **A relay-only leaf used 19 MB an hour.** The leaf was quiet, but it has no local socket, so its application's watch crossed the link twice. That remains, and the manual says so.
  The benchmark now forces the relay with a firewall.
- **A metered leaf behind a relay used 218 MB a month** in its first quarter of an hour, at 12 s between polls. The excess was probably its searches for a less crowded upstream.
  A metered leaf no longer makes those, and with 21 s the figure was 42.
- **Closing a client's unused connections cost more than it saved.** The end of the first one made the client dial the leader again: 100 MB a month in a window of five minutes that held that
  one handshake. By calculation, a client that writes every minute would also have repeated six handshakes every four minutes. A metered client now dials only the last leader.
- **A truck could be locked out of its own keys.** An independent model tester saw that a write outside the leaf's prefixes raises the client's read floor, which the leaf then reached only
  minutes later. If the truck went offline before that, its local reads failed. The client now takes its leaf to the floor in the background.

## Results

Three voters and two relays at 100 writes/s to other keys, on a busy machine. Each truck is a network namespace with a leaf and an application that watches, with no added delay.
The bytes are IPv4 packets in both directions, and the device is ext4 on a loop device. The builds did not alternate, because the counts hardly depend on the machine.

```sh
sudo scripts/bench-idle-leaf.sh peerlog 100 300 600
```

| Build, and window | Default: link; device | With `trust_disk_offline`: device | Metered: link; device |
|---|---|---|---|
| Before, 120 s | 20.9 MB/h; 432 MB a day | 4,277 MB a day | |
| First version, 125 s | 0.21 MB/h; 35 MB a day | 42 MB a day | 35 MB a month; 35 MB a day |
| First version, 600 s | 0.22 MB/h; 29 MB a day | 32 MB a day | 33 MB a month; 16 MB a day |
| With the first and third fix, 300 s that include the client's close | 0.31 MB/h; 17 MB a day | 23 MB a day | 100 MB a month; 12 MB a day |
| With every fix, 250 s that include that close | 0.24 MB/h; 21 MB a day | | 54 MB a month; 17 MB a day |

A change to a truck's key reached its watch 31 to 135 ms after the start of the command that put it. The short windows have a young log, whose half is reached often.
The last two rows extrapolate the closing of three connections, which happens once. I did not repeat the long window, run a high write rate, or measure the parts one by one. IPv6 adds 20 bytes to each of a poll's three or four packets, or about 8 MB a month.

A leaf that gets a change every 5 s is never idle unless it is metered, because a resumption within 1.5 s needs a ping every 500 ms.

## The three modes side by side

| | Active | Idle | Metered |
|---|---|---|---|
| Time between polls | | 5 s | 25 s; 21 s through a relay |
| Traffic with IPv4 headers, while others write | 13 to 21 MB an hour | 0.22 MB an hour | 33 MB a month; 42 through a relay |
| Writes to its ext4 device, with or without `trust_disk_offline` | 0.4 to 4.3 GB a day | 17 to 32 MB a day | 9 to 17 MB a day |
| The feed resumes after a silent address change or loss of its upstream | 1.5 s | within 10 s | within 30 s |
| Staleness, at most | 1 s | 6 s | 26 s |
| The log index moves without a change | every 100 to 500 ms | every 12 polls, or sooner if the log grows fast | the same |

The figures are from `scripts/bench-idle-leaf.sh peerlog 100 300 600`, and include an application that watches its keys. A leaf that cannot reach a current upstream keeps dialing, which is not included.
The longer detection time has these costs:

- If the link fails silently between two polls, changes wait for the next one. A local read returns the old value meanwhile, with the log index that it reflects.
- Until then, the leaf's etcd listener counts as having a leader. `peerlog status` shows the leaf as `offline` one poll interval later than an active one.
- A client of the leaf brings it up to the client's own results after 0.5 s, so that local reads work offline. A write outside the leaf's prefixes therefore costs one more round trip.
- Whoever needs a fresher answer makes the leaf ask, which takes a round trip: a linearizable read, `MaxStaleness`, `MinIndex` and `/readyz?max_staleness`.
  A watch with `WithProgress` keeps its marks within about 3 s, so the leaf then polls about every 2 s.
