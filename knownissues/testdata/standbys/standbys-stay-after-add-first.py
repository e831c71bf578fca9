#!/usr/bin/env python3
"""The admin adds two voters, and then removes the two demoted ones. Both standbys must return their seats.

With --control the admin adds and removes one voter at a time.
"""
from __future__ import annotations

import sys
import time

sys.dont_write_bytecode = True
from harness import *


def check_standbys() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(5), make_standby("feed-1"), make_standby("feed-2")])
    cluster.node_flags = ["--replacement-delay", "3s"]
    cluster.start_nodes()
    cluster.kill_nodes("voter-1", "voter-2")
    expected = ["feed-1", "feed-2", "voter-3", "voter-4", "voter-5"]
    require_condition(lambda: list_voting_names(cluster) == expected, "the two exchanges", 90)
    for added, removed in ("voter-6", "voter-1"), ("voter-7", "voter-2"):
        cluster.require_cli("member", "add", added, "--role", "voter", "--address", f"127.0.0.1:{allocate_port()}", "--dir", "cluster")
        cluster.start_node(added)
        cluster.require_cli("wait", added, "--timeout", "50s")
        if IS_CONTROL:
            cluster.require_cli("member", "remove", removed)
            time.sleep(3)
    if not IS_CONTROL:
        for removed in "voter-1", "voter-2":
            cluster.require_cli("member", "remove", removed)
            time.sleep(3)
    has_five = wait_until(lambda: len(list_voting_names(cluster)) == 5, 15)
    return has_five, f"expected the 5 configured voters, got {list_voting_names(cluster)}"


run_case(check_standbys)
