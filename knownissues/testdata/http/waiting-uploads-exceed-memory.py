#!/usr/bin/env python3
"""A feed server reads the upload of every leaf into memory before it waits for a turn, and no limit counts it.

The voter is paused while each leaf queues one write of 1.5 MB. With --control each write has 1 KB.
It starts 120 leaves, which take about 5 GB of memory together.
"""

from __future__ import annotations

import base64
import os
import signal
import time

from harness import IS_CONTROL, Cluster, make_voters, run_case

LEAF_COUNT = 120
MEMORY_BYTES = 100_000_000
VALUE_BYTES = 1_000 if IS_CONTROL else 1_500_000


def check_memory() -> tuple[bool, str]:
    leaf_names = [f"truck-{number}" for number in range(LEAF_COUNT)]
    leaves = [{"name": name, "role": "leaf", "read": [f"{name}/route/"], "write": [f"{name}/"]} for name in leaf_names]
    feed_server = {"name": "feed-1", "role": "follower", "feed_server": True, "addresses": ["127.0.0.1:7110"]}
    cluster = Cluster([*make_voters(1), feed_server, *leaves])
    cluster.start_node("voter-1")
    cluster.start_node("feed-1", "--memory-bytes", str(MEMORY_BYTES))
    cluster.wait_for_readiness()
    for name in leaf_names:
        cluster.start_node(name, environment={"GOMAXPROCS": "2"})
    cluster.wait_for_readiness()
    idle_bytes = cluster.get_peak_memory_bytes("feed-1")
    cluster.processes["voter-1"].send_signal(signal.SIGSTOP)
    value = base64.b64encode(os.urandom(VALUE_BYTES)).decode()
    for name in leaf_names:
        operation = {"op": "append", "key": f"{name}/photo", "value_base64": value}
        cluster.require_post(name, "/v1/enqueue", {"then": [operation]})
    time.sleep(5)
    peak_bytes = cluster.get_peak_memory_bytes("feed-1")
    return peak_bytes <= 1.5 * MEMORY_BYTES, (
        f"expected a peak RSS of at most 1.5 times memory_bytes ({MEMORY_BYTES // 10**6} MB) on the feed server; "
        f"{LEAF_COUNT} uploads of {VALUE_BYTES} bytes took it from {idle_bytes // 10**6} to {peak_bytes // 10**6} MB")


run_case(check_memory)
