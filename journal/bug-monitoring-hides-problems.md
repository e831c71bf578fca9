# The status and the alerts missed full disks, a leading standby and a stuck depot
Area: operation

**Found by** an independent model tester, who ran Prometheus with the manual's own example.

| How it showed | Cause | Fix |
|---|---|---|
| While a promoted standby led, no critical alert fired. | Only the leader exports those metrics, and the example scraped no feed server. | The example scrapes them, and `PeerlogLeaderNotScraped` fires if no target is the leader. |
| A depot that never caught up raised no alert. | The rules matched only `offline` and `lagging`. | `PeerlogNodesNotCatchingUp` matches the sum of `lagging`, `catching_up` and `not_ready` for half an hour. |
| `status --problems` printed no row while every put was refused. | A warning set only the note, and problems were selected by health. | A ready node's note starts with `warning:` if it has a warning, a blocked rise or a stalled backfill. Such a node is a problem, and the summary counts them. |
| `PeerlogDiskAlmostFull` ignored a volume. | The metrics measured only `data_dir`. | They describe the fullest of it, `replica`, `log` and `state`. |

The mark is part of the note, and not a new field or class of health, because the reports pass through nodes of earlier versions, and scripts depend on the classes.

**Cost.** The notes of such nodes have a new first word. The test of the alerts had expected silence for a leader that is no target, and now expects the alert.

**Tests.** `monitoring/alerts_test.yml`, `TestWarningOfAReadyNodeIsAProblem` and `TestDiskMetricsDescribeTheFullestVolume`.
