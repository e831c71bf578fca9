# Example Prometheus alert rules, for the scrape jobs in docs/operations.md. Adjust the thresholds to your network.
groups:
  - name: peerlog-cluster
    rules:
      - alert: PeerlogNoLeader
        # A voter that is down exports no series, so the first term is empty once all of them are.
        expr: max by (job) (peerlog_raft_has_leader) == 0 or absent(peerlog_raft_has_leader{job="peerlog"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No voter knows a leader, or none is up, so writes fail."}
      - alert: PeerlogLeaderNotScraped
        expr: max by (job) (peerlog_raft_has_leader) == 1 and max by (job) (peerlog_raft_is_leader) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The leader is no target, so the alerts on its metrics cannot fire; scrape every voter and standby."}
      - alert: PeerlogNoFailureTolerance
        expr: min by (job) (peerlog_raft_failure_tolerance <= 0)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The failure of one more voter stops writes."}
      - alert: PeerlogNodeDown
        expr: up{job="peerlog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Prometheus cannot scrape {{ $labels.instance }}."}
      - alert: PeerlogVoterUnreachable
        expr: peerlog_raft_unreachable_voters > 0 and peerlog_raft_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The leader cannot reach {{ $value }} of the other voters."}
      - alert: PeerlogRecoveryNeedsOperator
        expr: max by (job) (peerlog_raft_silent_voters) > 0
        for: 1h
        labels: {severity: critical}
        annotations: {summary: "A voter has been down for an hour, so writes would not resume by themselves after a power loss."}
      - alert: PeerlogVoterDemoted
        expr: max by (job) (peerlog_replacement_demoted_voters) > 0
        labels: {severity: warning}
        annotations: {summary: "The leader has demoted {{ $value }} dead voters; peerlog status names them and their standbys."}
      - alert: PeerlogStandbyNotReady
        expr: max by (job) (peerlog_replacement_unready_standbys) > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} standbys are down, behind or incomplete, and could not replace a voter."}
      - alert: PeerlogFrequentElections
        expr: max by (job) (increase(peerlog_raft_leader_changes_total[15m])) > 3
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The leader keeps changing."}
      - alert: PeerlogSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(peerlog_batch_commit_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 commit latency is above 250 ms."}
      - alert: PeerlogOverloaded
        expr: sum by (job) (rate(peerlog_writes_overloaded_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The leader refuses writes because its queue is full."}
      # Only the leader has these series, so the aggregation keeps the alert through a change of leader.
      - alert: PeerlogConsumerGroupLagging
        expr: max by (job, group) (peerlog_consumer_group_retention_used_ratio) > 0.3
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The consumer group {{ $labels.group }} is {{ $value | humanizePercentage }} of the retention behind; its cursor can expire from 50% on."}
      - alert: PeerlogArchiveLagging
        expr: max by (job, archive) (peerlog_archive_retention_used_ratio) > 0.3
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The archive {{ $labels.archive }} is {{ $value | humanizePercentage }} of the retention behind; it gets a gap once a voter's disk has no room for the log."}
  - name: peerlog-node
    rules:
      - alert: PeerlogNodeNotReady
        expr: peerlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready; its /readyz says why."}
      - alert: PeerlogStorageFailed
        expr: increase(peerlog_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The storage of {{ $labels.instance }} has failed; its log has the error."}
      - alert: PeerlogDiskAlmostFull
        expr: peerlog_disk_free_bytes < 0.04 * peerlog_disk_size_bytes and peerlog_disk_free_bytes < 15e9
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has less free space than retention alone would leave."}
      - alert: PeerlogLimitNearlyUsed
        expr: peerlog_limit_used_ratio >= 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The limit {{ $labels.limit }} of {{ $labels.instance }} is nearly used; its /status names the member."}
      - alert: PeerlogLimitRefusing
        expr: increase(peerlog_limit_refusals_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses work because of the limit {{ $labels.limit }}."}
      - alert: PeerlogSlowDisk
        expr: histogram_quantile(0.99, rate(peerlog_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 sync of the log on {{ $labels.instance }} is above 100 ms."}
      - alert: PeerlogDuplicateKey
        expr: max_over_time(peerlog_duplicate_keys[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Two processes use one key; the log of {{ $labels.instance }} names it."}
      - alert: PeerlogFeedTooSlow
        expr: peerlog_feed_too_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The log grows faster than {{ $labels.instance }} receives it."}
      # An oldest index of 2 means that the log is whole. A new follower or leaf has a short log by design.
      - alert: PeerlogLogShort
        expr: >-
          time() - peerlog_log_oldest_timestamp_seconds < 3600
          and peerlog_log_oldest_index > 2 and peerlog_backfill_gaps == 0
          and on (job, instance) peerlog_info{role="voter"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The log of {{ $labels.instance }} reaches back only {{ $value | humanizeDuration }}."}
      # The room counts the log at its full size, so this fires long before the disk is full.
      - alert: PeerlogRetentionDoesNotFit
        expr: peerlog_retention_room_bytes < peerlog_retention_bytes / 50
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will fill before retention frees any log."}
      - alert: PeerlogNoRetentionFloor
        expr: peerlog_retention_bytes == 0
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no retention floor, so a full disk can delete its events."}
      - alert: PeerlogReplicasDiffer
        expr: increase(peerlog_comparison_disputes_total[2h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} saw replicas with different data, and no majority decided."}
      - alert: PeerlogReplicaNotCompared
        expr: peerlog_comparison_age_seconds > 6 * 3600
        labels: {severity: warning}
        annotations: {summary: "A part of the data of {{ $labels.instance }} has matched no majority for 6 hours."}
      - alert: PeerlogBackfillStalled
        expr: peerlog_backfill_gaps > 0 and rate(peerlog_backfill_received_bytes_total[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks a part of the log and copies nothing; its /status says why."}
  - name: peerlog-fleet
    rules:
      - alert: PeerlogNodesOffline
        expr: min by (job, role) (peerlog_fleet_nodes{role=~"relay|follower", health="offline"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes with the role {{ $labels.role }} are offline."}
      - alert: PeerlogNodesLagging
        expr: min by (job, role) (peerlog_fleet_nodes{role=~"voter|follower", health="lagging"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes with the role {{ $labels.role }} are connected but not current."}
      # The sum keeps the alert while a node alternates between the three.
      - alert: PeerlogNodesNotCatchingUp
        expr: min by (job, role) (sum without (health) (peerlog_fleet_nodes{role=~"voter|follower", health=~"catching_up|not_ready|lagging"})) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes with the role {{ $labels.role }} have been behind or not ready for half an hour."}
      - alert: PeerlogManyLeavesOffline
        expr: min by (job) (peerlog_fleet_nodes{role="leaf", health="offline"} / ignoring (health) sum without (health) (peerlog_fleet_nodes{role="leaf"})) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "More than half of the leaves are offline."}
