# Journal

Each decision records the problem, the options with their numbers, and what failed. Each bug records who found it,
how it showed, its cause, the fix and the test. The testers and reviewers are models.

An entry describes the code of its time, and names any later entry that has replaced a part of it.
[The manual](../README.md#documentation) describes today's code, and lists the [open bugs](../README.md#known-issues).

`go test ./docs -update` generates this index from each entry's title, and from its line such as `Area: feed`.

## Decisions

### Consensus and recovery

- [The consensus library, and how it is driven](consensus-library.md)
- [Exploring the consensus code](explorer.md)
- [Failover](failover.md)
- [Telling a full link and loss from noise](false-congestion.md)
- [A full uplink, and a site that returns](full-uplink.md)
- [A step in latency, and BBR](latency-step.md)
- [The leader's CPU time](leader-cpu.md)
- [Leader placement](leader-placement.md)
- [Four faults of recovery that remain](limits-of-recovery.md)
- [Keeping one copy for each site](one-copy-per-site.md)
- [Checking recovery and voter changes](recovery-checks.md)
- [Recovery from old, empty and damaged disks](recovery.md)
- [One wide-area round trip](round-trip.md)
- [One copy per voter, or one per site](site-forwarding.md)
- [A slow leader](slow-leader.md)
- [No bare unverified majority, and no voter change into or out of a list of one or two](small-voter-lists.md)
- [Cancelling an interrupted recovery](succession-cancellation.md)
- [Recovery by succession](succession.md)
- [Two routes for appends on a lossy link](two-routes.md)
- [A recovery waits for every voter that is not known to be lost](unanimous-recovery.md)
- [Upgrading to version 3](upgrade-to-version-3.md)
- [Upgrading from version 1](upgrades.md)
- [Voter links](voter-links.md)
- [The leader replaces dead voters](voter-replacement.md)

### The write path

- [Who wrote an entry, and when](attribution.md)
- [When the leader closes a batch](batching.md)
- [Imports, large scans and restores](bulk-operations.md)
- [The log carries effects, not requests](logging-effects.md)
- [No single stalled machine in the p99](paused-voter.md)
- [Quotas with 30,000 owners](quotas-of-many-members.md)
- [The receive window of a new connection](receive-window.md)
- [Request IDs at the peak rate, and shares of the replicated quotas](request-ids-and-quotas.md)
- [The request determines the scope of its ID](request-scope.md)
- [Where the time of the main job goes](time-budget.md)
- [A budget for the work of one write](write-path-budget.md)
- [Defects found by reading the write and read paths](write-path-review.md)
- [The write path, bottleneck by bottleneck](write-path.md)
- [The leader's queue: fairness and overload](write-queue.md)
- [The maximum write rate, and the bytes through the leader](write-rate.md)
- [Timing the stages of a write](write-stages.md)
- [Stalls of the write path with 15 million keys](write-stalls.md)
- [The write window: an overload waits in the client](write-window.md)

### Clients, reads and watches

- [Copies of writes under packet loss](client-loss.md)
- [The order of what one client observes and writes](client-order.md)
- [Tunnels to the leader](client-paths.md)
- [A consumer commits each effect before the next event, unless it asks for batches](consumer-commit-default.md)
- [Consumers commit in a pipeline, and a group is one consumer for each partition](consumer-groups.md)
- [The etcd front end: a translation on grpc-go](etcd-api.md)
- [Measuring a light user beside heavy ones, and the memory of incomplete requests](heavy-use.md)
- [An HTTP API beside the etcd gateway](http-api.md)
- [Voters that lag](lagging-voters.md)
- [Late etcd calls are legal histories](late-etcd-calls.md)
- [Two faults of the outbox that stay](outbox-open-faults.md)
- [An outbox whose leaf is not trusted](outbox.md)
- [The node states what kind of gap a reader has met](range-states.md)
- [Memory and connections that one member can hold](read-memory.md)
- [Client retries and leader following](retries.md)
- [Only the log search concludes that a watch is compacted](watch-gaps.md)
- [Watches: the log is the only history](watch-hub.md)
- [The write fence must not refuse pending writes](write-fence.md)

### Locks, leases and jobs

- [One commit for a lock, a claim and a first write](fewer-round-trips.md)
- [Waits, attempts, dead letters and delays](job-queue.md)
- [Leases: reads, restores and grants](leases.md)
- [Locks: etcd's keys, with a safe withdrawal](locks.md)
- [No lock is granted after a succession while a lost holder may act](lost-locks.md)

### Storage and retention

- [Background work](background-work.md)
- [Batch format: plain metadata, small value blocks](batch-format.md)
- [Compare the replicas continuously](continuous-comparison.md)
- [Disks that do not fill](disk-space.md)
- [History below the live log](log-history.md)
- [The log: fixed-size segments that read as zeros](log.md)
- [Each part names its owner, and the log proves its own age](part-identity.md)
- [A repair is an install in place](repair-in-place.md)
- [The reserve of a voter that waits for a lower retention](reserve-under-a-floor.md)
- [One logged floor instead of a retention for each voter](retention-floor.md)
- [Retention, checkpoints and cleaning](retention.md)
- [Snapshots](snapshots.md)
- [State engine](state-engine.md)

### Backup, restore and undo

- [An archive of committed entries](archive.md)
- [What a backup and a restore keep](backup-events.md)
- [The leader does not guess what a key or a transaction is for](intent-not-inferred.md)
- [The log records the purpose of a change](undo-purposes.md)

### The feed

- [Backfill of the log](backfill.md)
- [Reading values in the order of their blocks](block-order.md)
- [A depot without its WAN, and with two uplinks](depot-links.md)
- [Leaves on voters, and pulls from neighbors](feed-neighbors.md)
- [What a feed server with thousands of leaves waits for](feed-server-contention.md)
- [Feed servers](feed-servers.md)
- [A standby for busy leaves, and the sources of followers](feed-standby.md)
- [The feed tree](feed-tree.md)
- [An idle leaf polls](idle-leaves.md)
- [30,000 trucks](large-fleet.md)
- [A removed leaf erases its replica](leaf-erasure.md)
- [Routing entries to leaves](leaf-router.md)
- [Needless syncs on leaves, and the mass redial's benchmark](leaf-syncs.md)
- [Member lists for 30,000 trucks](member-lists-at-scale.md)
- [One image for many new followers](snapshot-image.md)
- [Snapshot transfer and restore](snapshot-transfer.md)

### The transport

- [Handshake admission](admission.md)
- [The carrier: TLS over TCP, two lanes, our own multiplexer](carrier.md)
- [The first seconds of a catch-up](catch-up-start.md)
- [Liveness: three timeouts and one comparison](liveness.md)
- [Pacing through jitter, loss and a busy CPU](pacing-noise.md)
- [A simpler pacer, which was not adopted](pacing-rounds.md)
- [Pacing bulk streams by delay](pacing.md)
- [The transport on a real TCP path](packet-loss.md)
- [Proxies, port 443, and a check from the truck](restricted-networks.md)
- [Resuming within 1 s of an address change](roaming.md)
- [One send window, and one signal of progress](send-window.md)
- [A connection continues on a new socket](session-resumption.md)
- [Crossed dials, restarts and duplicate keys](simultaneous-dial.md)
- [Slow relays](slow-relays.md)

### Operation

- [Devices add themselves](enrolment.md)
- [Fleet status](fleet-status.md)
- [Which names the HTTP listener answers to](http-host.md)
- [A new key is the same member](key-rotation.md)
- [A short manual, ordered by reader](manual.md)
- [Deployment and settings](operation.md)
- [A rotated key carries the signature of the former one](rotation-proofs.md)

### Tests and measurements

- [The baseline](baseline.md)
- [The order of CI](ci-order.md)
- [Measuring the deployment on separate machines](deployment.md)
- [Checking version 3 from outside](final-check.md)
- [The figures of the release](final-figures.md)
- [Figures of the first release](first-release-figures.md)
- [Runs of the fleet on separate machines](fleet-runs.md)
- [When a node's lag counts](lag-rule.md)
- [Eight large types are split by the state that they own](large-types.md)
- [Showing that the scenarios can fail](mechanism-removal.md)
- [Comparing with etcd and Dragonboat](peers.md)
- [Checking the checker](promise-check.md)
- [Checks of version 3 against the earlier cases and releases](release-checks.md)
- [The figures of the second release](second-release-figures.md)
- [Whole-cluster simulation](simulation.md)

## Bugs

### Consensus and recovery

- [A restore kept an adopted lock on a small lease](bug-adoption-erases-joined-mark.md)
- [A short contact after a succession stopped a truck's offline reads](bug-adoption-stops-offline-reads.md)
- [A voter with a gap in its log crashed when it was demoted](bug-demoted-voter-crashes-in-backfill.md)
- [One empty disk after a voter removal lost acknowledged writes](bug-empty-disk-after-removal.md)
- [An empty node that reached only relays never adopted a succession](bug-empty-node-behind-relays.md)
- [`--force-recovery` ended too late or too early](bug-force-flag-lifetime.md)
- [Founders of a grown cluster started a second history](bug-founder-starts-second-history.md)
- [Founders with different member files acknowledged conflicting writes](bug-founders-with-different-members.md)
- [A succession skipped the restored events of an entry that straddled a gap](bug-founding-copy-skips-coalesced-entry.md)
- [A full uplink or a returning site stalled all writes](bug-full-uplink.md)
- [The growth of a sole voter waited for a follower that nobody could reach](bug-growth-waits-for-follower.md)
- [The leadership moved after `move-leader` had reported "not applied"](bug-handover-after-its-refusal.md)
- [A voter that the quorum needed stayed on a source with a hung disk](bug-hung-copy-source.md)
- [A leader whose disk hung in a read was never replaced](bug-hung-read-on-leader.md)
- [An intact disk was taken for an old one](bug-intact-disk-taken-for-stale.md)
- [A lagging voter was ready for a moment when it began a catch-up](bug-lagging-voter-ready-without-leader.md)
- [A voter that was 11 s behind reported that it was ready](bug-lagging-voter-ready.md)
- [A delayed etcd `Lock` took a released lock for nobody](bug-late-join.md)
- [After a rollback and a second upgrade, the only holder of the older log was removed](bug-late-recheck-after-rollback.md)
- [Removing the leader could stop the cluster for good](bug-leader-removal.md)
- [A voter with a lost history made leaders resign in a loop](bug-leaders-resign-in-a-loop.md)
- [A learner blocked the upgrade](bug-learner-blocks-upgrade.md)
- [After a forced recovery at cluster version 1, a node with the lost writes rejoined](bug-lost-history-at-version-1.md)
- [A node with a lost history rejoined and answered](bug-lost-history-undetected.md)
- [A voter whose lost member list lacked the leader never stopped](bug-lost-list-lacks-leader.md)
- [A member removal that a forced recovery had lost stopped the healthy member](bug-lost-member-list.md)
- [A founder without its permit blocked the first start, and no message said why](bug-lost-permit-has-wrong-message.md)
- [A healthy majority elected nobody after a missed voter change](bug-majority-misses-voter-change.md)
- [`move-leader` moved after "not applied", and moved twice](bug-move-leader-outcome.md)
- [A voter that returned to its first machine was verified by an outdated marker](bug-outdated-marker.md)
- [A node with an outdated member list never returned](bug-outdated-member-list.md)
- [A partly repaired disk counted as data after a reboot](bug-partly-repaired-disk.md)
- [`peerlog recover` assumed that only an admin changes the voters](bug-recover-after-replacement.md)
- [`recover` chose the wrong voters to declare lost](bug-recover-declares-wrong-voters.md)
- [Two new refusals of `recover` gave wrong advice](bug-recover-false-advice.md)
- [`recover` did not ask about voters that only the client knew](bug-recover-ignores-newer-voters.md)
- [`recover --add-voters` did not check the space of the new voters](bug-recover-ignores-space-of-new-voters.md)
- [`recover` overlooked running nodes with newer data](bug-recover-overlooks-newer-survivors.md)
- [`recover --members-from` made a removed key a voter again](bug-recover-readmits-removed-voter.md)
- [`recover` stated a loss from log index 0 for survivors of version 3](bug-recover-states-loss-from-zero.md)
- [Recovery waited for ever for a best log that could not win](bug-recovery-waits-for-best-log.md)
- [A removed voter ran on, and a member exited as removed](bug-removed-voter-runs-on.md)
- [A repeated `recover --add-voters` reported a loss that had not happened](bug-repeated-growth-reports-loss.md)
- [A repeated handover was refused while the first one went on](bug-repeated-handover.md)
- [A returning voter kept losing a healthy leader](bug-replayed-learner-list.md)
- [A marker that was restored from a copy verified an old disk](bug-restored-marker.md)
- [A voter that moved in a forced recovery starts a second history when it returns](bug-return-after-forced-move.md)
- [A voter that had lost its disk could not be rolled back](bug-rollback-after-empty-disk.md)
- [A lost history won over a second forced recovery](bug-second-forced-recovery.md)
- [A handover to a paused successor stopped writes for 1.2 s](bug-silent-successor.md)
- [A majority never resumed if its last voter had to copy over a slow link](bug-slow-copy-never-ends.md)
- [A forwarder with a full uplink was replaced late](bug-slow-forwarder-replaced-late.md)
- [A slow leader stayed the leader](bug-slow-leader.md)
- [Healthy nodes installed a lost history, or exited in place of its holder](bug-snapshot-of-lost-history.md)
- [Voter changes counted voters with stalled storage](bug-stalled-voter-in-quorum.md)
- [A standby that died during an exchange stopped the writes](bug-standby-death-stops-writes.md)
- [A starved leader took its links for full](bug-starvation-taken-for-congestion.md)
- [`recover --supersede` said that no write was lost](bug-supersede-denies-loss.md)
- [`recover` took a node that was adopting a succession for an absent one](bug-survey-misses-adopting-node.md)
- [Two old disks and a partition lose writes](bug-two-old-disks.md)
- [A death just after a vacant seat was filled blocked every voter change](bug-vacant-seat-blocks-voter-changes.md)
- [A voter change was refused just after the voters had started](bug-voter-change-refused-after-start.md)
- [The voter list did not return to its configured form](bug-voter-list-keeps-standbys.md)
- [A majority does not resume if its last voter returns over 128 kbit/s](bug-voter-on-truck-link.md)

### The write path

- [Imports and revocations delayed every other write](bug-bulk-writes-block-others.md)
- [The commit window grew on a full link, and leases expired](bug-commit-window-grows-in-overload.md)
- [A request ID conflict matched neither outcome](bug-conflict-without-outcome.md)
- [A leaf's denied write blocked the same write of a voter's caller](bug-denied-write-blocks-id.md)
- [A node that started on a full disk used the epochs of its fence twice](bug-fence-epoch-reused-on-full-disk.md)
- [A timed-out etcd write applied after the next call of the same connection](bug-fence-handler-race.md)
- [The etcd callers of one node did not share its fence](bug-fence-of-each-certificate.md)
- [A timed-out write made other writes of its client fail](bug-fenced-write-gives-up.md)
- [A follower refused etcd writes within the voters' limit](bug-follower-request-limit.md)
- [One in 64 hexadecimal request IDs was refused](bug-hex-request-id.md)
- [A killed command left no fence](bug-killed-command-leaves-no-fence.md)
- [A timed-out write overwrote the next write of its client](bug-late-write.md)
- [After a fleet's key rotation, each member change pauses all writes](bug-member-change-rereads-first-keys.md)
- [An interrupted grant overtook a later revocation](bug-no-op-command-sends-no-fence.md)
- [An order with a very long backlog stalls](bug-order-backlog-stalls.md)
- [Ordered writes applied after `Order.Close`](bug-order-close.md)
- [An overloaded ordered stream drained the leader's queue after each refusal](bug-ordered-stream-drains-queue.md)
- [Nothing was acknowledged under overload](bug-overload-collapse.md)
- [A paused node applied a write again after the window of its request ID](bug-paused-node-repeats-window-id.md)
- [Two payloads with one hash crashed every voter](bug-payload-hash-collision.md)
- [3,200 producers filled the quota of sequence IDs for 30 days](bug-producers-fill-their-quota.md)
- [A put could name another member's lease, or probe a key that it may not read](bug-put-bypasses-grants.md)
- [An abandoned write overwrote a later queued one](bug-queued-write-has-no-fence.md)
- [The garbage of range compares delayed other writes](bug-range-compare-garbage.md)
- [The removal of a member crashed the leader](bug-removal-panics-leader.md)
- [A failover reordered one goroutine's writes](bug-reordered-writes.md)
- [Wall clocks blocked UUIDv7 request IDs](bug-request-id-clock.md)
- [A reused request ID was "safe to try again"](bug-request-id-conflict.md)
- [A truck shared its request IDs with every etcd caller](bug-request-id-scope-of-leaves.md)
- [A restarted node did not exclude its abandoned writes](bug-restarted-node-forgets-fence.md)
- [A request ID applied twice when its retry moved between a leaf and a voter](bug-retry-across-leaf-scope.md)
- [A retry through another leaf applied twice below cluster version 3](bug-retry-between-leaves-during-upgrade.md)
- [A second handover failed every write that was pending at the first](bug-retry-timeout-of-a-backlog.md)
- [A range in a write transaction stopped all writes](bug-scan-in-write.md)
- [A member near its share stopped all writes](bug-share-check-stops-writes.md)
- [Another process of the same key starves a write](bug-shared-fence-starves-write.md)
- [One member used up the cluster's request IDs, sessions and leases](bug-shared-quotas.md)
- [SIGHUP ended a write without its fence](bug-sighup-leaves-no-fence.md)
- [A write with a short window applied twice after a slow upload](bug-slow-uplink-repeats-window-id.md)
- [A clock difference of 15 s refused every UUIDv7 of a busy member](bug-small-skew-refuses-uuids.md)
- [An error of `DeleteInSteps` lacked an outcome](bug-stepwise-delete-errors.md)
- [A delete in steps dropped its guard, and could not be undone by the runbook](bug-stepwise-delete.md)
- [A put with a TTL conflicted with its retry across an upgrade](bug-ttl-put-conflicts-after-upgrade.md)
- [A put with a TTL and a request ID conflicted with its own repetition](bug-ttl-put-conflicts-with-itself.md)
- [A command repeated a write that may have applied](bug-unknown-outcome-taken-for-refusal.md)
- [The client resent a write after the window of its request ID](bug-window-id-resent.md)
- [With a wrong clock, a client's first write got an unknown outcome in a failover](bug-wrong-clock-fails-first-write.md)

### Clients, reads and watches

- [Cancelled etcd puts kept a node's `receive_bytes`](bug-abandoned-request-memory.md)
- [One leader change failed writes of a backlog a minute later](bug-backlog-session-expires.md)
- [Blocked watches delay another watch of the same member](bug-blocked-watches.md)
- [One chunked JSON watch made a leaf refuse other calls](bug-chunked-body-reservation.md)
- [A JSON stream kept every byte that it had sent reserved](bug-chunked-stream-reservation.md)
- [One upload cost a Go client its lock](bug-client-spare-opens-late.md)
- [etcd's `Compact` hid appended events](bug-compact-hides-events.md)
- [After an etcd Compact, the removal of the only voter with the older log was accepted](bug-compact-hides-only-holder.md)
- [A cancelled etcd watch named a revision before its start](bug-compact-revision-before-start.md)
- [An etcd watch returned a compacted `prev_kv`](bug-compacted-previous-value.md)
- [A sole `ConsumeLog` reported another consumer](bug-consumer-conflicts-with-itself.md)
- [`ConsumeLog` repeated the events before its start cursor](bug-consumer-forgets-start-cursor.md)
- [After a failed commit, a handler read a value without the earlier effects](bug-consumer-reads-after-failed-commit.md)
- [After a succession, the manual's remedy made a group repeat every effect](bug-consumer-repeats-effects-after-succession.md)
- [A group handled events from before `Since`](bug-consumer-saves-cursor-before-since.md)
- [A handler that read through a second client lost four of five updates](bug-consumer-second-client.md)
- [A log consumer skipped the rest of a transaction](bug-consumer-skips-rest-of-transaction.md)
- [A handler with no operations that sometimes failed never advanced](bug-consumer-without-operations-stalls.md)
- [Two consumers with one cursor lost updates, or both ended](bug-consumers-share-cursor.md)
- [After a restore, a cursor within a transaction skipped an appended event](bug-cursor-skips-restored-event.md)
- [A range delete of long keys was refused below its limit](bug-delete-spends-read-budget.md)
- [A short contact after a succession stopped a truck's outbox](bug-diverged-leaf-refuses-queued-writes.md)
- [A cancelled etcd read sometimes kept the memory of its response](bug-dropped-response-memory.md)
- [`/v1/enqueue` ignored the scope of a request ID](bug-enqueue-ignores-scope.md)
- [A lagging voter refused an etcd read as an internal error](bug-etcd-lagging-read-internal.md)
- [The etcd API replied before its own node had the write](bug-etcd-reply-before-apply.md)
- [etcd's `Status` reported an error on a healthy leaf](bug-etcd-status-hidden-on-leaf.md)
- [etcd watches of the npm package and of clientv3 went silent](bug-etcd-watch-clients.md)
- [A snapshot turned a committed etcd write into a timeout](bug-etcd-write-during-snapshot.md)
- [`unsent-writes.jsonl` listed writes that had applied](bug-export-lists-applied-writes.md)
- [A watch ended as compacted while the backfill added its start](bug-false-compaction-during-backfill.md)
- [A distant client reported a minority while the majority was healthy](bug-false-minority.md)
- [A follower's false result made a leaf delete its only copy of a write](bug-follower-reports-false-upload-result.md)
- [A lagging voter reported another voter's compaction](bug-forwarded-read-compacted.md)
- [A lagging voter served an etcd read at a compacted revision](bug-forwarded-read-ignores-compact.md)
- [A start at the oldest event never reached the present](bug-from-oldest-never-reaches-present.md)
- [A start at the oldest event omitted every restored event](bug-from-oldest-skips-restored-events.md)
- [A node that lagged called a committed revision a future one](bug-future-revision-on-lagging-node.md)
- [The JSON gateway made a call without its request ID](bug-gateway-drops-request-id.md)
- [Members of a group exited on a short lack of space, or kept partitions that they could not serve](bug-group-member-stalls-or-exits.md)
- [A handler's call overtook the effect of an earlier event](bug-handler-call-overtakes-effect.md)
- [A huge `history_changes` passed validation, and the node never started](bug-history-changes-hangs-node.md)
- [Bodies of the HTTP API take 80 times their reserved memory](bug-http-bodies-exceed-memory.md)
- [An event stream multiplied the traffic of a metered leaf by twelve](bug-http-streams-wake-idle-leaf.md)
- [An idle JSON watch kept the memory of its last event](bug-idle-json-watch-memory.md)
- [The first write of an idle `Order` got an unknown outcome in a failover](bug-idle-order-fails-in-failover.md)
- [Decoding a JSON call took about 45 times the reserved memory](bug-json-decoding-memory.md)
- [A JSON stream ignored a malformed request and all that followed it](bug-json-malformed-later-request.md)
- [Refused JSON calls got a closed connection instead of their error](bug-json-refusals.md)
- [A JSON call failed after an error on the same connection](bug-json-unread-body.md)
- [A watch of one key passed a succession that had lost its last put](bug-key-watch-passes-succession.md)
- [A lagging voter does not mark the progress of a watch as stale](bug-lagging-voter-not-stale.md)
- [Concurrent large puts take a leaf beyond its memory limit](bug-large-puts-on-leaf.md)
- [A timed-out etcd call applies after its client's next call through another node](bug-late-etcd-calls.md)
- [A leaf served revisions that `Compact` had removed](bug-leaf-ignores-compact.md)
- [A leaf in a minority needs 4 s to refuse a write](bug-leaf-in-minority-answers-late.md)
- [A leaf could not return a value that the voters had accepted](bug-leaf-refuses-largest-value.md)
- [A leaf among the seeds ended a read that a voter could answer](bug-leaf-seed-ends-read.md)
- [One client's local reads went backwards](bug-local-read-goes-backwards.md)
- [Local reads never succeeded on a lagging voter with etcd writers](bug-local-read-starves.md)
- [`log read` still printed half a transaction on an unstable link](bug-log-read-check-misses-holder.md)
- [`log read` from a future index exited with 0](bug-log-read-future-start.md)
- [`log read` exited with 0 although a range was missing after the start of the log](bug-log-read-hides-gap.md)
- [`log read` omitted events that its own node held](bug-log-read-omits-own-events.md)
- [`log read` printed appended events without the puts beside them](bug-log-read-omits-puts.md)
- [`log read` stopped at a gap, and omitted the newer events](bug-log-read-stops-at-gap.md)
- [`log read` omitted a range that it did not name](bug-log-read-unnamed-gap.md)
- [A voter of the first release omitted member changes from a log read](bug-member-event-in-upgrade.md)
- [A mirror with AllowOlder went back to an older state](bug-mirror-goes-back.md)
- [A native local read missed an etcd write that its voter had answered](bug-native-read-misses-etcd-write.md)
- [An offline truck's client could not read its own leaf](bug-offline-leaf-refused.md)
- [An offline `log read --local` hung after a restart](bug-offline-log-read-hangs.md)
- [Below cluster version 4, a queued retry applied again after its window](bug-old-queued-id-applies-below-version-4.md)
- [A client of an earlier version had no tunnel to the leader](bug-older-client-has-no-tunnel.md)
- [A client that lost its path to the leader could not write](bug-one-path-to-leader.md)
- [A client's local reads went backwards on an online leaf](bug-online-leaf-read-backwards.md)
- [`key rotate` skipped a listed leaf, and `txn` refused a listed range](bug-outbox-commands-miss-leaf-and-range.md)
- [An idle leaf confirmed queued writes after its directory was gone](bug-outbox-confirms-into-deleted-directory.md)
- [An outbox stopped for good on a flapping link, or with an empty replica](bug-outbox-never-completes-upload.md)
- [The outbox overlooked an earlier epoch whose files were all gone](bug-outbox-overlooks-missing-epoch.md)
- [The outbox overlooked missing segments, and stopped at an unreadable one](bug-outbox-overlooks-missing-segments.md)
- [The outbox uploaded a retry after the window of its request ID](bug-outbox-uploads-after-id-window.md)
- [Paused `Observe` clients of small values blocked the other watches of a leaf](bug-paused-observer-small-values.md)
- [Paused `Observe` clients blocked the other watches of a leaf](bug-paused-observer.md)
- [Previous values were omitted in silence](bug-previous-value-omitted.md)
- [`/v1/events` delivered nothing through nginx](bug-proxy-buffers-events.md)
- [Large reads, slow readers and watchers exhausted a node's memory](bug-read-memory.md)
- [A read of a lost range hung](bug-read-of-lost-range-hangs.md)
- [A read used a whole core after its connection had ended](bug-read-spins-on-ended-connection.md)
- [Rejected writes filled a leaf's disk](bug-rejections-fill-disk.md)
- [Watches from an old index delayed live ones](bug-replays-delay-live-watches.md)
- [A graceful restart of a voter dropped the replies to committed etcd writes](bug-restart-drops-etcd-replies.md)
- [A restarted voter passed serializable reads to a voter that lagged](bug-restarted-voter-forwards-read.md)
- [A truck did not report the uploaded writes that a restore had lost](bug-restore-drops-uploaded-write.md)
- [A restore left the outbox behind, and a leaf deleted one that was moved in](bug-restore-strands-outbox.md)
- [A read by time skipped events during a backfill](bug-since-during-backfill.md)
- [A read with a start time reported a missing range as empty](bug-since-hides-missing-range.md)
- [`--since` skipped restored events with times after the restore's](bug-since-skips-restored-events.md)
- [Slow readers and paused uploads keep what other callers need](bug-slow-callers-hold-shared-slots.md)
- [A local read could show a lease that the client had seen end](bug-spare-result-not-in-floor.md)
- [A watch's progress on a node that was cut off looked normal](bug-stale-watch-progress.md)
- [A truck did not report an uploaded write that a succession had lost](bug-succession-drops-uploaded-write.md)
- [Below cluster version 4, a succession made a truck list applied writes as unknown](bug-succession-lists-applied-writes.md)
- [After a succession, the outbox listed a rejected write twice, and a dismissed one again](bug-succession-relists-rejected-write.md)
- [A little more free space after a restart made backups fail and `log read` hang](bug-unannounced-oldest-gap.md)
- [A voter that had given up on silent voters counted as complete](bug-unavailable-gap-counts-as-complete.md)
- [`log read --until` omitted a write in flight](bug-until-omits-write-in-flight.md)
- [An upgraded leaf refused the retry of an applied write under voters of version 2](bug-upgraded-leaf-refuses-unscoped-retry.md)
- [Waiting uploads count against no memory limit](bug-waiting-uploads-exceed-memory.md)
- [A new node refused a watch from its current revision](bug-watch-at-snapshot-index.md)
- [A watch from a future index reported false progress](bug-watch-from-future-index.md)
- [A watch missed a write that followed the call](bug-watch-misses-next-write.md)
- [One watch and one range delete exhausted every voter's memory](bug-watch-of-large-delete.md)
- [One member's consumer groups or idle workers delay every watch of a node](bug-watches-of-one-member-delay-all.md)

### Locks, leases and jobs

- [A superseded job returned once its successor was gone](bug-cancelled-job-returns.md)
- [A cancelled etcd lock call joined the queue again after a partition](bug-cancelled-lock-rejoins.md)
- [A claim reported "not applied" after it had moved dead letters](bug-claim-not-applied-after-dead-letters.md)
- [A claimed key on another lease lost its job](bug-claim-on-another-lease.md)
- [A job with a TTL became permanent once it was claimed](bug-claimed-job-loses-ttl.md)
- [`/v1/complete` keeps the lease of each finished job](bug-completed-job-keeps-lease.md)
- [A new dead letter destroyed an earlier one that was claimed or delayed](bug-dead-letter-replaces-held-one.md)
- [One delayed job made `recover` refuse every lock and claim for the whole delay](bug-delay-lengthens-embargo.md)
- [A delayed job ignored a confirmed put of its key](bug-delayed-job-ignores-put.md)
- [A holder did not notice the deletion of its lock's key](bug-deleted-lock-key.md)
- [`Unlock` and `Revoke` freed a lock before they closed `Done`](bug-done-after-release.md)
- [The embargo's temporary refusal was final for a queued or a named write](bug-embargo-refusal-is-final.md)
- [The lock embargo stopped consumer groups in silence](bug-embargo-stalls-consumer-groups.md)
- [A claim that returned "no job" took one later, and its replay had no mark](bug-empty-claim-takes-job-later.md)
- [An etcd client lost its leases through a healthy node](bug-etcd-renewals-refused.md)
- [A failed `Complete` or `Retry` kept its job claimed for ever](bug-failed-completion-keeps-claim.md)
- [An upload through a leaf cost its etcd callers their leases](bug-forwarded-renewal-behind-upload.md)
- [Full disks keep an abandoned lease with all its keys](bug-full-disks-keep-abandoned-lease.md)
- [Under a leader of version 2, valid job calls were refused as invalid](bug-job-calls-invalid-on-older-leader.md)
- [A node's reads missed the claim, retry or delayed put that it had just answered](bug-job-writes-not-visible.md)
- [A replayed JSON `Lock` looked like a new hold](bug-json-lock-replay-unmarked.md)
- [A job above 6 MiB blocked its queue](bug-large-job-blocks-queue.md)
- [A job above 4 MB could be claimed, but not retried](bug-large-job-cannot-be-retried.md)
- [One leaf's large response ended another leaf's lease](bug-large-response-holds-renewals.md)
- [A failed or duplicate etcd lock call changed what a later call had established](bug-late-lock-attempt.md)
- [A timed-out revocation ended a lease after a later confirmed renewal](bug-late-revocation.md)
- [A timed-out etcd `Unlock` freed the next `Lock` of its lease](bug-late-unlock.md)
- [Lists, sweeps and transfers of leases cost as much as the whole cluster](bug-lease-lists-stop-voters.md)
- [A lease could not be renewed through another follower](bug-lease-renewal-on-second-follower.md)
- [A lease's remaining time stood still while commits stalled](bug-lease-time-stands-still.md)
- [An etcd Lock with no lease could not be retried after 60 s](bug-leaseless-lock-retry.md)
- [Leases ignored a lost grant and a removal](bug-leases-outlive-grants.md)
- [A descendant outlived `peerlog lock` and its supervisor](bug-lock-and-supervisor-killed.md)
- [`peerlog lock` in a pipeline gave two holders, or hung](bug-lock-and-terminal.md)
- [The command of `peerlog lock` ran on beside the next holder](bug-lock-command-outlives-lock.md)
- [A descendant of a `peerlog lock` command ran beside the next holder](bug-lock-descendants-escape.md)
- [Locks leaked their leases, starved a goroutine, and hid a loss](bug-lock-handles.md)
- [A lock that was "not applied" stayed in the queue](bug-lock-left-in-queue.md)
- [A signal to the job reached the command of `peerlog lock` twice](bug-lock-repeats-job-signal.md)
- [Two `peerlog lock` commands with one request ID ran at once](bug-lock-shared-request-id.md)
- [Ctrl-C aborted the cleanup of a `peerlog lock` command, and Ctrl-Z hung the terminal](bug-lock-terminal-signals.md)
- [A timed-out etcd Lock deleted the key of a waiting Election](bug-lock-withdraws-election-key.md)
- [One long job key blocked its queue](bug-long-job-key-blocks-queue.md)
- [A mass expiry keeps another member's abandoned lock](bug-mass-expiry-keeps-other-locks.md)
- [A guarded delete in a nested transaction cancelled the claimed job](bug-nested-guard-cancels-job.md)
- [Observe skipped leaders after an expiry](bug-observe-skips-expired-leaders.md)
- [`Observe` skipped leaders across a snapshot install](bug-observe-skips-leaders.md)
- [npm `etcd3`'s lock and `peerlog lock` had one holder each](bug-plain-key-lock.md)
- [A put on a lock's key made the lock permanent](bug-put-drops-lease.md)
- [Lock waiters took quadratic time](bug-quadratic-lock-queue.md)
- [`Unlock` and `Revoke` reported a release that did not happen](bug-release-with-ended-context.md)
- [The removal of a node ended the etcd sessions that renewed through it](bug-removal-ends-etcd-sessions.md)
- [A client's own watch or upload cost it its locks](bug-renewal-behind-own-traffic.md)
- [An import on a busy machine cost its client a lock](bug-renewal-waits-for-backlog.md)
- [Repeated renewals made a shortage of CPU worse, and leases ended](bug-renewals-amplify-overload.md)
- [A repeated etcd `Unlock` frees its lease's later hold](bug-repeated-unlock.md)
- [A follower that restarted missed a claim that it had answered](bug-restart-forgets-answered-claim.md)
- [Two processes on one lease held one lock with one token](bug-resumed-lease-shares-lock.md)
- [The revocation of 10,000 claims pauses all writes](bug-revocation-of-claims-pauses-writes.md)
- [A schedule of a claimed job's key dropped that job](bug-schedule-drops-claimed-job.md)
- [SIGTERM sent a node's etcd lock waiters to the back of the queue](bug-shutdown-reorders-lock-waiters.md)
- [1,024 skipped jobs blocked a queue](bug-skipped-jobs-block-queue.md)
- [A client's own small writes cost it its lock on a slow link](bug-small-messages-cost-lock.md)
- [A busy client did not notice that its lease was revoked](bug-spare-renewal-ignores-refusal.md)
- [An abandoned revocation ended a lease after a later renewal](bug-spare-renewal-lacks-fence.md)
- [A restore soon after two successions issued lower fencing tokens](bug-succession-ahead-of-clock.md)
- [A succession restarted the delay of every scheduled job](bug-succession-restarts-delay.md)
- [An ended claim returned an old job over its successor](bug-superseded-job-returns.md)
- [A backward step of the wall clock could hide a suspend](bug-suspend-hidden-by-clock-step.md)
- [`timeout` killed `peerlog lock`](bug-timeout-kills-lock.md)
- [Reads of leases saw half of a transaction](bug-torn-lease-read.md)
- [One conditional put with a long TTL made `recover` refuse every lock for 30 days](bug-ttl-put-lengthens-embargo.md)
- [`Unlock` behind a backlog reported a held lock as lost](bug-unlock-behind-backlog-reports-loss.md)
- [A lock waited behind an ordinary leased key in silence](bug-unnamed-lock-blocker.md)
- [A waiting claim reported an empty queue that had a job, or failed at the start of an outage](bug-waiting-claim-misses-job.md)

### Storage and retention

- [Raft appends filled the disk of a voter that does not lead](bug-appends-fill-voter-disk.md)
- [After `recover --from`, a backfill never ended](bug-backfill-of-backup-range.md)
- [A burst that outruns cleaning gets the error of a full disk](bug-burst-outruns-cleaning.md)
- [After an etcd Compact, an upgrade took the log of old voters for lost](bug-compact-hides-withheld-log.md)
- [A node ran on a copy below the mount point of its recorded volume](bug-copied-volume-label.md)
- [Cleaning and snapshots enlarge compressible values](bug-copies-enlarge-values.md)
- [One damaged byte cost a whole history segment](bug-damaged-history-segment.md)
- [One flipped bit in `owner.json` stopped a node at every start](bug-damaged-owner-file.md)
- [A dead voter blocked its own removal after a disk replacement and a raised retention](bug-dead-voter-after-new-disk.md)
- [A dead voter on an equal disk blocks backups once the live data grows](bug-dead-voter-on-equal-disk.md)
- [Voters acknowledged writes into deleted files](bug-deleted-data-directory.md)
- [A deleted history manifest dropped the older log beside its intact copy](bug-deleted-history-manifest.md)
- [The limit disk_bytes jumps to full with no warning](bug-disk-limit-gives-no-warning.md)
- [Dropped appends sent a voter with a full disk to a snapshot](bug-dropped-appends-need-snapshot.md)
- [Jobs that become due fill the voters' disks](bug-due-jobs-fill-disks.md)
- [A node with an earlier state volume never repaired itself](bug-earlier-state-volume.md)
- [Voters ran on an earlier volume without a warning](bug-earlier-volume.md)
- [An erased node with a log mount did not start](bug-empty-log-mount.md)
- [A watch was told that events were gone which reachable voters held](bug-false-compaction.md)
- [A follower or leaf never copied back a log that it had lost](bug-follower-log-not-copied-back.md)
- [A briefly full disk ended a salvage](bug-full-disk-during-salvage.md)
- [`--from-node` reported a full disk as a bad sector](bug-full-disk-reported-as-bad-sector.md)
- [Full disks could not be freed](bug-full-disks.md)
- [A leaf with a full disk downloaded snapshots without end](bug-full-leaf-downloads-again.md)
- [A log mount that another program filled never freed itself](bug-full-log-mount.md)
- [Deletes did not free a full state disk beside a log mount](bug-full-state-disk.md)
- [Half-empty segments filled the small disks of a majority](bug-half-empty-segments.md)
- [A node changed a hard-linked copy of its directory](bug-hard-linked-copy.md)
- [A failed sync went unreported](bug-ignored-sync-failure.md)
- [A read during a snapshot's install ignored its deadline](bug-install-blocks-reads.md)
- [The install of a snapshot deadlocked a node](bug-install-deadlock.md)
- [A snapshot install deleted the last copy of acknowledged events](bug-install-drops-last-copy.md)
- [A snapshot install on a full log volume stopped the voter](bug-install-on-full-log-volume.md)
- [A follower that was killed during an install was unreadable offline](bug-killed-during-install.md)
- [A late mount still made a repair delete an intact volume](bug-late-mount-over-old-files.md)
- [A start before `replica/log` or `replica/state` was mounted destroyed the replica](bug-late-mount.md)
- [A large log mount accepted more values than the state's disk could hold](bug-log-mount-outgrows-state-disk.md)
- [With the log on its own file system, the history window was emptied](bug-log-mount-shrinks-history-window.md)
- [A voter did not copy back the log that a full disk had cost it](bug-log-not-copied-after-full-disk.md)
- [With the log on its own mount, retention and the disk guard measured the wrong disk](bug-log-on-own-mount.md)
- [During an upgrade, a log that only old voters held was taken for lost](bug-log-withheld-in-upgrade.md)
- [A low state disk stopped all cleaning of a log on its own file system](bug-low-state-disk-stops-cleaning.md)
- [A lower retention kept an eighth of its size](bug-lower-retention-keeps-too-little.md)
- [A misplaced block was served as another key's value](bug-misplaced-block.md)
- [A mount point stopped a repair and `--replace-data`](bug-mounted-log.md)
- [A voter waits after its log is moved back to a former volume](bug-move-back-to-volume.md)
- [A new disk with a dot file or a quota file waited for an operator](bug-new-disk-with-placeholder.md)
- [Two kinds of new volume did not count as empty](bug-new-volume-not-empty.md)
- [A watch on a new voter with a full disk ends as compacted](bug-new-voter-full-disk-compacted.md)
- [A node serves no status while it deletes a discarded replica](bug-no-status-during-deletion.md)
- [A short storage outage deleted intact events](bug-outage-deletes-history.md)
- [A past full disk blocked backups and the removal of a dead voter](bug-past-full-disk-blocks-removal.md)
- [One past quota error lets the floor pass an archive](bug-past-quota-voids-archive-hold.md)
- [Puts stay refused after a disk quota is raised](bug-raised-quota-blocks-puts.md)
- [Raising the retention blocked the removal of a dead voter](bug-raised-retention-blocks-removal.md)
- [An outage of reads deleted events, or stopped the cluster for good](bug-read-outage-deletes-history.md)
- [Writes that change nothing fill the voters' disks](bug-refused-writes-fill-disks.md)
- [The only voter with the oldest events could be removed after the other disks were full](bug-removal-after-full-disks.md)
- [A raised retention lets a dead voter with the longest log be removed](bug-removal-after-raised-retention.md)
- [The longest log could be removed during its repair](bug-removal-during-repair.md)
- [Under a leader of the first release, a dead voter with the longest log was removed](bug-removal-of-dead-holder-at-version-1.md)
- [The removal of the voter with the longest retention lost events](bug-removal-of-longest-retention.md)
- [The removal of a voter that was catching up lost its older events](bug-removal-of-unready-holder.md)
- [Retention deleted log for a file that had just been removed](bug-removal-races-free-space.md)
- [A removal trusted a voter that had space for the older log, but had not copied it](bug-removal-trusts-equal-limit.md)
- [A leader of the first release accepted the removal of the only voter with the older log](bug-removal-under-released-leader.md)
- [Storage was reopened by path, unchecked](bug-reopened-storage.md)
- [In four cases a repair still deleted the whole damaged log](bug-repair-deletes-whole-log.md)
- [A repair and an offline backup omitted the entries above the commit index](bug-repair-drops-last-copy.md)
- [A repair kept a foreign log that the upstream could not compare](bug-repair-keeps-uncompared-log.md)
- [A repair deleted the intact part of a damaged log](bug-repair-loses-intact-log.md)
- [A leaf's repair deleted the intact entries of its log](bug-repair-of-leaf-log.md)
- [A repair never ended on a disk that the log had filled](bug-repair-without-space.md)
- [A replay outran cleaning, and the node never freed its log again](bug-replay-fills-disk.md)
- [A restart during a salvage lost intact entries](bug-restart-during-salvage.md)
- [A restart holds the whole log, and a burst then fills the disk](bug-restart-holds-whole-log.md)
- [Retention drops the entries that a salvage has just copied](bug-retention-during-salvage.md)
- [A huge `retention_bytes` disabled log holds](bug-retention-overflow.md)
- [A rollback deleted appended events for good](bug-rollback-deletes-history.md)
- [A second damage during a salvage deleted the first damaged log](bug-second-damage-during-salvage.md)
- [A second repair never began if the log had moved to a volume during the first](bug-second-repair-across-volumes.md)
- [A voter with a shorter retention hid the only holder of the older log](bug-short-retention-hides-holder.md)
- [A backup omitted the events that only a stopped voter held](bug-silent-holder-of-the-log.md)
- [A file system that reports no size counts as full](bug-sizeless-file-system-counts-as-full.md)
- [A disk below 640 MiB filled with log for good](bug-small-disk-fills-with-log.md)
- [A snapshot filled a disk that was mostly old log](bug-snapshot-fills-disk.md)
- [A damaged standby never frees its log for the repair](bug-standby-repair-never-frees-log.md)
- [One start on an empty mount made a repair delete the recorded volume](bug-start-on-empty-mount.md)
- [`--from-node` omitted the events of a node that stopped during a repair](bug-stop-during-salvage.md)
- [A disk that was full for a moment stopped a snapshot for 15 minutes](bug-transient-full-disk.md)
- [An unreadable history counted as absent](bug-unreadable-history-denied.md)
- [One unreadable sector took a node out for good](bug-unreadable-sector.md)
- [A node needed to sync the parent of `data_dir`](bug-unsyncable-parent.md)
- [Replacing the voters erased every appended event](bug-voter-replacement-erases-events.md)
- [Voters gave up events that a running follower held](bug-voters-ignore-followers-log.md)
- [A whole replica was deleted at once](bug-whole-state-deleted-at-once.md)
- [A repair deleted the files of a wrong volume](bug-wrong-volume-deleted.md)

### Backup, restore and undo

- [The archive's reader and `undo` stopped at a succession that had lost no write](bug-archive-and-undo-stop-at-lossless-jump.md)
- [Voters below version 4 gave the archive's commands an unclear error](bug-archive-error-on-older-voters.md)
- [One archive took the backups of two successors](bug-archive-mixes-two-successors.md)
- [`archive --node` retried for ever on a follower without the oldest entries](bug-archiver-stuck-on-follower.md)
- [The archiver wrote below an absent mount](bug-archiver-writes-below-absent-mount.md)
- [A backup during the repair of the longest log omitted events](bug-backup-during-repair.md)
- [A backup during a salvage omitted events](bug-backup-during-salvage.md)
- [A backup from a follower omitted events during an upgrade](bug-backup-during-upgrade.md)
- [A backup from a follower omitted events that every voter retained](bug-backup-from-shorter-log.md)
- [A backup under load holds dead values, and its restore runs out of space](bug-backup-holds-dead-values.md)
- [A backup missed acknowledged member changes and leases](bug-backup-misses-leases-and-member-changes.md)
- [A backup of a killed voter omitted its last acknowledged writes](bug-backup-of-killed-voter.md)
- [A slow backup replaced a newer one of the same name](bug-backup-replaces-newer-file.md)
- [A backup took a shorter log if the voter with the longest one refused](bug-backup-skips-longest-log.md)
- [The summary of an overtaken backup did not show that its newest events were missing](bug-backup-summary-hides-last-gap.md)
- [An empty voter made every backup fail](bug-backup-waits-for-empty-voter.md)
- [A survivor with one damaged byte cannot be restored from](bug-damaged-survivor.md)
- [The documented steps could not read some diverged replicas](bug-diverged-replica-unreadable.md)
- [`--events-from` could not merge two logs that each lacked a part](bug-events-from-cannot-merge.md)
- [A restore misjudged which events a file adds](bug-events-from-coverage.md)
- [`restore --events-from` dropped events that the survivor held](bug-events-from-drops-events.md)
- [A restore accepted a gap in the events that began before the last restore](bug-events-from-gap-before-restore.md)
- [A follower that founded a successor deleted the only copy of the events](bug-founding-follower-runs-retention.md)
- [The import from etcd refused a lease with over 10,000 keys](bug-import-large-lease.md)
- [An imported value above 20 MiB broke every backup](bug-import-large-value.md)
- [A killed `restore` left its copies behind](bug-killed-restore-keeps-its-space.md)
- [`backup --local` from a follower needed a voter](bug-local-backup-needs-voter.md)
- [`backup --local` on a full disk omitted a whole damaged segment](bug-local-backup-omits-segment.md)
- [A backup by an older command lost the state that it did not know](bug-old-command-takes-backup.md)
- [Three recoveries that ended with no working cluster](bug-recover-cannot-be-repeated.md)
- [`recover --from` dropped events that a running node held](bug-recover-from-backup-drops-events.md)
- [`recover --from` with a pipe retired the voters and then failed](bug-recover-from-pipe-retires-voters.md)
- [`recover --from` retired voters that could not read the backup](bug-recover-sends-backup-to-old-voter.md)
- [`recover` retired a cluster that lacked the space to continue](bug-recover-without-space.md)
- [The first release restores a backup that its voters cannot read](bug-restore-by-first-release.md)
- [A restore took a conditional put for a lock](bug-restore-deletes-conditional-put.md)
- [A restore deleted an empty key of a small lease](bug-restore-deletes-empty-key.md)
- [A restore deleted the data of a small lease from cluster version 1](bug-restore-deletes-unmarked-keys.md)
- [`restore --from-node` dropped every appended event](bug-restore-drops-events.md)
- [A restore deleted the keys of a lease that held no lock](bug-restore-ends-small-lease.md)
- [Two flags of `restore` readmitted revoked keys](bug-restore-flags-skip-relay-check.md)
- [`restore --from-node` advised a survivor that was still copying its log](bug-restore-from-incomplete-log.md)
- [A restore from a removed node took refusals for silence](bug-restore-from-removed-node.md)
- [`restore --from` readmitted a key whose revocation a restarted voter held](bug-restore-ignores-restarted-voter.md)
- [A restore kept an election of the npm package etcd3](bug-restore-keeps-npm-election.md)
- [`restore --members-from-node` missed an acknowledged revocation](bug-restore-members-ignore-log-tail.md)
- [`restore --from-node` ignored a survivor that had joined later](bug-restore-misses-added-node.md)
- [A restore took events and members from entries that the cluster had dropped](bug-restore-mixes-histories.md)
- [`restore --from-node` failed without the client's key file](bug-restore-needs-unused-key.md)
- [A removed voter is restored although a node of the first release has later writes](bug-restore-of-removed-voter.md)
- [The generation of a volume does not follow its files](bug-restore-of-volume-files.md)
- [`restore --from-node` omitted a survivor's last writes](bug-restore-omits-last-writes.md)
- [A restore that was copied over old data left every voter waiting](bug-restore-over-old-data.md)
- [`restore --from` readmitted a key whose revocation a running node held](bug-restore-overlooks-newer-members.md)
- [`restore --from` overlooked a retired voter](bug-restore-overlooks-retired-voter.md)
- [A restore turned a learner into a voter](bug-restore-promotes-learner.md)
- [A restore readmitted keys that were revoked after the backup](bug-restore-readmits-revoked-keys.md)
- [A restore ran retention on the survivor](bug-restore-runs-retention.md)
- [The documented choice of a survivor lost writes](bug-restore-survivor-choice.md)
- [A restore test raced with the leader's own entries](bug-restore-test-races-with-leader-entries.md)
- [Two processes led one election after a restore](bug-restored-lease-two-leaders.md)
- [`log read` omitted the member changes that a restore had kept](bug-restored-member-changes-omitted.md)
- [A second restore refused a complete backup](bug-second-restore-refused.md)
- [A restore from a survivor readmitted a revoked key](bug-survivor-readmits-revoked-key.md)
- [Reads by time took an event of version 1 for a very old one](bug-time-selection-ignores-untimed-events.md)
- [A restore wrote a log entry that no node could copy](bug-unbounded-restore-entry.md)
- [`undo` lost a job that its caller had claimed under an earlier grant](bug-undo-after-narrowed-grant.md)
- [After a restore, `undo` refused the only backup](bug-undo-after-restore.md)
- [`undo` reported success for a job that could not return](bug-undo-after-second-claim.md)
- [`undo` could not restore a value near the request limit](bug-undo-at-request-limit.md)
- [`undo` could not revert many keys under a low request limit](bug-undo-below-request-limit.md)
- [`undo` lost a job whose claim had left the log](bug-undo-compacted-claim.md)
- [`undo` or a plain put lost a claimed job](bug-undo-deletes-returned-job.md)
- [`undo` takes an ordinary transaction for a claim](bug-undo-false-claim.md)
- [`undo` with `node_only` lost a job](bug-undo-ignores-node-only.md)
- [`undo` reported success for a wrong job that then returned](bug-undo-keeps-claimed-wrong-job.md)
- [`undo` of a `schedule` kept the job, or queued a completed one again](bug-undo-keeps-scheduled-job.md)
- [`undo` lost a claimed job, and reported success](bug-undo-loses-claimed-job.md)
- [`undo --node LEAF` missed a claim, and lost its job](bug-undo-on-leaf-misses-claim.md)
- [`undo --node` on a new follower lost a job](bug-undo-on-new-follower.md)
- [`undo` silently kept a scheduled job](bug-undo-overlooks-schedules.md)
- [`undo` exited with 5 after a correct revert](bug-undo-recheck-needs-every-key.md)
- [`undo` recreated locks and claims without their meaning](bug-undo-recreates-locks.md)
- [`undo` revived a cancelled job](bug-undo-revives-cancelled-job.md)
- [`undo` lost a job after eight deletes of its key](bug-undo-stops-claim-search.md)
- [`undo` lost a job whose claim its caller could not read](bug-undo-unreadable-claim.md)
- [`undo` deleted a returned job if a node of the first release served its reads](bug-undo-without-writers.md)
- [`undo --writer` ignored that writer's delete of another member's value](bug-undo-writer-ignores-deleted-value.md)
- [`undo` wrote the value of another key](bug-undo-writes-foreign-value.md)
- [A new voter with a higher retention blocked backups while another voter was dead](bug-withheld-voter-blocks-backup.md)

### The feed

- [A leaf that was applying entries reported that it was offline](bug-applying-leaf-reported-offline.md)
- [A backfill never ended on a small disk](bug-backfill-fills-small-disk.md)
- [A backfill made no progress on short-lived connections](bug-backfill-on-flapping-link.md)
- [A follower left a fast source for one that it had measured as slow](bug-backlog-returns-to-slow-source.md)
- [A dead voter blocked backups and its own removal after a joint restart](bug-denied-gap-after-restart.md)
- [A depot that moved to a depot with a small uplink stayed there for 14 s](bug-depot-moves-to-slow-depot.md)
- [A backfill never ended on a link below twice the write rate](bug-endless-backfill.md)
- [A new follower reported that it would never catch up](bug-false-too-slow-during-spool.md)
- [The first batch of a watch had events](bug-first-batch-had-events.md)
- [Each local read on a cut-off follower took 3 s](bug-lagging-follower-delays-reads.md)
- [A leaf reported a lower log index at its first start with `trust_disk_offline`](bug-leaf-index-falls-with-trusted-disk.md)
- [A busy leaf sometimes lags when a feed server fails](bug-leaf-lags-despite-standby.md)
- [A returning leaf ran the voters out of memory](bug-leaf-replay-memory.md)
- [A bare quorum never resumed after the source of its last voter's snapshot had crashed](bug-lost-snapshot-source.md)
- [A metered leaf stayed on a stale or fallback upstream](bug-metered-leaf-keeps-stale-upstream.md)
- [A leaf kept a stale upstream, and followers got none](bug-no-usable-upstream.md)
- [One outdated node's denial was taken as final](bug-outdated-denial.md)
- [A paused feed server could pass on an attempt after the request ID was forgotten](bug-paused-gateway.md)
- [A removed leaf kept its replica after a rotation, a succession or the replacement of its voters](bug-removed-leaf-keeps-replica.md)
- [A read never ended if its value was replaced between broken connections](bug-replaced-value-never-arrives.md)
- [A revocation applied twice between a leaf and a voter](bug-revocation-between-leaf-and-voter.md)
- [A leaf with megabytes of prefixes could not resume a snapshot](bug-snapshot-cursor-size.md)
- [A catch-up by snapshot dropped appended events](bug-snapshot-drops-events.md)
- [A snapshot kept values that a recovery had lost](bug-snapshot-keeps-lost-values.md)
- [An interrupted snapshot kept a leaf on a stale upstream](bug-staged-snapshot-keeps-stale-upstream.md)
- [A stopping follower acknowledged an etcd write that it had not applied](bug-stopping-follower-acknowledges.md)
- [`trust_disk_offline` served a copy that the node had refused to serve](bug-trusted-unverified-copy.md)

### The transport

- [One truck's application listed and reached the other trucks](bug-application-lists-other-trucks.md)
- [A transfer fails on a slow link that is alive](bug-burst-on-slow-link.md)
- [A node that had missed 128 voter changes reported a conflict of voter lists](bug-false-voter-list-conflict.md)
- [Jitter kept a follower from catching up](bug-jitter-starves-catch-up.md)
- [A leaf's key could track other trucks](bug-leaf-locates-other-leaves.md)
- [A leaf never connected at a round trip of 2.6 s](bug-long-round-trip-never-connects.md)
- [A message never arrived if every connection broke before its end](bug-message-outlasts-connection.md)
- [A node behind an MTU black hole never connected](bug-mtu-black-hole.md)
- [An outdated seed told a new client that it was not a member](bug-outdated-seed-denies-client.md)
- [With HTTPS_PROXY, one failed direct dial could cut a node off](bug-proxy-route-never-falls-back.md)
- [After a silent address change, a leaf sometimes dialed the farther relay](bug-redial-uses-farther-relay.md)
- [A reachable relay or voter was never reached](bug-relay-and-voter-addresses.md)
- [A removed relay kept relaying](bug-removed-relay-keeps-relaying.md)
- [No long message arrived on connections that carried under 100 KB](bug-short-connections.md)
- [A silent first nameserver made every dial by name fail](bug-silent-nameserver.md)
- [A slow link was taken for a dead one](bug-slow-link-taken-for-dead.md)
- [A catch-up through heavy jitter sometimes starts slowly (open)](bug-slow-start-through-jitter.md)
- [Lease holders use twice as many relay circuits](bug-spare-uses-circuits.md)
- [The rotation of a depot's key cut off its trucks](bug-upstream-rotation-strands-leaves.md)
- [A brief fault of the only holder made a watch report a compaction](bug-voter-search-gives-up.md)

### Operation

- [Any admin could give itself the recover grant](bug-admin-takes-recover-grant.md)
- [Ambiguous input was accepted in silence](bug-ambiguous-input.md)
- [A full log pipe stopped elections and shutdown](bug-blocked-standard-error.md)
- [A token or JSON member file with a byte order mark was refused](bug-byte-order-mark-in-token.md)
- [Wrong exit codes and misread arguments in the CLI](bug-cli-exit-codes-and-parsing.md)
- [The Go client removed the only voter with the older log](bug-client-removal-unchecked.md)
- [A closed listener kept its port](bug-closed-listener-keeps-port.md)
- [One `member update` undid a concurrent one](bug-concurrent-member-update.md)
- [A removed or newly added `node` broke a client's reads](bug-configured-node-name.md)
- [The demotion of the voter with `hold_cluster_version` ended the rollback](bug-demotion-ends-version-hold.md)
- [A deploy gave no way back after a lost key, and deleted `ReadWritePaths=`](bug-deploy-after-lost-key-or-edited-unit.md)
- [`deploy.sh --replace-data` left a dangling link](bug-deploy-dangling-link.md)
- [`deploy.sh --replace-data` mishandled two layouts](bug-deploy-data-layouts.md)
- [The deploy scripts overwrote private keys, and rolled a restored cluster back](bug-deploy-destroys-keys-and-data.md)
- [`deploy.sh` reported success for a node that exited at once](bug-deploy-hides-failed-start.md)
- [A first deploy and the runbook mishandled a linked `data_dir`](bug-deploy-link-owner.md)
- [`peerlog dev` could not resume after a voter's removal](bug-dev-resume-after-removal.md)
- [SIGHUP ended a node that was starting](bug-early-sighup.md)
- [The Go client's errors lacked their cause, or matched a wrong one](bug-error-causes.md)
- [Another local user could prevent a node's start](bug-foreign-marker-directory.md)
- [Formats of version 3 changed after that version had been released](bug-formats-changed-after-release.md)
- [With the generated files, a truck's application could not read its leaf offline](bug-generated-truck-offline.md)
- [The HTTP listener answered to any name](bug-http-host.md)
- [A repeated deploy left data that root owned](bug-interrupted-deploy-owner.md)
- [A device chose a name that gave it a prefix of peerlog, or of a removed member](bug-join-takes-reserved-prefix.md)
- [The last admin could remove itself](bug-last-admin-removed.md)
- [A `localhost` address listened on every interface](bug-localhost-listener.md)
- [An interrupted `member add` left an empty key or configuration file](bug-member-add-leaves-empty-files.md)
- [`member update --file` removed the grants that an entry omitted](bug-member-file-drops-grants.md)
- [`member update --file /dev/stdin` refused a complete entry](bug-member-file-read-twice.md)
- [A repeated `member update --request-id` restored a revoked grant](bug-member-no-diff-request-id.md)
- [A repeated `member update` printed a change that it had not made](bug-member-update-replay-count.md)
- [The status and the alerts missed full disks, a leading standby and a stuck depot](bug-monitoring-hides-problems.md)
- [The documented Prometheus setup failed, and paged for a healthy cluster](bug-prometheus-example.md)
- [`join` and `key rotate` failed while a promoted standby led](bug-promoted-standby-refuses-enrolment.md)
- [A recovery made a former key valid again, and locked the device out](bug-recovery-undoes-key-rotation.md)
- [A follower that was removed just after its rotation kept running](bug-removed-rotated-follower-keeps-running.md)
- [`--replace-data` moved a mount point aside, and a reboot brought the old cluster's files back](bug-replace-data-moves-mount.md)
- [`member update-seeds` as root made a config file unreadable](bug-replaced-file-changes-owner.md)
- [A node did not recognise itself after a key rotation](bug-rotated-node-is-stranded.md)
- [Two nodes could share one `marker_file`](bug-shared-marker.md)
- [`status` showed a leaf as offline just after `wait` had succeeded](bug-status-after-wait.md)
- [A cut-off leaf's own page showed a lag of 0](bug-status-lag-of-cut-off-node.md)
- [`status` showed an older report of an offline leaf as its last](bug-status-older-report.md)
- [`status` did not report a copy of a running truck](bug-status-omits-copied-truck.md)
- [The status page showed outdated or misleading states as fact](bug-status-page-outdated-state.md)
- [On a slow link, a read of the log blames a running voter](bug-status-query-on-slow-link.md)
- [`/status` understated the staleness](bug-status-staleness-order.md)
- [`join` and `key rotate` failed once the voters that the device knew were gone](bug-token-ends-with-its-voters.md)
- [Revoking a truck left its application's key valid](bug-truck-application-key.md)
- [One member or local user could take every descriptor](bug-unbounded-connections.md)
- [An update that dropped a promoted standby's mark gave it every grant](bug-unmarked-standby-becomes-admin.md)
- [A power loss emptied new configuration files and the installed executable](bug-unsynced-configuration.md)
- [`verify` caused a series of elections](bug-verify-causes-elections.md)
- [`verify` and `wait` missed the nodes beyond a relay's circuit limit](bug-verify-exceeds-circuits.md)
- [A voter that caught up understated its staleness](bug-voter-understates-staleness.md)
- [`wait` failed for a healthy idle leaf](bug-wait-fails-on-idle-leaf.md)
- [`wait` never returned for a follower with a steady lag](bug-wait-for-lagging-follower.md)
- [`wait` accepted a cut-off follower that lacked a lease](bug-wait-ignores-leases.md)
- [`wait` returned before a node had a member change](bug-wait-ignores-member-changes.md)
- [`wait` named a dead follower as ready](bug-wait-names-dead-follower.md)
- [`wait` named a dead voter as ready](bug-wait-names-dead-voter.md)
- [`wait --timeout` blamed a ready follower](bug-wait-reports-use-timeout.md)

### Tests and measurements

- [A test expected one voter to win among four equal logs](bug-best-log-test.md)
- [`random-faults` could not compare the final state hash](bug-final-hash-compacted.md)
- [The simulated disk delayed the writes that it measured](bug-simulated-disk-delays-writes.md)
- [The fault tests excused stalls that the product could cause](bug-stalls-excuse-themselves.md)
- [Three tests failed now and then](bug-tests-with-races.md)
- [The fault tests omitted the faults that lost writes](bug-uncombined-faults.md)
