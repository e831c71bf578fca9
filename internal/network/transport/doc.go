// Package transport connects processes by public key, directly or through relays.
//
// Promises:
//   - A stream or message comes from the holder of the key that it names, and
//     that key was in the member list, a linked voter list or the seeds when it arrived.
//     A follower that this process has dialed may instead hold a key to which that one has rotated; see rotation.go.
//   - An address is only a hint. Callers never see one.
//   - Control traffic has its own connection, so it never waits behind data.
//   - Crossed dials leave one connection per lane and path, never none.
//   - A silent connection fails within a bounded time, with all of its streams.
//
// A completed write proves nothing about delivery; only a reply does.
//
// # How a node is reached
//
// A dial races these routes. The next starts when the last fails, or after 150 ms plus two round trips. The first on
// which the peer proves its key wins.
//
//  1. The address that worked last, or else the first known one.
//  2. A circuit: a connection that a relay splices. The peer is also asked to dial back, which gives a direct
//     connection to a node behind NAT.
//  3. An address lookup. It comes first if no address is known.
//  4. The other addresses and relays.
//
// Failed routes start again each second, for up to 5 s while a caller is waiting. Then the dialer backs off with
// jitter, for at most 1 s (250 ms between voters). Callers share one dial. While a relayed connection is in use, both
// ends keep trying a direct one, at most 5 s apart. Streams then get 5 s to finish on the old connection.
//
// A DNS lookup outlives its dial. If it takes over 0.5 s, or fails without denying that the name exists, dials use the
// name's previous addresses. A slow lookup repeats its query every 3 s, so it follows a change of nameserver.
//
// On Linux, a handshake that stalls on lost packets makes the process use TCP segments of 1,200 bytes to that address,
// which pass an MTU black hole. Outside loopback, a connection that Linux dials uses segments of at most 1,460 bytes,
// because a handshake cannot show whether the path carries jumbo frames.
//
// Each end of a circuit races the relay's addresses, starting with the one that worked last.
//
// A second uplink. On Linux, a connect that hangs for 500 ms is repeated from the address of each other interface that
// has a default route. Only the source address is set, so each uplink needs a routing rule, such as "ip rule add from
// 192.168.2.10 table 2" with its default route in that table. A depot then resumes about 1.5 s after its first uplink
// dies silently. It probes the first one every 5 s, and returns after two successes.
//
// The local socket. On Linux, a leaf without relay_only also listens on the abstract Unix socket
// @peerlog/CLUSTER_ID/KEY, with the same handshake as on TCP. A client tries that first for the leaf that it selects
// from its [nodes] entries. Such a connection does not count as the end of an outage.
//
// Discovery. Each node signs a record of its addresses and gives it to the peers it is connected to, which include two
// relays. One of those is in its own site, if the site has one. Voters and feed servers connect to every relay, so a
// node that reaches only one relay is served. The records of voters and relays spread to every node, and each new
// connection repeats them. Any other is looked up on demand at its owner's relays. A node with no relay, or whose
// relays are all down, gives its record to a majority of the voters instead. When the relays fail, the nodes spread
// that over 10 ms per member.
//
// When a peer's record shows new addresses, its older connections are probed and replaced, as after a local address
// change.
//
// Waking a leaf. An idle leaf, and any leaf of a feed server, is registered at no relay until it has had no upstream
// for 1 s. A relay that is asked for a circuit to it tells the voters and followers, and the leaf's upstream tells the
// leaf, which registers for 10 s. That adds about four round trips of the leaf's link to the dial. A relay of version
// 2 wakes no leaf, so an upstream that knows one wakes each leaf once, and the leaf stays registered there.
//
// Choosing a relay. A circuit to a feed server uses a relay on that server's machine if there is one, and otherwise one
// in its site, which differs from dialer to dialer. A follower leaves a relay that delays its pings by 50 ms for a few
// seconds while those to another relay are on time, and tries it last for 2 minutes.
//
// Reservations. A node that reached its upstream only through a relay, or by a dial-back, keeps a single-use token at
// two of the peer's relays. Its next circuit uses the one in the peer's site, or else the nearer one, and needs no
// control connection, which saves three round trips after a move or a sleep. Clients and pairs of voters keep none.
//
// Lanes. A pair of peers has up to two connections: control (Raft votes and heartbeats, lookups, relay signalling) and
// data (appends, feeds, snapshots, backfills, requests, watches). One that has had no stream for 20 s is closed, except
// between voters and to a node's relays.
//
// Between voters each lane keeps two paths: direct and relayed, or two relays. Votes, heartbeats and one
// acknowledgement in 10 ms go over both, and other messages over the better one. Appends move to the second path when
// pings on the first are 40 ms late while the second still delivers, and move back 2 s after it recovers. A cluster
// with no relay has one path. A path that has lost a packet in the last 10 s gets one more round trip and 20 ms.
//
// A voter that sends bulk data pings behind it every 20 ms. Pongs that stay 10 ms late show a queue: after 30 ms within
// a site, 80 ms between sites, and 400 ms on a path that loses packets. While any of its connections has a queue,
// appends never leave a path that still delivers, because the other path starts on the same uplink. A path loses
// packets if the kernel reports a loss, or a pong is a whole round trip late, at least three times and more often than
// every 2 s. That state lasts for at most 6 s after the last one. The leader routes its appends by queues and by loss.
//
// Crossed dials and restarts. Both ends keep the same connection: direct before relayed, then the one dialed by the
// lower key, then the later dial. A process with a new boot ID replaces one that does not answer a ping. If the old one
// answers, the new one is refused and has_duplicate is reported. Any number of clients may share a key.
//
// # Voter changes
//
// Only keys in the member list may connect. Seeds are trusted too, until the node has a list that has changed since the
// founding. Package voterchain proves later voters to a process that has missed them. Every process receives those
// links from the peers that it connects to, and one that has no list yet accepts a link that one of its seeds has
// signed.
//
//   - A process that is dialed by a voter that it does not know asks that voter during the handshake.
//   - A process that finds another key at the address of a voter or relay asks the holder of that key.
//   - A process whose seeds are not in its list asks them once a voter has been unreachable for 0.5 s, and then at most
//     30 s apart. While it reaches no voter, it also uses such a seed as a relay, unless it has seen that seed's
//     removal.
//
// If the voters of one list have signed two successors, the cluster has two histories. A process that is offered the
// second one adopts none of the offer, logs "conflicting voter lists", and counts it in
// peerlog_transport_voter_list_conflicts_total.
//
// Each process stores the newest voters and relays, the links, and the last addresses that worked. A node uses peers in
// its data directory. A client uses KEY_FILE.CLUSTER.peers, or peer_cache_file. The file is signed with the process's
// own key, and one that is damaged or belongs to another key or cluster is ignored. If it cannot be written, the
// process logs a warning and its next start depends on the seeds.
//
// # Removal
//
// A node exits with status 7 about 3 s after it is refused by a voter or follower whose member list is newer than the
// last one that had its key. A relay's word is not enough, so a relay passes on a voter's signed refusal. A removed
// voter waits until a majority of the new list has refused it or signed its link. A node that was never in a list keeps
// trying, because it may be about to be added.
//
// A follower or leaf that has exited this way serves no read after a restart until an upstream has admitted it again,
// even with trust_disk_offline. Before a leaf exits, it asks the nodes that it reaches to collect a signed statement
// from each voter. It erases its replica if a majority states that the log has its removal by name. The statements
// cover a nonce, so they cannot be replayed. A new key, a restore or a lost history logs no removal, and erases
// nothing.
//
// A key that is not a member learns only that it is refused, and the verdict on its join or rotation. If it was a
// member, it also gets that signed refusal, and a former voter gets the links up to its removal, which hold keys and no
// addresses. A removed leaf gets the statements and the links to their signers.
//
// # Who may find a leaf
//
// Leaves get stolen, so the key of one must not track the others. Only these members can look up a leaf's addresses,
// reach it through a relay, or read its status:
//
//   - Voters, followers, relays and admins.
//   - The leaf's own key.
//   - A client that may read some of the leaf's keys. The exception is a leaf that shares only part of its keys with
//     the client, while another leaf holds that part and more for it. So a prefix that all trucks hold does not reveal
//     them to the client of one.
//
// A leaf accepts no connection from another leaf. Every member can find the voters, followers and relays.
//
// # Liveness
//
// Each timeout also allows two round trips, and counts only time during which the local process was running.
//
//   - A connection without traffic is pinged every 500 ms, except that of an idle leaf and its clients. The interval is
//     200 ms between voters, 100 ms from a client with traffic, and 20 ms on each control path of voters that exchange
//     data.
//   - It is reported as stalled 150 ms after an unanswered ping.
//   - A replacement is dialed after 1 s of silence, or 400 ms on a client with traffic.
//   - It is closed after 1.5 s of silence. That becomes 6 s while bulk data arrives on the same link or for a client's
//     idle connection, and 15 s during a slow transfer.
//   - After a local address change, SIGHUP, or a sleep of over 2 s, a replacement is dialed at once, and the connection
//     is closed after 150 ms of silence.
//
// A node is in an outage once none of its connections works and a TCP connect has hung for 1 s. It then starts a fresh
// connect every 500 ms for each pending dial. The first connection that works ends the outage and resets every backoff.
// A connect that started while no connection worked is repeated once after 1 s even without an outage, unless the
// network changed in the 5 s before it.
//
// Interface addresses are polled every 500 ms. On Linux, the kernel drops a socket whose data is unacknowledged for 8
// s, also after a close.
//
// # Slow links
//
// The send window. Except between two voters, a sender keeps only about 200 ms more data in flight than its path holds,
// so a transfer does not fill the link's queue. It sends a ping, called a marker, after each quarter of the window, and
// sizes the window from the pongs. The window starts at 14 KB if one end is a client or leaf, and at 3 MiB between
// servers. It grows by up to eight times in a round trip. It halves in 30 s while the delay is too high, or in 1 s if
// that exceeds 2 s. The connections of a client or leaf to the voters share their largest window, so writes reach a new
// leader at the full rate. A stream with under 512 bytes in flight ignores the window, and a late lease renewal is
// repeated on such a stream.
//
// Progress. A transfer is slow while those pongs arrive 50 ms late or more, which the markers tell the receiver. Each
// marker then restarts the silence timeouts of the connection's requests, watches and feeds. The transfer may pause for
// half as long as it has taken, up to 3 s, before its request moves to another node. The timeouts of all connections on
// the same link grow by four times the delay, up to 2 s. A TLS record that arrives in parts counts as progress too.
//
// Handshakes. A client starts two handshakes at once, and more as they succeed. If a reply arrives at under about 400
// kbit/s, it starts one at a time, and both ends of its connections start with a window of 4.8 KB. A process downloads
// only one member list at a time.
//
// Resumption. If a socket fails during a transfer, the connection continues on the next socket that either end dials,
// directly or through a relay, and its streams notice nothing. That socket has an ordinary handshake, so both ends
// prove their keys again. Each end then sends what the other has not received.
//
//   - If the socket is reset or closed, a slow transfer waits 15 s for a new socket, and another 1.5 s.
//   - If the address changes, or the path goes silent, a slow transfer waits 15 s. Another starts again, because the
//     new path may be far slower.
//   - If the peer's address refuses the dial, the peer has restarted, or its key is removed, the connection ends at
//     once.
//
// Each end retains at most 4 MiB for this. peerlog_transport_resumptions_total counts the resumptions. Connections
// between voters, or with a peer of version 2, do not resume. On those, only a feed message continues: the receiver
// offers the hashes of the chunks that it has, and the sender omits them. Each connection must then carry about 40 KB.
//
// # Overload
//
// Handshakes are admitted at 125 a second per core (250 to 1,000), 256 at a time, and at twice both limits on a
// follower or relay. The excess is told when to retry, before any TLS work. Each voter and relay has 16 more that
// bypass both limits, and circuits between voters have their own limit.
//
// Snapshots, catch-up and backups are paced to keep the queueing delay near 8 ms (an eighth of the round trip if that
// is more), plus up to 16 ms of measured jitter. They take the rate that other traffic leaves. To tell its own queue
// from jitter, retransmissions or a busy peer, a stream halves its rate briefly, every 5 s and whenever delay holds it
// back, and does not yield to the delay that remains. On such a path it also stays a few percent below the rate at
// which a queue last formed.
//
// A relay allows each key 256 circuits and 8 reservations, one for each peer. It closes a circuit that is not joined in
// 5 s or makes no progress for 24 s. A client that reaches the limit closes its idle circuits to followers and leaves.
// A Go client needs one circuit for each relayed voter.
//
// # Wire formats
//
// TLS ALPN selects peerlog/3 if both ends have it, and otherwise peerlog/2. A peer of version 1 offers no name, and is
// refused. Fixed-width integers are big-endian; sizes are in bytes.
//
//	dialer                                acceptor
//	preamble, TLS ClientHello       ->
//	                                <-    accept or refuse frame, TLS ServerHello ... Finished
//	TLS Finished, hello frame       ->
//	                                <-    hello or refuse frame
//	segments                       <->    segments
//
// The units have these layouts:
//
//   - Preamble (plaintext): PLOG, version (1), is circuit (1), token (16): a voter's or relay's admission ticket, a
//     circuit or reservation token, or zeros.
//   - Frame: type (1), length (4), payload. In the handshake, type 1 accepts and type 2 refuses. Version 2 adds links
//     (3), a link request (4), a link query in place of the hello (5) and a removal notice (6). Version 3 adds
//     successions (7), a request for them (8), a query for the proof of a removal (9) and a signed join or key rotation
//     (10).
//   - Refusal: code (1), retry-after in ms (varint), text.
//   - Hello: version (1), cluster ID (16), boot ID (16), role (1), lane (1), dial sequence (varint), relay key (32),
//     address record. Version 2 adds the last member list version that had the sender's key, and a fingerprint (8) of
//     each of its links. To resume a connection, version 3 adds its session ID (16), from the TLS exporter of its first
//     socket, and the number of bytes received (varint).
//   - Link: member list version (varint), previous voter keys, next voter keys, and for each previous voter 0, or 1 and
//     a signature (64) that also covers the cluster ID.
//   - Removal notice: voter key (32), member list version (varint), signature (64) that also covers the cluster ID and
//     the removed key.
//   - Removal statement: voter key (32), member list version of the removal or 0 (varint), signature (64) that also
//     covers the cluster ID, the leaf's key and its nonce (16).
//   - Address record: version (1), key (32), sequence (varint), addresses, signature (64) that also covers the cluster
//     ID.
//   - Segment: kind (1), stream ID (4), length (4), at most 64 KiB of payload. Kinds 1 to 11: open, data, paced data,
//     ack, credit, close, ping, pong, message, drain, go away.
//
// A wss:// address carries the same bytes in binary messages. Member lists and address records encode it as [URL]:443,
// which version 2 accepts.
//
// A stream's data segments carry frames. For a circuit, the source asks the relay on its control connection, and the
// relay gives each end a single-use token. Each opens a new socket to the relay with a circuit preamble, and the
// conversation above follows through it.
//
//   - Raft control: the control lane, frames of up to 1 MiB, a window of 1 MiB, and 64 streams for each connection.
//   - Query (lookup, circuit, reservation, removal): the control lane, frames of up to 8 KiB, a window of 256 KiB, and
//     1,024 streams for each connection.
//   - Raft append, feed, backup: the data lane, frames of up to 40 MiB, a window of 16 MiB, and 64 streams of each kind
//     for each connection.
//   - Request: the data lane, frames of up to 72 MiB, a window of 8 MiB, and 1,024 streams for each connection.
//   - Renewal: the control lane, frames of up to 1 MiB, a window of 1 MiB, and 4 streams for each connection.
//   - Watch: the data lane, frames of up to 72 MiB, a window of 2 MiB, and 16,384 streams for each connection.
//   - Fleet (status reports, ping): the data lane, frames of up to 32 KiB, a window of 256 KiB, and 16 streams for each
//     connection.
//   - Backfill: the data lane, frames of up to 32 KiB, a window of 16 MiB, and 8 streams for each connection.
//
// A leaf caps every window at 2 MiB. A message, which needs no stream, has at most 60 KiB.
//
// # Limits
//
//   - A process with no working address of any member needs new seeds. So does one that only relays can reach, if every
//     relay that it knows was replaced.
//   - Voter changes at cluster version 1 have no links. A node that missed most of its voters' replacement at that
//     version returns once you update its seeds and empty its data directory.
//   - Half of the keys of a retired voter list can mislead a process that still has that list. Destroy the keys of
//     removed voters.
//   - Behind a proxy or a load balancer, a node sees neither the packet loss nor the MTU of the far link. A wss://
//     socket takes two more round trips to open.
//   - There is no hole punching. Two nodes that are both behind NAT stay relayed.
//   - Only a slow transfer survives an address change. Other streams end, and their users continue on a new connection.
//   - Without BBR (Linux only; a voter, follower or relay warns at start), throughput collapses on links that lose
//     packets.
//   - BBR nearly stops a connection for 200 ms every 10 s. A node prevents that by restarting it, except while the
//     round trip is 1.5 times its minimum or more. BBR also collapses for 10 s after the round trip has more than
//     doubled. Voters and clients then use Reno between them, but other nodes do not.
//   - On a path with jitter or loss, a paced stream needs several seconds to reach its rate. If other traffic then
//     takes most of the link, the queue can reach 300 ms before the stream has yielded.
//   - Paced streams from machines whose clocks differ can hold a queue of about 200 ms on such a path, if they share
//     it.
//   - One connection carries at most net.ipv4.tcp_wmem per round trip: about 140 MB/s at 30 ms with the default 4 MiB.
//   - A path with a round trip above about 1 s cannot finish a dial in 5 s.
//   - The admission ticket is derived from the cluster ID and two public keys. Someone who knows those can occupy a
//     voter's reserved handshakes, though not connect.
//   - A member can make its peers send a preamble and a TLS ClientHello to any address that it advertises.
package transport
