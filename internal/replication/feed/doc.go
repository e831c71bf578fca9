// Package feed distributes committed batches from the voters to followers,
// leaves and relays, along a tree that forms and repairs itself.
//
// A Server is the upstream side, on voters and followers. A Subscriber is the
// child side, and CatchUp is the child side for a voter that has fallen behind.
//
// Where the member list marks feed servers, every other follower and every leaf attaches to one of them, and uses
// voters and other followers only while none can feed it; see feed_servers.go and fallbackGate.
//
// The tree carries snapshots, ReadIndex requests, freshness and normally the entries.
// A follower also has streams to a few neighbors, and pulls the entries from one of them
// while its upstream lacks them or has less spare bandwidth; see sourceSelector.
// A busy leaf has one such stream, to a second voter or feed server; see busyWindow.
//
// Promises:
//   - A child makes visible only changes that it has synced, in order and without a
//     hole. Its position never decreases, whichever upstream or neighbor it uses.
//   - After a start, a Subscriber is not readable until it is at least as new as
//     anything that it has shown before.
//   - A Server sends a child or a neighbor only what its own member list grants that node.
//   - A slow child delays no other child and no write.
//   - The tree has no cycle. A follower accepts another follower only after a
//     ReadIndex has travelled from it to a voter and back, and a follower that is
//     joining another forwards no ReadIndex. In any cycle, the request on behalf
//     of the last node to start joining would have had to pass that same node.
//     Pulls need no such check, because committed entries are immutable.
//
// # What a child receives
//
//   - A follower, or a voter that is catching up, receives every batch, byte for byte, about one message per 20 ms
//     under load.
//   - A leaf receives the changes within its prefixes and its part of the member list, at most one message per 20 to 25
//     ms under load.
//   - A relay receives the member list, only when it changes.
//
// The first messages after an idle period are not delayed, and neither is anything that a linearizable read waits for.
//
// An upstream reads each batch once, and notes which leaves' prefixes it touches. It keeps those notes for at least a
// million writes, so a leaf that returns within that time costs only its own entries. Other writes move a leaf's log
// index with a short message, and need no sync unless trust_disk_offline is set. That message comes every 100 ms from
// an upstream with up to 200 leaves, and every 500 ms from one with 1,000 or more.
//
// An upstream or a neighbor takes a child's role and prefixes from its own member list, and ends the stream when they
// change. Nothing committed after the change is sent under the old grant. Followers are trusted not to lie to their
// children.
//
// # Feed servers
//
// A feed server subscribes to a voter that does not lead, or to another feed server, and has four of those as
// neighbors. Any other follower has two feed servers as neighbors, one of them in another site. A feed server takes 256
// followers by default, and 16,384 leaves.
//
// If no feed server accepts a node, it falls back to the voters and the other followers within a few seconds, and
// "peerlog status" counts it under fallback. Of more than 1,000 leaves only about 1,000 do. The others wait for a feed
// server, and rarely ask a voter for the member list: with 30,000 leaves, once in 5 minutes. They also try a new feed
// server only every 1.5 s, two of a site before the next site, and use no relay for 6 s after the end of a direct
// subscription. A node returns at most 18 s after a feed server does. The costs of the next section then apply, as in a
// cluster without feed servers. Nodes of version 2 search that tree too, and settle on a feed server when they happen
// to find one.
//
// # Choosing an upstream
//
// A voter or an ordinary follower takes up to max_children followers (default 3) and up to 256 leaves. When it is full,
// it names the shallowest free slots below it. A child takes the upstream with the lowest sum of these costs. The time
// in parentheses is the delay before it looks for a better one.
//
//   - 1 (20 s, from a total of 2): each hop from a voter. A leaf counts those beyond 3, and a feed server those beyond
//     1.
//   - 2 (20 s): it has more than its share of the children.
//   - 4 (20 s): it is in another site.
//   - 6 (20 s): it is a feed server with twice its share, or both are followers and the path is relayed.
//   - 16 (3 s): the child belongs on a feed server or another kind of upstream, or is beyond max_children.
//   - 16 (3 s): it is a feed server that trails a neighbor by 200 ms, or a follower from which a follower's backlog has
//     not shrunk in 10 s.
//   - 32 (3 s): the upstream is itself fed through a relay.
//   - 64 (3 s): it is the leader, and not the only voter.
//   - 128 (0.2 s): it is stale, which means that it cannot confirm that it is current, for 1.5 s plus 1.5 s per hop
//     from a voter.
//   - 256 (0.2 s): it is stale, and has nothing that the child lacks.
//
// The search follows these rules:
//
//   - The delays are random, and double after each search that finds nothing, up to 16 times. A child moves only after
//     the new upstream has accepted it, so a new leader sheds its children over a few seconds without a gap.
//   - An upstream of cost 32 or more is a last resort, used after 2 s of searching, or up to 8 s while better ones are
//     full.
//   - A follower that an upstream has refused as full for 10 s, and that has found no other, gets a slot beyond
//     max_children, except on the leader, a stale node or one with "max_children = 0".
//   - A search for a better upstream makes five attempts. If the current one is stale, it then asks every other voter
//     too.
//   - Upstreams tell their children who leads, so a search dials the leader only as a last resort.
//   - When an upstream dies, only its own children search. Their subtrees stay attached.
//   - After a lost connection a child returns to the same upstream first. It looks for another after 0.75 s of silence,
//     and gives up after 2 s.
//   - A feed server displaces any other follower, and a directly connected follower one that is connected through a
//     relay.
//   - The tree never has a cycle. In exchange, a follower cannot join another follower while there is no quorum.
//
// Without feed servers, leaves attach to the voters that do not lead, in their own site if it has one, because voters
// do not roam or go offline as followers do. A leaf belongs on a follower if its setting upstream names one, or while
// it is more than 1 GiB of log behind. So does the surplus, if the cluster has one voter or more than 192 leaves for
// each voter that does not lead. A leaf that cannot reach the upstream that it belongs on uses any other, and returns
// when it can.
//
// # Pulling from a neighbor
//
// Without feed servers, a follower has four neighbors. They are followers, from its own site if possible, that are not
// fed through a relay. With at most four followers in the cluster, voters that do not lead are neighbors too. Each
// neighbor announces its index and its load, at most every 30 ms. One stream carries the entries at a time, and the
// others are paused.
//
//   - If its source has nothing more, and another had more 100 ms ago, the follower pulls from the one with the highest
//     index that has spare bandwidth, or else the least loaded one that is current. This covers a dead or slow node
//     anywhere above it.
//   - If its source has more, but has sent nothing for 300 ms while another was not silent, the follower does the
//     same.
//   - If it is 400 ms or more behind, and a current neighbor has less load than its source, the follower takes the
//     backlog from that neighbor.
//   - If for 500 ms it waits for a backlog that arrives at under half of its best rate so far, or shrinks by less than
//     a second in each second, the follower tries each other source once, and keeps the fastest.
//   - If it and its upstream have both been current for 1 s, the follower returns to the upstream.
//
// These limits apply to a pull:
//
//   - A node other than a feed server has at most 12 neighbors. It accepts a pull while it sends at most max_children
//     other copies of the log, where a backlog counts as three.
//   - A node that leads accepts no pull. Nor does a stale one, unless it receives new entries without lag and its
//     staleness is at most 10 s.
//   - A pull names the index and term of the follower's last entry, so two histories are never joined.
//   - Snapshots, linearizable reads and the staleness bound always use the upstream. While a follower has none, its
//     data stays current but its reported staleness grows.
//
// A leaf is busy for 30 s after each 2 s in which ten or more messages brought it changes. If a feed server or a voter
// feeds it, it then opens a paused stream to another node of that kind, which announces only the entries that have
// changes for it. It pulls from that standby by the first two and the last of the five conditions above, with 40 ms in
// the first, so an upstream that stalls, lags or dies delays it by about 200 ms in all, on a link with an 80 ms round
// trip. A standby serves no snapshot, and no replay of more than 1 GiB of log.
//
// # Returning after an absence
//
//   - A child that is empty, or whose prefixes have changed, gets a snapshot.
//   - A child that is behind the start of the upstream's log, or behind a gap in it, gets a snapshot without the values
//     that it already has.
//   - A child that is behind by less than 10 s, 16 MiB of log, or 2 MiB within its prefixes gets the log.
//   - A child that is further behind gets the smaller of the two, by estimate. A leaf's share of the log comes from 64
//     samples of its backlog. A follower's snapshot counts in full, because it rewrites all of its data.
//   - A child that is ahead of the upstream gets nothing until the upstream has passed it.
//
// A transfer resumes after a lost connection, an address change or a restart of either end, from any upstream that
// still has the log that it needs. Writes during a transfer travel with it, so its length does not matter while the
// link is faster than the writes. The sender holds the log for 10 minutes after a disconnect, within the bound that
// retention allows. The receiver looks for such an upstream for 5 to 60 s, depending on how much it has, before it
// starts again. Snapshots and backlogs of 400 ms or more are paced so that they do not fill a link's queue. An upstream
// reads for one full snapshot, one leaf's snapshot and four replays at a time.
//
// A follower or feed server reads a snapshot of 64 MiB or more only once for all empty followers. It writes the chunks
// to an image file, if twice that space is free, and each receiver copies them at its own speed. The image is deleted
// 10 minutes after its last use, when the disk fills, or once the log since then has half its size. If four times the
// space is free, the node first regroups its values in a second file, which about halves the time for the first
// receiver. That one sees little progress meanwhile.
//
// If a snapshot does not fit on the disk, or less than 1 MiB is free at a start, the node reports disk_full and stops
// downloading. It resumes as soon as the rest fits, and otherwise tries once every 15 minutes. If the disk reports
// enough space right after the failure, the wait starts at 5 s and doubles each time.
//
// # Limits
//
//   - A leaf that is slow because of its link does not try another upstream.
//   - A leaf that is not busy, or that an ordinary follower feeds, has no standby. If its upstream fails silently, it
//     lags for one to two seconds.
//   - The leaves of a follower whose disk hangs leave after 3 s at depth 1, and 1.5 s later for each further hop.
//   - A snapshot starts again if its link stays slower than the writes, or is cut, for longer than the sender can hold
//     the log.
//   - Reading a snapshot decompresses a 16 KiB block for each value, so only an image that is already built is sure to
//     fill 1 Gbit/s. A follower that has data, and any receiver from a voter, gets no image.
//   - To fill a leaf's gap, the source reads its whole log for that range, however little of it matches.
//   - A leaf that a member change affects gets its whole part of the list again. A change of a voter, follower, relay
//     or admin affects every leaf.
//   - Among 60,000 members, each change pauses the feed of the leaves for 0.1 to 0.3 s. Add many members in one
//     command.
package feed
