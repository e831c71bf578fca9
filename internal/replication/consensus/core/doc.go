// Package core is the protocol of one voter, as a deterministic state machine: Raft, the quorum
// rule, verification, copying and reads. It has no I/O, goroutines, clock or global randomness,
// so equal inputs give equal outputs. docs/consensus.md states the rules R1 to R13.
//
// It has two parts, which a driver may run on different goroutines:
//
//   - Machine takes events, and calls a Host and its Links, none of which may block.
//   - Storage performs the steps that need the Disk, in the order that makes them crash-safe.
//
// The Machine runs the Raft library, and passes every other job to a part with its own state. The parts that implement
// a safety rule share its localState. The policies, such as the placement and the router, get a read-only raftView.
//
// The driver's duties:
//
//  1. Pass the result of Storage.Open to New.
//  2. Pass the jobs of Host.QueueWrite to Storage.Write and then to Machine.FinishWrites, in order.
//  3. Apply the jobs of Host.QueueApply and pass them to Machine.FinishApplies, in order.
//  4. After Host.StartCopy, finish the queued writes, abandon the queued applies, and report neither.
//     Then copy committed entries from other voters, with Storage.PrepareReplace before and
//     Storage.RecordCopy after each step, until the latter or Host.StopCopy ends the copy.
//     Pass the result of Storage.Load to Machine.FinishCopy.
//  5. Call Machine.Flush after each event, or after each batch of events.
//  6. Never call the Machine from within a Host, a Link or a callback.
//
// # Latency
//
// Voters exchange their round trips every 0.3 s, and leave out the announcements and read requests that would make
// nothing sooner. Site labels play no part. Within one site nothing is announced. With voters placed 3/2/2, an entry
// takes 16 announcements, or 20 while a voter of A has pauses or steal, and a read asks four voters. A voter that is
// much nearer to the leader than its quorum, or farther, acknowledges at most every 4 ms.
//
// A write from site X under a leader in L takes the delay from X to L, plus the time until X has heard from a majority
// that got the entry from L. A read takes one round trip to the nearest majority, wherever the leader is. It fails
// after 0.8 s without a majority, or 3 s if the voter's own log lags.
//
// # When the leader fails
//
// The voters campaign after an election timeout of silence. They do so at once on evidence of a crash: every connection
// to the leader is closed, and its current address refuses a new one. A leader that can send but not receive resigns
// after 360 ms.
//
// A voter ignores pre-votes while it believes that the leader is alive, so it takes a quorum to depose one. The voters
// then campaign in turns of 20 ms, the best placed first. Each yields to an earlier candidate whose log is at least as
// long as its own.
//
// Closed connections alone are no evidence, because roaming causes them too. Nor is a refusal while any connection is
// open, or from an address that the leader no longer announces. A crash takes the full timeout if the other voters
// reach the leader only through relays, or if a firewall or a TCP proxy hides the refusal. A SOCKS5 dial_proxy passes
// it on.
//
// False evidence can cost an election but never a right answer, because no read, lease or commit depends on the
// election timeout. It arises if all of a live leader's connections are reset while its address refuses a quorum, as
// under a firewall rule that rejects inbound connections.
//
// # Lagging voters
//
// A leader replicates from memory: the last 32 MiB of applied log, or up to 256 MiB while a voter needs it. A voter
// that is further behind reports the state catching-up and follows the feed, which is paced and prefers a voter other
// than the leader. It stays verified, but neither votes nor acknowledges until it is within about 0.5 s of the leader.
//
// A copy with no leader ends after 1.5 s without progress. A copy leaves a source that has owed data for 2 s and sent
// only heartbeats.
//
// # Voter changes
//
// Voters change one at a time. A new voter joins as a learner, which counts toward no quorum, and is promoted once it
// has caught up, is verified and has synced an entry within 0.9 s. A change is refused unless a majority of the new
// list is reachable and can write. A voter whose last write took longer, or whose disk is hung or full, does not count.
// A change is complete, and its command returns, when a majority of the new list has applied it. A removed leader
// resigns. A removed voter exits once its removal is complete or, if it missed the removal, after a majority with a
// newer member list has refused its key for 3 s. Do not stop it earlier: the others may need to copy the change from
// it. A list of three never shrinks. "member remove --force" revokes the voter's key and leaves a vacant seat, which
// counts as a voter that is down until the next promotion takes it. A removed voter can be added again with the same
// key and data directory.
//
// # Full and lossy links
//
// The leader sends each entry to each voter. It changes the route in three cases, by what pings behind the data show.
// Raft tracks each voter regardless, so a route can only delay, reorder, repeat or lose an append. The first two cases
// need site labels.
//
//   - If a link to a voter has a queue for 300 ms, the leader sends one copy to that voter's site, where a voter passes
//     it on. If its own uplink is full, it does so at once in the other sites, and in its own if that is not enough:
//     four or three copies instead of six with voters placed 3/2/2.
//   - If a link to a voter loses packets, the leader also sends that voter's appends through another voter of the site,
//     and the first to arrive counts.
//   - While a quorum is current, a voter that lacks over 4 MiB copies from another voter, in its own site if it can
//     (R8). A shorter backlog is paced.
//
// The leader tries direct appends again after 1 to 3 s, one voter at a time. While the queue keeps returning, the
// interval grows to about a minute. It also tries within 2 s once the load has fallen by 30%. On a full uplink, a voter
// that lags behind its forwarder gets a copy of its own only if the quorum needs it, or if nothing reaches it for 450
// ms.
//
// A site with one voter has no second route. If the leader's uplink cannot carry the remaining copies, the excess
// writes are refused. peerlog_raft_congestions_total counts the links that were found congested, and the leader logs
// "appends wait for bandwidth".
//
// # Where the leader runs
//
// The leader computes the time of a write for a client beside each running voter. If another voter would lower the mean
// by 10% and 2 ms, and has done so for 30 s, the leader hands over to it. A voter whose site is its leader_site comes
// before every other. A leader that an operator named with "peerlog member move-leader" stays until it fails, stops or
// is slow.
//
// A handover has an unknown outcome if it fails after the successor was told to campaign. If the leader chose a
// successor that then stays silent for 300 ms, it chooses another. A move-leader with a request ID hands over only in
// the term that first received that ID.
//
// # A slow leader
//
// Each voter measures its slowness, which is the latency that its machine would add to a write if it led. It takes a
// sample every 300 ms, or once in each election timeout if that is longer. The leader probes the other voters, and
// their responses carry their slowness. So do their reports of round trips, which also travel through a relay and so
// arrive when the direct path is slow.
//
//   - slow_syncs is the wait for a sync of the log, beyond the round trip to a quorum. It is lasting in every sample of
//     3.3 s, or in the mean of 4.8 s without its worst 2.1 s.
//   - packet_loss is probes that are late on one path while the other paths are not, on three paths or all. It is
//     lasting by the same rule.
//   - path_delay is the lowest round trip above each connection's own minimum, on most paths. It is lasting at 80 ms or
//     more in every sample of 3.3 s.
//   - starved_cpu is late timers, less the CPU time that the process has used meanwhile. It is lasting in every sample
//     of 3.3 s, if the process did not run for two thirds of that time.
//
// The leader hands over if its lasting slowness is 40 ms or more, and at least half of the other voters would lower the
// clients' latency by 40 ms and to a half. That takes about 4 s from the start of the fault. It overrules leader_site
// and move-leader.
//
// Short pauses of a machine add little to the mean, but decide the p99. So each voter also measures its paused ratio,
// the share of the time in which a write would wait over 10 ms for its CPU. On Linux it measures its machine's steal
// too, the share of the demand for CPU that a hypervisor withholds. The leader hands over for starved_cpu or steal in
// three more cases. A voter counts only 5 s after its start.
//
//   - The leader has a paused ratio of 5% in 9 samples of 11, and half of the other voters have a third of that or
//     less. The successor's position may add 10 ms to the mean latency.
//   - It has a paused ratio of 2% for 30 s, and one voter that is as well placed has a third of that or less.
//   - It has 30% steal and over 30 batches a second in 9 samples of 11, and such a voter has a third of that steal or
//     less.
//
// These rules keep handovers from repeating, and replace a leader that has stalled:
//
//   - Leadership does not return to a voter that is still slow. A voter that has handed over, except for steal, also
//     counts as slow for 5 minutes, and for twice as long each further time, because some faults show only under a
//     leader's load. Meanwhile it campaigns last.
//   - A successor that is as slow from the start stays, because the load is then the cause. With pauses or steal it
//     stays for 15 s, and twice as long after each such handover in a row, up to 4 minutes.
//   - A leader that applies nothing for 0.9 s, or whose evaluation waits that long for one read, resigns if a majority
//     of other voters is healthy, and after 4.5 s if any is. It also waits for twice its own last write, and for twice
//     the longest stall that most other voters' storage has had in the last 9 s. So it stays while every voter stalls.
//
// # Mixed versions
//
// A candidate of protocol version 2 needs only a majority plus one, and so tolerates one old disk. Every quorum of this
// version is one of those too. The promise of docs/consensus.md holds once every voter runs this version.
//
// Below cluster version 2 the log has no starts, and every start ID is 0. A voter is then verified by its marker, or by
// a boot entry, which holds its process's boot ID and is logged and applied like a start. So R5 detects a move between
// machines only if the move happens at version 2.
//
// R11 and R12 begin on each voter when it applies cluster version 2. Until then it asks the leader for its commit
// index, applies the log up to that index, and starts the read again if the version has risen by then. A leader that
// has applied version 2 answers no such request. R13 needs only a connection of version 2.
//
// A cluster at version 1 evaluates no write. Its leader logs version 2 once a majority of the voters runs this release.
// Those refuse voters of version 1, which therefore cannot be elected. Version 3 needs every voter, and equal member
// lists.
//
// # The Raft library
//
// The library counts plain majorities. So the machine withholds votes from it until they are an R6 quorum, and passes
// an unverified acknowledgement only up to the index that an R6 quorum holds. The scripts in testdata cover each rule
// and each known counterexample, and the test flag -rewrite updates their expected output.
package core
