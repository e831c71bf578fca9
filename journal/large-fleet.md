# 30,000 trucks
Area: feed

## The benchmark

`experiments/leafload` imitates the feed protocol, and so cannot show what a truck does when something fails. A truck of `peerlog bench host` runs the real transport, subscriber,
status reporter and write path, over a store in memory. The first idea was a stub store, but the real one costs only about 20 KB. A truck's own write cannot measure its lag, because it is not
acknowledged while the truck is cut off. So its host also writes to it every 5 s.

A thousand trucks take 1.2 to 1.6 cores, 1 GB and up to 2,500 descriptors. **A host that lacks that CPU voids the run:** its handshakes time out, the trucks dial more, and it does not recover.
The report then shows failed writes of the host itself. The real leaves of a benchmark do not write, and trucks have no link rate.

## What broke

| Finding | Evidence | Change |
|---|---|---|
| A truck that writes connects to every voter | 1,000 trucks and three voters: 8.8 handshakes for each in a redial | Its feed server passes on its requests. |
| Each reconnection dials several feed servers | In simulation with nine servers: 2 handshakes after a reset, and 7 to 8.7 after an outage | 1, and 1.7 to 2.7 |
| A join of 320 ms on a link of 80 ms outlasts the search's stagger of 300 ms, and so does a busy server | The 2 above | The search waits while a server answers. The leaf dials no relay meanwhile. |
| All dials that hung in an outage complete together | The 7 to 8.7 above | A server that the node has not used waits 1 s, and is then dropped if nothing needs it. |
| The monitor still walked every peer on each tick, to share the link's state | 5% of a feed server in a storm | Only the visited peers |
| `/status` listed every leaf, under the transport's lock | 9% of a feed server that the benchmark polled | At most 256 |
| Each new leaf's first heartbeat sampled the log, and decoded its member lists | 12% of a feed server during the start | No list is decoded, and a leaf is sampled only after a second. |
| A node admitted connections on 36% of its descriptors | By reading | 54% without an etcd listener |

The last four were not timed by themselves. Followers and relays also admit twice the handshakes, because they are not on the write path.

## Writes through the feed server

| Option | Verdict |
|---|---|
| A connection only to the leader | An election would cost it 30,000 handshakes. |
| TLS through the feed server, to keep it untrusted | The same |
| A signature on each request, as the [outbox](outbox.md) has | It needs no trust, but costs the leader a verification for each write. The outbox remains for those who want that. |
| A tunnel for each truck, as between voters | Built first, and removed. |
| **The feed server poses as the leader, and passes each attempt on through one client** | Chosen |

**The tunnels collapsed.** With 1,000 trucks they looked fine, and I had estimated that an election would make 2,400 trucks open a tunnel to every voter. With 30,000 on 34 machines, the leader had 59,000 goroutines
and another voter 48,000. Each stream asked for the view, which without a leader takes the transport's lock for every voter. So one election caused the next: there were 3 or 4 in 20 s, with 12 to 17 s
without a write, in two runs of two.

Now a voter has one stream for each feed server, and a truck sees no election. The feed server makes one attempt, with the truck's own request ID and fence, and reports an unknown outcome if the
reply is lost. Retrying there would be safe too, but only the truck knows whether an earlier attempt may have applied.

A feed server can then act as the leaf, including its leases. So it needs write grants that cover the leaf's, with which it could already change those keys and
name a caller of its etcd listener. The leader checks that for each request. The cost is a feed server that is cut off from the majority: its trucks cannot write until they have left it, after 3 s of staleness.

## A bound on the fallback

In the same runs, the feed servers went stale during the elections, and each leaf asked five of them and then every voter. The voters can feed about 1,800 leaves, so the rest gain nothing there.
A random delay would only postpone the storm. So a leaf learns the number of leaves when it subscribes, and draws a rank. About 1,000 may fall back. The others ask one voter at 100 a second in all,
which tells them if the feed servers were replaced or unmarked. Their searches for a better server are spread over 4.5 s, and make two attempts.

A leaf that restarts does not know the number until it has subscribed, and a leaf of version 2 never does.

## A bound on the dials

The third run had the gateway, on 42 machines, with a fifth of the trucks relay-only. The voters were no longer affected by the trucks' failures, but the trucks did not recover:

| Phase | Trucks | Write p99 in ms |
|---|---|---|
| No fleet | | 48 / 90 / 61 |
| Steady | 24,247 with a lag p99 within 250 ms, and no failed write | 128 / 98 / 95 |
| Redial | 17,019 not current after 24 s | 61 / 53 / 62 |
| Loss of a site's feed servers | 10,471 not current after 23 s, some of them since the redial; one election | 145 / 196 / 137 |

A truck without an upstream took about three times the CPU of one with, so the hosts saturated and stayed so. There were three sources of load:

| Source | Evidence | Change |
|---|---|---|
| The dial to a new server held its socket for the 1 s that it yields. A server keeps 1,024 such sockets, so above that rate it closed each one before the second was over. | 184,000 failed handshakes on one server against 15,000 completed, and 900 to 1,100 idle descriptors | The dial closes the socket, and connects again. |
| A leaf that takes slow replies for an outage dialed all servers and relays, and repeated each SYN every 500 ms. | On 11 or more of 20 hosts, the relay-only trucks stayed without an upstream for minutes. That their traffic congested the relays' tunnels is an inference from byte counts. | A leaf that may not fall back asks a new server every 1.5 s, and repeats one SYN besides that to its previous server. |
| Each dial to a dead server went through every relay. | By reading | For 6 s after a direct subscription, such a leaf uses no relay. |

In simulation with three servers, a leaf in an outage makes 340 dials a minute instead of 870. The cost is that such a leaf takes 6 s longer if it moves to a network from which it can reach only the relays.
[The next run on separate machines](time-budget.md#30000-trucks) did not collapse, and still missed the 10 s.

## Open

- A Go client still connects to every voter.
- An upstream's CPU for a leaf misses the target of 0.3 ms/s. A truck with a change every few seconds is not [idle](idle-leaves.md), so it exchanges about seven messages a second without a change.
