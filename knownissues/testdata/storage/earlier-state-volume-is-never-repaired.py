#!/usr/bin/env python3
"""A voter whose state volume is rolled back to an earlier snapshot must repair itself.

The log of voter-3 is current, and retention has removed some segments since the snapshot.
With --control, voter-3 gets its latest state volume back instead.
"""
from __future__ import annotations

from typing import Any
import base64
import json
import os
import time

import harness

RETENTION_BYTES = 16 << 20
VALUE_BYTES = 32 << 10
REPAIR_TIMEOUT_SECONDS = 45


def run_case() -> tuple[bool, str]:
    cluster = harness.Cluster(harness.make_voters(3), "--retention-bytes", str(RETENTION_BYTES))
    state_path = cluster.get_data_path("voter-3") + "/replica/state"
    harness.create_disk("state.img", 400)
    harness.mount_disk("state.img", state_path)
    cluster.start_nodes()
    expected = {}

    def put_keys(byte_count: Any) -> None:
        for _ in range(byte_count // VALUE_BYTES):
            key, value = f"route/{len(expected):05}", os.urandom(VALUE_BYTES)
            log_index, expected[key] = cluster.write_value("voter-1", "put", key, value), value
            time.sleep(0.005)
        harness.require_condition(lambda: cluster.get_status("voter-3").get("log_index", 0) >= log_index, "voter-3 to apply the puts")
        time.sleep(2)  # for cleaning

    put_keys(RETENTION_BYTES * 3 // 2)
    harness.run_shell(f"fsfreeze -f {state_path} && cp --sparse=always state.img snapshot.img; fsfreeze -u {state_path}")
    harness.print_step(f"took a snapshot of the state volume; the log starts at {cluster.get_status('voter-3')['oldest_log_index']}")
    put_keys(RETENTION_BYTES // 2)
    harness.print_step(f"the log now starts at {cluster.get_status('voter-3')['oldest_log_index']}")
    cluster.stop_node("voter-3")
    harness.run_shell(f"umount {state_path}")
    harness.mount_disk("state.img" if harness.IS_CONTROL else "snapshot.img", state_path)
    cluster.start_node("voter-3")

    results = []

    def has_all_keys() -> Any:
        result = cluster.run_cli("get", "--prefix", "route/", "--json", "--node", "voter-3", "--retry-timeout", "2s")
        results.append(result)
        items = json.loads(result.stdout)["keys"] if result.returncode == 0 else []
        return {item["key"]: base64.b64decode(item["value_base64"]) for item in items} == expected

    if harness.wait_until(has_all_keys, REPAIR_TIMEOUT_SECONDS):
        return True, f"voter-3 serves all {len(expected)} keys"
    ready_count = sum(" msg=ready " in line for line in cluster.read_node_log("voter-3")) - 1
    harness.print_step(f"last read: {harness.describe_result(results[-1])}")
    return False, (f"expected voter-3 to repair itself and serve {len(expected)} keys; after {REPAIR_TIMEOUT_SECONDS} s all {len(results)} reads "
                   f"have failed, it has become ready {ready_count} times, and its last error is {cluster.get_last_error('voter-3')}")


harness.run_isolated(run_case)
