#!/usr/bin/env python3
"""A follower's local reads must never go backwards (stated as a limit in docs/guarantees.md).

The follower moves to a second machine with a copy of its disk, serves a newer value, and returns to the first machine,
which has not rebooted. With --trust-disk, it instead reboots on an old disk with trust_disk_offline. The voters are
unreachable at its last start. With --control, the first machine has rebooted, and trust_disk_offline is not set.
"""

from __future__ import annotations

import base64
import os
import shutil
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, make_node, make_voters, require_condition, run_case

TRUSTS_DISK = "--trust-disk" in sys.argv


def check_reads() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), make_node("depot-1", "follower")])
    cluster.start_nodes(["voter-1", "voter-2", "voter-3"])

    def read_value(expected: str | None = None) -> str:
        if expected:
            cluster.require_cli("put", "route/7", expected)
            cluster.require_cli("wait", "depot-1")
        _, body = cluster.call_http("depot-1", "/v3/kv/range", {"key": base64.b64encode(b"route/7").decode(), "serializable": True})
        if "kvs" not in body:
            return f"the error {body}"
        return f"{base64.b64decode(body['kvs'][0]['value']).decode()} at log index {body['header']['revision']}"

    cluster.start_node("depot-1", "--marker-file", "first.marker")
    read_value("Lyon")
    cluster.stop_nodes("depot-1")
    shutil.copytree(cluster.get_data_path("depot-1"), "second", ignore=shutil.ignore_patterns("RESERVE"))
    cluster.start_node("depot-1", "--marker-file", "second.marker", "--data-dir", "second")
    newer = read_value("Nice")
    cluster.stop_nodes("depot-1", "voter-1", "voter-2", "voter-3")
    if IS_CONTROL or TRUSTS_DISK:
        os.remove("first.marker")
    cluster.start_node("depot-1", "--marker-file", "first.marker", *["--trust-disk-offline"] * TRUSTS_DISK)
    require_condition(lambda: cluster.get_status("depot-1").get("last_entry"), "the start of depot-1")
    older = read_value()
    return "Lyon" not in older, f"expected Nice or a refusal after {newer}; the read gave {older}"


run_case(check_reads)
