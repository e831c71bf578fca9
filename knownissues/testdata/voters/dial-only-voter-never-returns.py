#!/usr/bin/env python3
"""Lets a voter that only dials out die and return, in a cluster with no relay. It must take its seat back.

With --control that voter has an address.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, format_roles, make_voters, require_condition, run_case, wait_until


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    members = make_voters("AAABBCC")
    if not IS_CONTROL:
        members[-1]["addresses"] = []
    with Cluster(executable, directory, members, ["--replacement-delay", "2s"]) as cluster:
        cluster.start_nodes()
        cluster.require_cli("member", "move-leader", "voter-1")
        cluster.stop_node("voter-7")
        require_condition(lambda: cluster.get_roles().get("voter-7") == "follower", "the demotion of voter-7")
        cluster.start_node("voter-7")
        has_returned = wait_until(lambda: cluster.get_roles().get("voter-7") == "voter", 40)
        print(cluster.run_cli("status").stdout)
        return has_returned, f"expected voter-7 to take its seat back within 40 s; the roles are {format_roles(cluster.get_roles())}"


run_case(check_case)
