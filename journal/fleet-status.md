# Fleet status
Area: operation

## Problem

The first `peerlog status` dialed every node, 256 at a time, and asked for its `/status`. A tenth of a fleet is offline at any
time, so every run waited out a 5 s dial timeout. It could say nothing about an offline node but "unreachable", it opened a
relay circuit to each relay-only node, and a page that refreshes every 2 s could not be built on it.

## Options

Times are from real processes on a 32-core VM at a load average of 110 to 130, with the two commands run alternately against
the same cluster. [The manual](../docs/operations.md#see-the-fleet) has the commands.

| Option | 249 nodes under churn | 1,009 nodes, 100 paused | Offline nodes |
|---|---|---|---|
| Dial every node | 5.3 to 5.7 s | 5.6 to 5.7 s | A dial error |
| **Push reports up the feed tree; query the voters** | 0.24 to 0.32 s | 0.07 to 0.12 s | Last contact, upstream, path and lag |

The smaller cluster is slower because it has delays between its sites. The time is that of connecting to the farthest voter.

Three more options were rejected without being built:

- **Reports as log entries.** 1,000 nodes would add 500 writes/s to the leader and to every disk, and status would stop working
  without a quorum, when it is most needed.
- **A query down the tree on demand.** It costs nothing while nobody looks, but each silent child holds up its ancestors for a
  timeout, and upstreams would still need a table to remember the last contact.
- **Reports inside the feed's pings.** It saves a few bytes of framing, but ties the feed protocol to every status field. A short
  stream on the feed's pooled connection needs no change to the feed, and its reply acknowledges the push.

Pushing costs 112 bytes per report at the root, framing and encryption included: 56 kB/s over all voters at 1,000 nodes. The
leader has no children, so it receives none. Voters do not exchange their tables either, which would have sent all of that to
the leader; whoever asks merges them by age.

A follower sends its whole table to each new upstream process. Otherwise a voter's restart would erase the last contact of every
offline node below it.

## Lag

The leader's index minus the reported one would include the report's age: 60,000 at 30,000 writes/s and 2 s, for a healthy node.
Each receiver instead adds its own distance from the sender at the moment of receipt. In simulated time, at 1,000 writes/s, a leaf
that is 300 behind and three hops of 10 ms away shows 330 whatever the report's age.

Three things were wrong in the first version:

- At 2,000 writes/s the **leader showed a lag of 180**, and the voters in its site about 200. Each voter was sampled as soon as its
  connection was up, and the far site's handshakes ended about 100 ms later, so it looked newest. The command now connects in one
  round and samples in a second, and measures from the leader's index. In a repeat of the run, the leader's site showed 17 to 37.
  The extra round raised the typical time from 0.22 s to 0.28 s.
- A relay's index moves only with the member list, so it would have shown an ever larger lag. It now reports none.
- A voter that hears heartbeats but gets no appends is ready, so it counted as healthy. It is now compared with the leader's index of 5 s ago.

## Who sees what

The native status request had no grant check, so a stolen truck could list every connection of a voter. The fleet view and the
lists of connections now need the admin grant, or read access to every key on a member that is not a leaf. A receiver takes the
sender's key from the connection and overwrites its upstream, age and hop count. Otherwise a leaf could claim many hops and stay
"live" long after it went silent.

## The page

The server renders it with `html/template`, and a small script swaps in fresh copies. Rendering in the browser would have
repeated the formatting code of the command line in JavaScript. With 1,009 nodes a refresh took 40 kB compressed and 0.1 s, including
the queries to the voters. Leaves are marks instead of rows, so the sites and the whole tree of 249 nodes fit in 1,400 by 1,300 pixels.

## Metrics and logs

The audit found no metric for leadership, free disk space, storage failures, unreachable voters, duplicate keys, reads or
watches, and no way to alert on nodes that Prometheus cannot reach. Fleet metrics have their own path because they query the
other voters: in `/metrics`, one silent voter would slow every scrape by a second. They are counts by role and health, not a
series per node. A voter had 104 series of its own with 249 nodes and with 1,009.

Log volume needed no change. In 121 s of the reference churn, 249 nodes wrote 113 lines: 92 "feed has no upstream", 19
"installed a snapshot", and 2 for one restart. Voters and relays wrote none. The gap was in the other direction: a node that
lost its readiness after its start logged nothing. It now warns once per outage.

## Reports that may be outdated

A leaf moved to another follower and went offline. That follower and its voter restarted, and the leaf's earlier report, held by another
voter, then appeared as its last. No node can know that a lost report existed. Telling the previous upstream of a move fails when that upstream's
death caused the move, and copying reports between voters would load the leader. So each voter says for how long it has kept every report, and the view
marks any older report of an offline node. That is conservative: after a rolling restart, every node that was already offline is marked.

Lag was measured against the highest index among the nodes that answered. On a node that is cut off, that is its own, so it showed 0. Lag is
now unknown unless the leader answers.
