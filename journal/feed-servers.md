# Feed servers
Area: feed

## Problem

With 15 million keys under churn on separate machines, 13 of 40 followers and 125 of 200 leaves met the lag target of 250 ms, and 69 of 240 full
copies did. A healthy depot did no better than a bad one, because it depends on the depots above it. The simulation showed the cause
(`TestReferenceChurn`, 60 s, seeds 1 and 2, commit 5ff527e; L is the log rate):

| Layout | Within 250 ms | Median node's p99, ms |
|---|---|---|
| Tree, uplinks of 4.25 L | 39 and 40 of 40 | 30 |
| Tree, uplinks of 2 L | 13 and 11 | 1,010 and 1,220 |
| Tree, uplinks of 1 L or 0.5 L | not converged 60 s after the load | |
| Voters accept every follower, uplinks of 0.5 L | 19 and 15 | 650 and 2,640 |
| The same, and followers feed nobody | 40 and 40 | 10 and 20 |
| 40 leaves on voters; on followers | 40 and 40; 15 and 9 | 130; 1,110 and 1,220 |

The fourth row is the surprise: even with a voter as its upstream, a depot is late if neighbors may pull through its uplink.

## Options

| Option | Verdict |
|---|---|
| Voters feed everyone | 240 L is 20 Gbit/s, and 500 leaves already doubled a voter's write p99. |
| Stripe the log over the depots' uplinks | It needs a mean uplink of at least L, which a 20 to 50 Mbit/s line lacks. The log applies in order, so each stripe's parent adds its outages. Not built. |
| A new role | Version 2 refuses a list with an unknown role. |
| **Marked followers** | Chosen. The mark is encoded as a write prefix, so version 2 stores it, passes it on and sees an ordinary follower. |

## Decisions

- **Voters and depots refuse nobody.** They report a cost of 16, which children of both versions already leave. So the fallback and the return need no mode, no
  agreement and no new message. A child raises the cost itself if its upstream is of version 2.
- **A gate before the fallback.** A search goes through all candidates while the node's own link is down, so on its return the node would attach to whichever it was
  dialing. So it falls back only 1 s after it has heard from a relay or got a refusal, and not while a server refuses handshakes as busy.
  My first gate probed a voter or depot after 1 s instead. The pending dial completes when the link returns, so 26 nodes cost the voters 69 handshakes in 40 s
  of churn: 32 from probes, and most others from lookups of a server's address. With the relays as evidence, and no such lookup at the voters, it is 1.
- **Attempts in flight** may exceed four by the number of servers. Otherwise the four dead servers of a site hold every slot for 5 s.
- **Standbys reuse the neighbors.** A depot has two, and one is in another site. Its rules of switching are unchanged.
- **A server compares itself with its neighbors,** and reports a cost of 16 at 200 ms, for the leaves that have no standby. The cost of 32 was wrong for this: it ranks
  below the voters, so an overload of all servers would have moved the fleet there.
- **The tree stays.** It is the fallback, and the layout of small and of upgraded clusters, so its vacancies, overflow and neighbors could not be deleted. It now counts a
  relayed path between two followers, and a follower from which a backlog does not shrink, as costs. The child judges the second, because an upstream
  cannot tell its own uplink from one child's downlink, and a slow child would spoil the cost of each upstream that it tried.

## Results

Simulated time, 60 s, 40 followers and 40 leaves, with the first gate, and before the [router](leaf-router.md). One run each.

```sh
go test ./internal/replication/feed -v -run 'ReferenceChurn$' -churn-followers 40 -churn-leaves 40 -churn-duration 60s FLAGS
```

| Layout | Flags | Followers within 250 ms (median, worst p99) | Leaves | Most copies from a voter | Handshakes on voters |
|---|---|---|---|---|---|
| Tree, uplinks of 4.25 L | none | 40 (30, 150 ms) | 40 (130, 150 ms) | 2.9 | 552 |
| Six servers, uplinks of 0.5 L | `-churn-feed-servers 6 -churn-uplink-bytes 100000` | 40 (10, 30 ms) | 40 (150, 170 ms) | 2.0 | 209 |
| Six servers, uplinks of 0.1 L | `20000`, `-churn-seed 2` | **33** (10, 8,290 ms) | 40 (150, 170 ms) | 2.0 | 176 |

The simulation divides the links by 150 but not the handshakes and acknowledgements, so 0.1 L is 160 kbit/s there. The late nodes were late in their own catch-up; I did not
trace it further. The leaves lost 20 ms to the extra hop, because the server coalesced what the voter had already coalesced. A follower now forwards to leaves at once.

On separate machines with 15 million keys and nine servers, 34 of 40 followers and 183 of 200 leaves met the target; see [time-budget](time-budget.md).

In the scenario `feed-servers`, the worst follower's p99 was 106 and 114 ms in two runs, and the worst leaf's 147 and 170 ms. With all servers killed, the fleet resumed within 3.4 s.

Six depots behind NAT with uplinks of 20 Mbit/s, three voters and no feed server, in network namespaces: all six now settle on voters, and were at most 224 ms stale
after 30 s of 29 Mbit/s (one run).

## The reference churn in simulated time

This command runs the reference churn in simulated time, and prints each late period with the node's sources:

```sh
go test ./internal/replication/feed -v -run ReferenceChurn -churn-feed-servers 6 -churn-followers 40 -churn-leaves 40 -churn-duration 120s
```
