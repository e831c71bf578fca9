#!/usr/bin/env python3
"""The limit disk_bytes must reach a used ratio of 0.9 before the leader refuses puts for space.

Three voters have default settings and disks of 500 MiB. A client adds keys, and overwrites three values for each new key.
With --control it only adds keys.
"""
from __future__ import annotations

from harness import *

RATIO_SERIES = 'peerlog_limit_used_ratio{limit="disk_bytes"}'


def check_ratio() -> tuple[bool, str]:
    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        mount_disk(cluster.get_data_path(name), 500 << 20)
    cluster.start_nodes()
    ratios = []

    def sample_ratio() -> None:
        ratios.append(max(get_metric(cluster, name, RATIO_SERIES) or 0 for name in cluster.node_names))

    fill_disks(cluster, overwrite_count=0 if IS_CONTROL else 3, before_write=sample_ratio)
    highest_partial_ratio = max(ratio for ratio in ratios if ratio < 1)
    return highest_partial_ratio >= 0.9, ("expected the used ratio of disk_bytes to pass 0.9 before the disks are full; "
                                          f"it went from {highest_partial_ratio:.2f} to {ratios[-1]:.2f}, with no value between")


run_case(check_ratio)
