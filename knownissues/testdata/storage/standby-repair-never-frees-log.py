#!/usr/bin/env python3
"""A damaged node whose snapshot does not fit deletes its former state and then its oldest log, and repairs itself (storage.md).

The node is a standby voter, and its log holds live values in over half of its disk. All three voters are healthy and complete.
With --control the node is a fourth voter. With --follower it is a feed server that is no standby, which passes too.
"""
from __future__ import annotations

from typing import Any
import os
import shutil
import signal
import sys
import time

import harness

DISK_MIB = 128
KEY_COUNT = 700
VALUE_BYTES = 100_000
REPAIR_TIMEOUT_SECONDS = 60


def run_case() -> tuple[bool, str]:
    member = {"name": "node-4", "role": "voter", "addresses": ["127.0.0.1:7104"]}
    if not harness.IS_CONTROL:
        member |= {"role": "follower", "feed_server": True, "standby_voter": "--follower" not in sys.argv[1:]}
    cluster = harness.Cluster([*harness.make_voters(3), member])
    data_path = cluster.get_data_path("node-4")
    harness.create_disk("node-4.img", DISK_MIB)
    harness.mount_disk("node-4.img", data_path)
    cluster.start_nodes()
    cluster.require_cli("retention", "set", "80MB")
    for number in range(KEY_COUNT):
        cluster.write_value("voter-1", "put", f"route/{number:04}", os.urandom(VALUE_BYTES))
    cluster.require_cli("wait", *cluster.node_names)
    harness.print_step(f"node-4 is healthy, with {shutil.disk_usage(data_path).free >> 20} MiB free")

    cluster.stop_node("node-4", signal.SIGKILL)
    harness.flip_bit(f"{data_path}/replica/state/CHECKPOINT", 10)
    cluster.start_node("node-4")
    start_time = time.monotonic()

    def has_all_keys() -> Any:
        result = cluster.run_cli("get", "--prefix", "route/", "--count-only", "--node", "node-4", "--retry-timeout", "1s")
        return result.stdout.strip() == str(KEY_COUNT)

    if harness.wait_until(has_all_keys, REPAIR_TIMEOUT_SECONDS):
        return True, f"node-4 has repaired itself in {time.monotonic() - start_time:.0f} s"
    status = cluster.get_status("node-4")
    harness.print_step(cluster.require_cli("retention", "show"))
    former_bytes = sum(entry.stat().st_size for entry in os.scandir(f"{data_path}/replica/log"))
    return False, (f"expected node-4 to repair itself; after {REPAIR_TIMEOUT_SECONDS} s it keeps {former_bytes >> 20} MiB of former log, "
                   f"and has the state {status.get('state')}: {status.get('problem')}")


harness.run_isolated(run_case)
