#!/usr/bin/env python3
"""`key rotate` and `join` work while a promoted standby is the leader.

A voter dies, and the leader gives its seat to the standby. --control moves the leadership to an original voter instead.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, describe_result, make_node, make_voters, require_condition, run_case


def check_enrolment() -> tuple[bool, str]:
    standby = make_node("feed-1", "follower", feed_server=True, standby_voter=True)
    cluster = Cluster([*make_voters(3), standby, {"name": "dispatch", "role": "client", "read": [""], "write": [""]}])
    cluster.node_flags = ["--replacement-delay", "3s"]
    cluster.start_nodes()
    token = cluster.require_json("member", "token", "--role", "leaf", "--read", "truck/{name}/")["token"]
    cluster.kill_nodes("voter-1")
    require_condition(lambda: "demoted-voter" in cluster.run_cli("member", "list").stdout, "the replacement of voter-1")
    leader_name = "voter-2" if IS_CONTROL else "feed-1"
    require_condition(lambda: cluster.run_cli("member", "move-leader", leader_name).returncode == 0, "the move of the leader")
    cluster.require_cli("put", "route/7", "Lyon", client="dispatch")

    rotation = cluster.run_cli("key", "rotate", "--config", "cluster/dispatch/client.toml", "--retry-timeout", "10s")
    join = cluster.run_cli("join", token, "--name", "truck-7", "--dir", "cluster", "--retry-timeout", "10s")
    return rotation.returncode == join.returncode == 0, (
        f"expected both commands to succeed under the leader {cluster.get_leader_name()}; key rotate gave exit code "
        f"{rotation.returncode}, and join gave {describe_result(join)}")


run_case(check_enrolment)
