#!/usr/bin/env python3
"""`peerlog wait` names a healthy metered leaf after a write to another truck's key. With --idle, the leaf has the
default settings and has had no change for 25 s.

With --control, the leaf is active.
"""
from __future__ import annotations

from typing import Any
from harness import *

IS_IDLE = "--idle" in sys.argv


def check(cluster: Any) -> tuple[bool, str]:
    leaf, application = make_truck("truck-7", ["truck/7/"])
    cluster.create([leaf | {"addresses": [cluster.get_address("truck-7")]}, application])
    if not IS_CONTROL and not IS_IDLE:
        cluster.flags["truck-7"] = ("--metered",)
    cluster.start_nodes()
    cluster.require_cli("put", "truck/7/route", "Lyon")
    time.sleep(25 if IS_IDLE and not IS_CONTROL else 3)
    cluster.require_cli("put", "truck/8/route", "Milan")
    start_time = time.monotonic()
    result = cluster.run_cli("wait", "truck-7", "--timeout", "25s")
    duration = time.monotonic() - start_time
    log_step(f"feed status: {cluster.get_feed_status('truck-7')}")
    log_step("linearizable read on the leaf: " + cluster.require_cli("get", "truck/7/route", "--node", "truck-7"))
    message = (result.stderr.strip() or result.stdout.strip()).splitlines()[-1]
    return result.returncode == 0, f"expected wait to exit with 0; it exited with {result.returncode} after {duration:.0f} s: {message}"


run_case(check)
