#!/usr/bin/env python3
"""One of three voters is dead. The standby dies just after its promotion. In the control it dies after the exchange."""
from __future__ import annotations

from harness import *


def run_case() -> tuple[bool, str]:
    standby = {"name": "feed-1", "role": "follower", "feed_server": True, "standby_voter": True, "addresses": ["127.0.0.1:7109"]}
    cluster = Cluster(make_voters(3) + [standby])
    cluster.start_nodes(cluster.node_names, "--replacement-delay", "2s")
    cluster.require_cli("put", "key", "1")
    leader = cluster.get_leader_name()
    dead = next(name for name in cluster.node_names if name != leader)
    cluster.stop_node(dead, signal.SIGKILL)
    if not wait_until(lambda: f"change={'demote' if IS_CONTROL else 'promote'}" in "".join(cluster.read_log(leader)), 60):
        raise RuntimeError("timeout after 60 s waiting for the exchange")
    time.sleep(2 if IS_CONTROL else 0.03)
    cluster.stop_node("feed-1", signal.SIGKILL)
    duration = wait_until(lambda: cluster.run_cli("put", "key", "2").returncode == 0, 30)
    for line in cluster.read_log(leader):
        if "automatically" in line:
            print_step(line)
    if not duration:
        print_step(cluster.run_cli("recover", "--dry-run", "--stopped", f"{dead},feed-1", timeout_seconds=30).stdout)
    return bool(duration), f"expected writes with 2 of the 3 configured voters; the first put succeeded after {duration} s of 30"


run_isolated(run_case)
