# Run with: promtool test rules monitoring/alerts_test.yml
# Every series is healthy for 40 minutes and then unhealthy.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="peerlog"}', values: 1+0x40 0+0x40}
      - {series: 'peerlog_raft_has_leader{job="leaderless"}', values: 1+0x40 0+0x40}
      - {series: 'peerlog_raft_has_leader{job="peerlog"}', values: 1+0x81}
      - {series: 'peerlog_raft_failure_tolerance{instance="leader"}', values: 1+0x40 0+0x40}
      - {series: 'peerlog_raft_failure_tolerance{instance="other"}', values: NaN+0x81}
      - {series: 'peerlog_raft_is_leader{job="leader-not-scraped"}', values: 1+0x40 0+0x40}
      - {series: 'peerlog_raft_has_leader{job="leader-not-scraped"}', values: 1+0x81}
      - {series: peerlog_raft_is_leader, values: 1+0x81}
      - {series: peerlog_raft_unreachable_voters, values: 0+0x40 1+0x40}
      - {series: peerlog_raft_leader_changes_total, values: 1+0x40 2+1x40}
      - {series: 'peerlog_batch_commit_seconds_bucket{le="0.1"}', values: 0+10x40 400+0x40}
      - {series: 'peerlog_batch_commit_seconds_bucket{le="1"}', values: 0+10x81}
      - {series: 'peerlog_batch_commit_seconds_bucket{le="+Inf"}', values: 0+10x81}
      - {series: peerlog_writes_overloaded_total, values: 0+0x40 5+5x40}
      - {series: peerlog_ready, values: 1+0x40 0+0x40}
      - {series: peerlog_storage_failures_total, values: 0+0x40 1+1x40}
      - {series: peerlog_disk_size_bytes, values: 1e10+0x81}
      - {series: peerlog_disk_free_bytes, values: 5e8+0x40 1e8+0x40}
      - {series: 'peerlog_log_sync_seconds_bucket{le="0.01"}', values: 0+10x40 400+0x40}
      - {series: 'peerlog_log_sync_seconds_bucket{le="1"}', values: 0+10x81}
      - {series: 'peerlog_log_sync_seconds_bucket{le="+Inf"}', values: 0+10x81}
      - {series: 'peerlog_limit_used_ratio{limit="watches"}', values: 0.8+0x40 0.95+0x40}
      - {series: 'peerlog_limit_refusals_total{limit="watches"}', values: 3+0x40 4+1x40}
      - {series: peerlog_duplicate_keys, values: 0+0x40 1+0x40}
      - {series: peerlog_feed_too_slow, values: 0+0x40 1+0x40}
      - {series: 'peerlog_info{instance="short", role="voter"}', values: 1+0x81}
      - {series: 'peerlog_log_oldest_timestamp_seconds{instance="short"}', values: -7200+60x40 2400+60x40}
      - {series: 'peerlog_log_oldest_index{instance="short"}', values: 500+10x81}
      - {series: 'peerlog_backfill_gaps{instance="short"}', values: 0+0x81}
      - {series: 'peerlog_info{instance="young", role="voter"}', values: 1+0x81}
      - {series: 'peerlog_log_oldest_timestamp_seconds{instance="young"}', values: 0+0x81}
      - {series: 'peerlog_log_oldest_index{instance="young"}', values: 2+0x81}
      - {series: 'peerlog_backfill_gaps{instance="young"}', values: 0+0x81}
      - {series: 'peerlog_retention_bytes{instance="short"}', values: 1000+0x81}
      - {series: 'peerlog_retention_room_bytes{instance="short"}', values: 500+0x40 -100+0x40}
      - {series: peerlog_backfill_gaps, values: 1+0x81}
      - {series: peerlog_backfill_received_bytes_total, values: 0+1000x40 40000+0x40}
      - {series: 'peerlog_fleet_nodes{role="relay", health="offline"}', values: 0+0x40 1+0x40}
      - {series: 'peerlog_fleet_nodes{role="follower", health="lagging"}', values: 0+0x40 1+0x40}
      - {series: 'peerlog_fleet_nodes{role="leaf", health="offline"}', values: 20+0x40 120+0x40}
      - {series: 'peerlog_fleet_nodes{role="leaf", health="ok"}', values: 180+0x40 80+0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 80m
        exp_samples: [{value: 23}]
  - name: a depot never catches up
    interval: 1m
    input_series:
      - {series: 'peerlog_fleet_nodes{role="follower", health="catching_up"}', values: 0+0x9 1+0x9 0+0x9 1+0x19}
      - {series: 'peerlog_fleet_nodes{role="follower", health="not_ready"}', values: 0+0x19 1+0x9 0+0x19}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PeerlogNodesNotCatchingUp"}', eval_time: 4m, exp_samples: []}
      - expr: count(ALERTS{alertname="PeerlogNodesNotCatchingUp", alertstate="firing"})
        eval_time: 45m
        exp_samples: [{value: 1}]
  - name: an upgraded cluster has no retention floor
    interval: 5m
    input_series:
      - {series: peerlog_retention_bytes, values: 0+0x300}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PeerlogNoRetentionFloor", alertstate="firing"}', eval_time: 23h, exp_samples: []}
      - expr: count(ALERTS{alertname="PeerlogNoRetentionFloor", alertstate="firing"})
        eval_time: 25h
        exp_samples: [{value: 1}]
  - name: a voter is demoted, and a standby stays incomplete
    interval: 5m
    input_series:
      - {series: 'peerlog_replacement_demoted_voters{instance="leader"}', values: 0+0x12 1+0x30}
      - {series: 'peerlog_replacement_demoted_voters{instance="other"}', values: 0+0x43}
      - {series: peerlog_replacement_unready_standbys, values: 0+0x12 1+0x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Peerlog(VoterDemoted|StandbyNotReady)"}', eval_time: 1h, exp_samples: []}
      - expr: count(ALERTS{alertname=~"Peerlog(VoterDemoted|StandbyNotReady)", alertstate="firing"})
        eval_time: 65m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertname=~"Peerlog(VoterDemoted|StandbyNotReady)", alertstate="firing"})
        eval_time: 200m
        exp_samples: [{value: 2}]
  - name: replicas differ without a majority
    interval: 5m
    input_series:
      - {series: peerlog_comparison_disputes_total, values: 0+0x12 1+0x80}
      - {series: peerlog_comparison_age_seconds, values: 0+300x92}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"PeerlogReplica.*"}', eval_time: 1h, exp_samples: []}
      - expr: count(ALERTS{alertname="PeerlogReplicasDiffer", alertstate="firing"})
        eval_time: 2h
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertname="PeerlogReplicaNotCompared", alertstate="firing"})
        eval_time: 7h
        exp_samples: [{value: 1}]
  - name: a consumer group falls behind
    interval: 1m
    input_series:
      - {series: 'peerlog_consumer_group_retention_used_ratio{group="billing"}', values: 0+0.01x70}
      - {series: 'peerlog_consumer_group_retention_used_ratio{group="audit"}', values: 0.01+0x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PeerlogConsumerGroupLagging"}', eval_time: 25m, exp_samples: []}
      - expr: count by (group) (ALERTS{alertname="PeerlogConsumerGroupLagging", alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{group="billing"}', value: 1}]
  - name: an archive falls behind
    interval: 1m
    input_series:
      - {series: 'peerlog_archive_retention_used_ratio{archive="records"}', values: 0+0.01x70}
      - {series: 'peerlog_archive_retention_used_ratio{archive="invoices"}', values: 0.01+0x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PeerlogArchiveLagging"}', eval_time: 25m, exp_samples: []}
      - expr: count by (archive) (ALERTS{alertname="PeerlogArchiveLagging", alertstate="firing", severity="critical"})
        eval_time: 40m
        exp_samples: [{labels: '{archive="records"}', value: 1}]
  - name: every voter is down
    interval: 15s
    input_series:
      - {series: 'up{job="peerlog"}', values: 1+0x40 0+0x40}
      - {series: 'peerlog_raft_has_leader{job="peerlog"}', values: 1+0x40 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count(ALERTS{alertname="PeerlogNoLeader", alertstate="firing", severity="critical"})
        eval_time: 12m
        exp_samples: [{value: 1}]
