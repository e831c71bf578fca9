# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and
[the manual](../README.md#documentation) describes today's. The last column names the later entries that replaced a part of it.

Each file `bug-NAME.md` records one bug: who found it, how it showed, its cause, the fix and the test. The testers and reviewers are models.
The README lists the [bugs that are still open](../README.md#known-issues).

## Consensus and recovery

| Entry | Subject | Replaced |
|---|---|---|
| [consensus-library](consensus-library.md) | Why etcd's Raft library, and how it is driven | The driver, by [recovery](recovery.md) |
| [recovery](recovery.md) | One quorum rule for old, empty and damaged disks | The five-of-seven rule, by [unanimous-recovery](unanimous-recovery.md); forced recovery, by [succession](succession.md). Its last section is an earlier joint recovery. |
| [unanimous-recovery](unanimous-recovery.md) | A recovery waits for every voter that is not known to be lost | |
| [voter-replacement](voter-replacement.md) | Standbys and demotion instead of an operator | |
| [small-voter-lists](small-voter-lists.md) | No forced recovery, and no voter change in a list of one or two | |
| [succession](succession.md) | A successor cluster after a lost quorum | |
| [lost-locks](lost-locks.md) | No lock after a succession while a lost holder may act | |
| [recovery-checks](recovery-checks.md) | Why the first release's checks missed lost writes, and what checks them now | |
| [explorer](explorer.md) | A search of the real consensus code under combined faults | |
| [round-trip](round-trip.md) | Majority reads, commit learning and early outcomes | |
| [leader-placement](leader-placement.md) | Which voter should lead, and the choice of a successor | The placement rule, by [round-trip](round-trip.md) |
| [latency-step](latency-step.md) | Reno instead of BBR after a step in latency | |
| [leader-cpu](leader-cpu.md) | Where the leader's CPU time goes, and fewer acknowledgements | |
| [slow-leader](slow-leader.md) | When a slow leader hands over, and when it must not | The threshold for starvation, by [paused-voter](paused-voter.md) |
| [failover](failover.md) | Evidence of a crash, and campaigns in turns | |
| [site-forwarding](site-forwarding.md) | One copy of a batch for each voter, or for each site | The default on a full link, by [full-uplink](full-uplink.md) |
| [full-uplink](full-uplink.md) | Detecting a full link, and keeping a backlog off it | The duration of forwarding, by [false-congestion](false-congestion.md) |
| [false-congestion](false-congestion.md) | Telling a full link and loss from noise, on separate machines | |
| [one-copy-per-site](one-copy-per-site.md) | Keeping one copy for each site when voters pause or lag | |
| [two-routes](two-routes.md) | A second route for appends on a lossy link | |
| [voter-links](voter-links.md) | How a process that missed voter changes trusts the new voters | |
| [upgrades](upgrades.md) | Protocol versions and the cluster version | Peers of version 1, by [upgrade-to-version-3](upgrade-to-version-3.md) |
| [upgrade-to-version-3](upgrade-to-version-3.md) | Version 3, and the end of running beside version 1 | |

## The write path

| Entry | Subject | Replaced |
|---|---|---|
| [logging-effects](logging-effects.md) | The log carries effects, not requests | |
| [batching](batching.md) | When the leader closes a batch | |
| [write-path](write-path.md) | The bottlenecks of the write path in order, and what fewer hand-offs gained | |
| [write-path-review](write-path-review.md) | Defects found by reading the write and read paths | |
| [time-budget](time-budget.md) | Where the time of the main job goes at full size, and its limits | |
| [write-stages](write-stages.md) | Timing each stage of a write in the product | |
| [paused-voter](paused-voter.md) | No dependence on one stalled machine: commit reports, reads, the leader and forwarders | |
| [receive-window](receive-window.md) | Why a new connection was slow for 2 s, and why BBR was not the cause | |
| [write-path-budget](write-path-budget.md) | A bound on the work of one write | |
| [write-rate](write-rate.md) | The maximum write rate, and the bytes through the leader | |
| [bulk-operations](bulk-operations.md) | Imports that resume, concurrent scans, and one export for a restore | |
| [write-queue](write-queue.md) | Fairness and overload in the leader's queue | The client's part, by [write-window](write-window.md) |
| [write-window](write-window.md) | An overload waits in the client, and is refused there | |
| [request-ids-and-quotas](request-ids-and-quotas.md) | Request IDs at the peak rate, and each member's share of the quotas | |
| [quotas-of-many-members](quotas-of-many-members.md) | Quotas with 30,000 owners | |
| [request-scope](request-scope.md) | The scope of a request ID, whatever its route | |
| [key-rotation](key-rotation.md) | What a member keeps when its key changes | |
| [enrolment](enrolment.md) | Devices add themselves with a token, and replace their own keys | |
| [intent-not-inferred](intent-not-inferred.md) | Locks in a restore, and other guesses about a caller's intent | |
| [undo-purposes](undo-purposes.md) | The log records claims and cursors for `undo` | |
| [attribution](attribution.md) | The writer and time of each event | |

## Clients, watches and locks

| Entry | Subject | Replaced |
|---|---|---|
| [outbox](outbox.md) | Writes that are queued offline on a leaf that is not trusted | |
| [consumer-groups](consumer-groups.md) | Pipelined commits of a consumer, and groups that share partitions | |
| [job-queue](job-queue.md) | Waits, attempts, dead letters and delays | |
| [http-api](http-api.md) | Appends, jobs and server-sent events over HTTP | |
| [retries](retries.md) | Retries, and finding the leader | Overload, by [write-queue](write-queue.md); named IDs, by [request-ids-and-quotas](request-ids-and-quotas.md); the first write, by [fewer-round-trips](fewer-round-trips.md) |
| [client-paths](client-paths.md) | Tunnels to the leader through other voters | |
| [client-loss](client-loss.md) | Copies of writes under packet loss | |
| [lagging-voters](lagging-voters.md) | How a voter and its clients learn that it lags | |
| [client-order](client-order.md) | The order of what one client observes and writes | |
| [write-fence](write-fence.md) | A fence that refuses no pending write | |
| [late-etcd-calls](late-etcd-calls.md) | Why late etcd calls are legal histories | |
| [etcd-api](etcd-api.md) | The etcd front end | |
| [watch-hub](watch-hub.md) | The log as the only history of watches | The bounds on memory, by [read-memory](read-memory.md) |
| [watch-gaps](watch-gaps.md) | Who may conclude that a watch is compacted | |
| [read-memory](read-memory.md) | Limits on the memory and connections of one member | The light user's figures, by [heavy-use](heavy-use.md) |
| [heavy-use](heavy-use.md) | Measuring a light user beside heavy ones, and the memory of incomplete requests | |
| [locks](locks.md) | Locks on etcd's keys, with a safe withdrawal | The scan of the queue, by [fewer-round-trips](fewer-round-trips.md) |
| [leases](leases.md) | Lease reads, restores and grants | |
| [fewer-round-trips](fewer-round-trips.md) | One commit for a lock, a claim and a first write | The first write's proxy, by [client-paths](client-paths.md) |

## Storage

| Entry | Subject | Replaced |
|---|---|---|
| [log](log.md) | The log's segments, and telling a torn tail from damage | |
| [batch-format](batch-format.md) | Plain metadata and small compressed value blocks | |
| [state-engine](state-engine.md) | A key index in memory instead of Pebble | |
| [retention](retention.md) | Checkpoints and cleaning | The handling of a full disk, by [disk-space](disk-space.md) |
| [background-work](background-work.md) | One budget for cleaning, hashes and backups, and the log's page cache | |
| [disk-space](disk-space.md) | Disks that do not fill | The voters' retention on a full disk, by [retention-floor](retention-floor.md) |
| [repair-in-place](repair-in-place.md) | A repair is an install that keeps the log where it is | |
| [retention-floor](retention-floor.md) | One logged floor for the retention of all voters | |
| [reserve-under-a-floor](reserve-under-a-floor.md) | How a full voter keeps the space that cleaning needs | |
| [part-identity](part-identity.md) | Which files belong to a node, and which are the latest | |
| [continuous-comparison](continuous-comparison.md) | Finding wrong data with valid checksums | |
| [snapshots](snapshots.md) | The format of a resumable snapshot | The reset of the log, by [log-history](log-history.md) |
| [log-history](log-history.md) | History segments below the live log | |
| [backup-events](backup-events.md) | What a backup and a restore keep | |

## The feed

| Entry | Subject | Replaced |
|---|---|---|
| [feed-tree](feed-tree.md) | The tree of read-only nodes, and staleness | The placement of leaves, by [feed-neighbors](feed-neighbors.md) |
| [feed-neighbors](feed-neighbors.md) | Leaves on voters, and pulls from neighbors | |
| [feed-servers](feed-servers.md) | Feed servers in place of a tree of depots, and the fallback to that tree | |
| [leaf-router](leaf-router.md) | Routing each entry once to its leaves, and the messages of an idle leaf | |
| [large-fleet](large-fleet.md) | 30,000 trucks: their benchmark, writes through feed servers, and bounds on their dials | |
| [feed-standby](feed-standby.md) | A second voter for busy leaves, the catch-up rate, and 240 followers | The figures of the mass redial, by [leaf-syncs](leaf-syncs.md) |
| [leaf-syncs](leaf-syncs.md) | Needless syncs on leaves, and the benchmark of a mass redial | |
| [idle-leaves](idle-leaves.md) | Polls in place of pings, waking a leaf, and `metered` | |
| [depot-links](depot-links.md) | Finding a depot on the LAN, and a second uplink | |
| [leaf-erasure](leaf-erasure.md) | What a removed leaf does with its replica | |
| [snapshot-transfer](snapshot-transfer.md) | Replay or snapshot, resumption, and the log index after a restore | |
| [snapshot-image](snapshot-image.md) | One image for many new followers, and large pages of a range | |
| [member-lists-at-scale](member-lists-at-scale.md) | Partial member lists, deltas, and 100,000 members | |
| [block-order](block-order.md) | Reading values in the order of their blocks, for `verify` and the first image | |
| [backfill](backfill.md) | Copying the log entries that a snapshot skipped | |

## The transport

| Entry | Subject | Replaced |
|---|---|---|
| [carrier](carrier.md) | TLS over TCP with two lanes, instead of QUIC | |
| [simultaneous-dial](simultaneous-dial.md) | Crossed dials, restarts and duplicate keys | |
| [liveness](liveness.md) | The timeouts that detect a dead path | |
| [roaming](roaming.md) | Resuming after an address change or an outage | |
| [admission](admission.md) | Handshakes during a mass redial | |
| [slow-relays](slow-relays.md) | Spreading circuits over the relays, and leaving a slow one | |
| [send-window](send-window.md) | A window that keeps a slow link's queue short, and one signal of progress | |
| [session-resumption](session-resumption.md) | A connection continues on a new socket | |
| [pacing](pacing.md) | Pacing bulk streams by delay | The pause and the treatment of jitter, by [pacing-noise](pacing-noise.md) |
| [pacing-noise](pacing-noise.md) | Pacing through jitter, loss and a busy CPU | The first baseline, by [catch-up-start](catch-up-start.md) |
| [pacing-rounds](pacing-rounds.md) | A simpler pacer, which was not adopted | |
| [catch-up-start](catch-up-start.md) | Why a catch-up was slow in its first seconds | |
| [packet-loss](packet-loss.md) | The transport on a real TCP path | |
| [restricted-networks](restricted-networks.md) | HTTP proxies, WebSockets, and a check of the paths from a truck | |

## Operation

| Entry | Subject | Replaced |
|---|---|---|
| [operation](operation.md) | Deployment and settings | |
| [fleet-status](fleet-status.md) | Status reports through the feed tree | |
| [http-host](http-host.md) | Which names the HTTP listener answers to | |

## Tests and measurements

| Entry | Subject | Replaced |
|---|---|---|
| [simulation](simulation.md) | A whole cluster in simulated time | |
| [ci-order](ci-order.md) | The order and duration of CI's stages | |
| [mechanism-removal](mechanism-removal.md) | Scenarios that fail on builds without a mechanism | |
| [promise-check](promise-check.md) | Planted defects, the recorded fault runs, and an independent check of version 2 | |
| [baseline](baseline.md) | The commit that the first release was compared with | |
| [peers](peers.md) | A fair comparison with etcd and Dragonboat | |
| [deployment](deployment.md) | Benchmarks on separate machines | The rule for lag, by [lag-rule](lag-rule.md) |
| [lag-rule](lag-rule.md) | When a node's lag counts | |
| [fleet-runs](fleet-runs.md) | Runs of the fleet on separate machines | |
| [first-release-figures](first-release-figures.md) | Every measurement of the first release | [docs/performance.md](../docs/performance.md) has the current figures. |
