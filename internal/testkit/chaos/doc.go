// Package chaos runs real processes under load and faults, records what clients
// send and get back, and checks the record against the promises and the targets.
//
// A scenario is one file that calls register. It starts a cluster and a load and
// injects faults within phases. When it returns, the runner heals every fault,
// reads all data back, compares the replicas and checks the history.
//
// A broken promise is always a violation. A missed time limit is one too, unless a
// short stall of the host, measured by a timer, accounts for the excess.
//
// A seed fixes the faults and the workload, but not the scheduling of processes or the node keys. A run that does not
// pass keeps its logs.
//
// # Scenarios
//
// Most clusters have seven voters placed 3/2/2, two relays, round trips of 20, 30 and 45 ms, and a 300 ms election
// timeout. Each item has the faults, and then any further limits. Unless it says otherwise, the limits are no election,
// no failed write and no acknowledgement gap over 150 ms. "Resumes" means that the node applies a write that began
// after the fault.
//
//   - kill-all: SIGKILL of every node. All voters restart, or four of them first. Writes may fail, and resume in 15 s.
//   - leader-failure: The leader is killed, paused, cut off both ways or inbound only, silently readdressed, moved or
//     shut down. Gap: p90 500 ms for a crash and 700 ms for the other failures, each at most 1 s; 190 ms for a planned
//     change.
//   - minority-partition: Three voters are cut off, with and without the leader. One voter loses the leader in one
//     direction. The minority acknowledges no write or linearizable read, and refuses native and etcd writes in 1 s.
//   - redial-storm: The whole fleet is reset or readdressed at once, also right after a leader kill. As many new
//     clients dial every voter, beside stalled sockets. The fleet resumes in 10 s and a voter in 1 s. At most 50 dials
//     per node. Lag p99 250 ms before the storm.
//   - feed-servers: Of six feed servers, one lags by 600 ms, one is paused, and both of one site are killed. Then all
//     are killed, and restarted. Lag p99 250 ms on every follower and busy leaf. Without any server the fleet resumes
//     in 10 s, and it is back on them in 25 s.
//   - reference: For 40 s, each read-only node changes its address once a minute, half of the time silently. 10% are
//     offline, for 20 s on average, and return at a new address. All redial once. A follower is erased, and its 16 MiB
//     snapshot shares a link with the leader's replication. Lag p99 250 ms on every node while its own link is up,
//     whatever happens to its upstream. Resumes in 1 s if seen and 3 s if silent; in 10 s after an outage, the mass
//     redial or overlapping faults. Heartbeats queue for 50 ms at p99. Reports write latency above the network floor
//     for each client site.
//   - snapshot-contention: A 40 MiB snapshot (direct, relayed, to a voter, paused and cut halfway) shares a 40 Mbit/s
//     link with a 2 s queue with all of the leader's replication. Then appends overload that link. Heartbeats queue for
//     50 ms at p99. The link is 85% used. The transfer does not restart.
//   - paused-voter: Each voter of a remote site in turn, and then the leader, is paused for 5 to 50 ms half of the
//     time. Only the leader hands over, once and within 5 s. Each site's p90 is within 10 ms of the control's, and its
//     p99 within 50 ms.
//   - slow-machines: Syncs of 100 ms, a tenth of the CPU and 100 ms of delay: on no voter, on all (one fault for each
//     seed), on three others, and on the leader. Only a slow leader hands over: once, within 5 s, and with the right
//     cause. The p99 is then within 50 ms of the control's.
//   - rate-limits: After a control, the leader's uplink is 10% short of six copies. Then two other voters get half of
//     one copy. Then a site's nodes return after 8 s, on limited uplinks. No refusal and no election. The write p99 in
//     each site: the control's + 50 ms.
//   - overload: Three clients offer three times the writes that the leader's uplink carries, with 3 s timeouts. A
//     control at half of the capacity runs before, and the same load after. 80% of the capacity is served. After 2 s,
//     refusals take 250 ms at p99. No other error, no lost lock. p99 2 s afterwards: the control's + 50 ms.
//   - heavy-use: On three voters, a follower and a leaf, a light user holds a lock and writes 200 times a second.
//     Another process makes each kind of expensive request, at its usual size and ten times that. The kernel limits the
//     memory that each node maps. The light user's p99: its baseline + 50 ms. No error, lost lock, election or crash.
//     Legal heavy requests are served. Resident memory: 2 GiB, and 100 MB on the leaf.
//   - shutdown-race: With 5,000 writes in flight: SIGTERM of the leader, a non-leader or all voters, also with a stuck
//     disk, peers and relays; a handover; a deposed leader. Then syncs hang and all voters lose power. Writes may fail.
//     Exit in 2 s, or 10 s if something is stuck.
//   - release-upgrade: A cluster of version 2 is upgraded node by node, with a hold, a rollback and a voter
//     replacement. That release's CLI writes throughout, and four of its read-only nodes and relays stay until the end.
//     Gap: 300 ms. No failed write. Leases, request IDs and events survive.
//   - version-3-upgrade: The same from version 3. After each step, the commands of both versions queue a write on a
//     leaf of each version, and each write applies once.
//   - first-release-upgrade: Six voters of the first release stop, and four start with this build. The other nodes
//     follow under load, and a voter is replaced. The same, once writes have resumed. Each build refuses the other's
//     client.
//   - rolling-upgrade: Every node restarts in turn with the executable of --peerlog, after "peerlog wait". Gap: 300 ms.
//     Only the leader's restart changes the term. Exit in 2 s.
//   - roaming: Read-only nodes, voters and clients move, seen or silently; NAT rebinding; swapped addresses; nodes that
//     accept no inbound connection. Resumes in 1 s if seen and 3 s if silent. Lag p99 250 ms before the moves.
//   - relay-failure: A relay is killed, stopped, paused, cut off, or accepts and closes. Both relays die, or hang while
//     their nodes shut down. A direct path dies and returns. Resumes in 3 s. At most 10 dials a second per node. The
//     direct path is used again.
//   - sleep-wake: Nodes are suspended for up to 7 s, lose their connections, and wake at the same or a new address. The
//     first missed write applies in 1 s if the change is seen, and otherwise 3 s.
//   - bad-paths: After a control: 0.1% loss; one direction from a client to the leader is cut, then the other; a site's
//     voters sync in 250 ms; the link between two sites flaps with relays, and fails without. Each write and read of
//     that site takes at most 500 ms, with no error or election. Only the voters that lag are not ready.
//   - half-open: Either end of a connection is reset or both are silent, with and without a restart; late resets; cuts
//     in mid-frame; one-way black holes. Resumes in 3 s. Dead sockets close in 30 s.
//   - simultaneous-dial: 1,200 to 4,160 rounds of crossed dials between pairs of transports, with skewed delays and
//     restarts; then between the voters of a loaded cluster. Both ends keep the same one connection per lane, and no
//     stream fails meanwhile.
//
// In the next ones the gap may reach 300 ms while a node that does not lead fails, and writes may fail while there is
// no quorum.
//
//   - power-loss: A voter, the leader, three voters, the read-only nodes, two sites and all nodes lose power, with
//     lost, torn and reordered writes. One voter of a bare quorum has its syncs held, or loses power and then forms a
//     quorum with the absent three. Writes resume in 15 s, also with five voters and a declaration of the other two. No
//     acknowledgement while the sync is held. No torn write is taken for corruption.
//   - single-voter: The only voter has its syncs held and loses power. It is asked to add a voter. No acknowledgement
//     while the sync is held. The addition is refused.
//   - corruption: On the leader, another voter, a follower and a leaf at once: a flipped bit, a truncation or a
//     deletion in segments, the manifest, data files and the checkpoint. Two of the bits flip while the node runs. The
//     damage is reported, never served, and repaired in 15 s. One leader change.
//   - disk-failure: A failed fsync, a full disk and a hung disk on each role; the first two also on all voters. Syncs
//     stall for 500 ms. One leader's disk hangs for 60 s. /status names the error. One leader change and a gap of 5 s.
//     Ready 10 s after the disk heals, with no restart.
//   - stale-disk: Each role returns with an empty disk, an old copy or a shortened log, with and without its marker.
//     Such a voter then meets only three lagging voters. It answers no read before it catches up, and completes no
//     quorum.
//   - outdated-disks: With three voters, one moves to another machine and returns to its first disk and marker. One
//     loses its disk after a removal that the removed voter does not learn of. The leader's data directory is deleted
//     while it runs. None of them completes a quorum. The leader says why it has stopped.
//   - partial-recovery: Two voters of a bare quorum find damage, copy from lagging voters and reboot. All voters reboot
//     while the disk of the longest log hangs, or while one voter reaches only three others. A partial copy completes
//     no quorum. Writes resume in 15 s without the impaired voter, after a declaration if its disk hangs.
//   - old-disks: Two, then three of the four holders of a write return with old disks, while the other holders are down
//     or cut off. One holder is declared lost beside two old disks. No write for 8 s. The status names the awaited
//     voters. Every write survives.
//   - outdated-members: The last founder returns with an old and an empty disk. A majority needs a voter that missed a
//     replacement. A follower, a leaf and a relay miss the replacement of every voter. A voter misses its removal, and
//     most others move. There is one history. Writes resume in 15 s, and every node catches up. A removed voter exits,
//     and advises no restore.
//   - retention: The same keys are overwritten for many times the 8 MiB retention limit. Nodes return after a
//     compaction, one with a conflicting tail. Disk use and memory stay flat. One snapshot, which omits the values that
//     the node has.
//   - snapshot-resume: A 64 MiB snapshot to a voter and to a follower meets a cut, an address change, a full disk, a
//     power loss and restarts of both ends while the log is compacted. Then the link is slower than the writes. An
//     interruption repeats at most 4 MiB. One install. The slow link is reported in 30 s, and the sender's log stays
//     bounded.
//   - membership: Followers, leaves, relays and clients are added (204 from one file), updated, given new keys and
//     removed. A removed key has no connection after 3 s. Watches outside a narrowed grant end. Member lists agree.
//   - large-member-list: An application and its truck are removed from 60,000 members, while a follower is down. A
//     removed key has no connection after 3 s, and writes go on. The application lists no other truck, and an
//     unaffected leaf gets no list.
//   - voter-rotation: Each of three voters is replaced as the runbook says. The first replacement has a slow link, and
//     a founder is erased meanwhile. The removal is refused, and wait does not return, during the backfill. Every
//     replica has every appended event.
//   - missed-events: A follower is paused, a leaf is cut off and another is killed, for 11 s and 32 MiB of writes. The
//     last is killed again during its backfill. Each takes a snapshot, and still has every event of its prefixes.
//   - voter-change: A voter is replaced and the leader is removed, also during a partition. A minority is asked for a
//     change. Everything restarts, with a removed voter. A learner is promoted only after it catches up. A change that
//     would lose the quorum is refused.
//   - site-loss: The voters, feed servers and relay of site A are killed, and later the leader too. Then all return. No
//     operator acts. Standbys restore seven running voters within 20 s after the delay. No write fails, and the
//     configured voters get their seats back.
//   - backup-restore: verify and backup under load; an unreachable and a diverged node; damaged backups; restore from a
//     backup and from a surviving follower. The backup has the cluster's hash. Old followers and watchers get an error.
//     Fencing tokens increase.
//   - lost-quorum: Three voters are down and a fourth reboots. Four voters are erased with the only copies of some
//     writes. The error names the remedy. A fifth voter and a declaration by "peerlog recover" resume the first, and
//     restore the second.
//   - succession: Four voters are lost under load, and "peerlog recover" runs. They return as a majority behind a
//     partition, with a follower, a leaf and a client that have missed it. No acknowledged write is lost. The fleet and
//     the running clients adopt the successor, and watches and locks end. The old voters stop and keep their logs. The
//     follower and the leaf keep their diverged replicas aside.
//   - disk-mix: Random, overlapping kills, power losses, disk faults, lost disks, partitions and handovers, with
//     constant compaction. At most one voter at a time has lost data. Only the promises, and full recovery at the end.
//
// The last ones use both the Go client and etcd's gRPC API. They set no limit on gaps, and writes may fail while the
// leader does.
//
//   - stale-reads: A paused leader resumes to old confirmations and new reads. A new leader's first commit is slow. A
//     follower and a leaf go offline and restart. Local reads work offline.
//   - skewed-sites: The appends to one site, the acknowledgements and the leader's syncs are delayed. Each acknowledged
//     write is read at once on every replica and from every site. The first leader hands over for its slowness. Its
//     successor, which is as slow from the start, stays.
//   - leader-changes: A deposed leader leads again, and gets acknowledgements of its overwritten entries. A handover
//     fails. A candidate's syncs are held. Go client only. No term rises before the candidate has synced.
//   - leases-and-locks: The leader is paused, cut off or has its syncs held beyond a TTL, or changes every 0.5 s. It is
//     killed with six waiters queued. A waiter and a holder outlive their leases. Renewals resume within the 3 s TTL.
//     An abandoned lease ends within 500 ms of its bound. Waiters keep their order.
//   - groups-and-jobs: A consumer group feeds a job queue. A member and its workers are cut off beyond their TTL,
//     another crashes, a third joins, and the leader is killed. Each event has its effect once. Each job is completed
//     once or is a dead letter.
//   - unbatched-groups: The same with a commit for each event, at 100 events a second.
//   - watches: Leader failures, roaming and restarts. Watchers stop reading through a compaction. A voter, a follower
//     and a leaf install a snapshot under their watches. No compaction error from a node that has the log. Every
//     watcher catches up.
//   - retries: Replies to committed writes are dropped. Then the leader is killed, a voter installs a snapshot and
//     leads, or all nodes lose power. Every request ID is repeated after each fault.
//   - outbox: Three trucks queue writes offline and lose power. The leader, a feed server and a truck are killed during
//     the uploads. The log has each confirmed write once and in order.
//   - grants: A restricted client, a non-member and leaves ask for other keys, also with client certificates. Nodes
//     claim a larger role. Grants are narrowed. The files of leaves and relays have no other keys.
//   - random-faults: Episodes of up to five overlapping faults, from about 30 kinds: signals, power losses, partitions,
//     delays, packet loss, CPU starvation, rate limits, roaming, relay loss, disk faults, lost disks, compactions,
//     handovers and member changes. One episode can have an old voter disk, two empty ones and a voter change. Writes
//     resume 15 s after an episode heals. Exit 10 s after SIGTERM.
//
// Moving one process's wall clock needs a patched copy of package time. experiments/clock-jumps/build.sh builds that
// executable, which has the scenario clock-jumps and adds such jumps to random-faults.
//
// # Load and checks
//
// One Go client at each site sends 1 KB JSON-like values, open loop: inserts, puts and compare-and-swaps of
// Zipf-distributed keys, and one linearizable read per five writes. Every voter and up to 16 read-only nodes are read
// locally 50 times a second through their etcd listeners. At the end all faults heal and every key is read back.
//
// Each check fails in this case:
//
//   - durable: a read at some log index misses an acknowledged write at or below it. A key's version count exposes lost
//     writes that were later overwritten.
//   - linearizable: porcupine finds no linearization of a key, or its search times out.
//   - index-order: two writes share a log index, or an operation reports an index below one returned before it began.
//   - monotonic-reads: a node's local reads go backwards.
//   - client-order: a Go client's local read is older than something that this client had read, written or watched.
//   - read-value: a value is damaged, belongs to another key, or is newer than the index reported.
//   - not-applied: a refused write or a failed compare is visible.
//   - at-most-once: a write takes effect at two indexes, or a key has more versions than writes.
//   - first-result: a repeated request ID returns another result, or is accepted with another payload.
//   - staleness: a read misses a write that is older than its MaxStaleness.
//   - atomic: a range read has part of a transaction, or differs when repeated at its index.
//   - grant: a request outside the grants succeeds, or one within them is denied.
//   - event-read: a replica's log omits an appended event without an error, or has one twice or one that was refused.
//     The run also fails if a replica keeps refusing an event that retention allows it to hold.
//   - watch: a watch repeats or reorders an event, or omits an acknowledged write or an event that another watch
//     delivered.
//   - lease: a lease is seen to be gone less than a TTL after the call of a confirmed renewal.
//   - lease-read: a read of the leases, or of a lease's keys, matches no state that existed during the read.
//   - lock-outcome: a lease's key is in a lock's queue after "not applied" or after a confirmed release.
//   - restore-lease: after a restore, a lease is renewed without one of its keys, or ends and leaves one behind.
//   - fencing: a token does not increase, or a guarded write applies after the next holder's grant.
//   - coverage: a workload completed no operation, so its checks had no input.
//   - answered: a caller never gets an answer.
//   - state-hash: after healing, a replica differs from the leader on the prefixes that it holds.
//   - crash, shutdown, aborted: a node exits by itself, does not stop cleanly, or does not recover within a minute.
//
// Time limits are the same at every size. The size large (24 cores) writes 30,000 times a second and has a fleet of 240
// nodes; medium (8 cores) has 5,000 and 60, and small 500 and 15.
//
// # Host stalls
//
// All nodes share one machine, so a stall of its scheduler stalls them all. A 5 ms timer in the chaos process records
// each delay of 25 ms or more. A missed time limit counts in stalled_misses instead of violations if it would have been
// met without the stalled time, of which at most 500 ms count for one sample. So does an election within 1.2 s of one
// stall of 150 ms. A run has at most three such misses, and any further one is a violation. No stall excuses a failed
// check of the history.
//
// A second probe times a 4 KiB fsync, for host.longest_disk_stall_ms. It excuses nothing, because the cluster's own
// writes can delay it. The timer misses mild CPU contention, which host.cpu_pressure_percent reports, and the time that
// a hypervisor withholds, which host.steal_percent reports. Judge time limits on an otherwise idle machine.
//
// "chaos settle" waits for 400 ms with no stall and at most 2% of CPU pressure, followed by 400 ms with at most 5% of
// steal time under a light load. CI lets it wait for 20 minutes in all, or for SETTLE_BUDGET_SECONDS. It runs sync and
// "chaos settle" before each scenario, and gives each its own process. It keeps the reports in _artifacts/chaos.jsonl,
// and ends with every measurement above 80% of its limit.
//
// # Separate machines
//
// "chaos --inventory" runs the workloads and checks of random-faults against nodes on other machines. It is only a
// client: you start the nodes and inject the faults. Describe the machines in an inventory that has a client:
//
//	chaos init --inventory hosts.toml --cluster-dir cluster
//	# Copy cluster/HOST to each machine, and start each node there:
//	peerlog node --config cluster/HOST/voter-1/node.toml
//	# On a machine that has all of cluster/, and that no fault touches:
//	chaos --inventory hosts.toml --cluster-dir cluster --write-rate 30000 --duration 30m
//
// Such a run has these conditions:
//
//   - Start the faults after the line "faults may begin", and stay within what is survived. When the duration ends,
//     every node must be running and reachable within a minute. The first violation in the history ends the run.
//   - Each run needs a new cluster, on a private network: "chaos init" opens the unauthenticated HTTP listeners to it.
//   - The report is named external-faults. It judges no gap or election; the figures outages and term_changes show that
//     the faults had an effect.
//   - It cannot see a crash or time a shutdown. experiments/host-faults/run.sh does both while it runs one node with
//     seeded signals, clock jumps and full, empty and old disks. That script erases data and sets the clock, so use
//     disposable machines.
//   - Every 15 s the history is checked, and cut below the lowest log index that a node or watcher has reached. Inserts
//     cycle through 122,880 keys. At 30,000 writes/s the client needs 8 cores and up to 12 GB, and aborts if one node
//     is down for about 4 minutes.
//
// # The simulated network
//
// Every node and client dials through its own SOCKS5 port of internal/tools/netproxy (the setting dial_proxy), and
// advertises a virtual address in 127.0.0.0/8. "peerlog dev --site-rtt" uses the same proxy. It terminates TCP, so:
//
//   - There is no packet loss, MTU or congestion control. A capped link has one FIFO queue, which a busy sender keeps
//     full.
//   - A black hole withholds bytes. After it heals they resume on TCP's retransmission schedule, and dials on SYN's.
//   - A one-way black hole leaves the other direction flowing, where real TCP would soon stall for lack of
//     acknowledgements.
//   - Go's timers add up to about 1 ms to each delayed direction.
//
// A sleep is SIGSTOP plus a partition, so the monotonic clock keeps running, unlike in a real suspend.
package chaos
