#!/usr/bin/env python3
"""Lets two of six voters, placed 3/2/1, die and return. Each must take its seat back.

With --control the cluster has seven voters, placed 3/2/2.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, format_roles, make_standby, make_voters, require_condition, run_case, wait_until


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    members = [*make_voters("AAABBCC" if IS_CONTROL else "AAABBC"), make_standby("feed-1", "C")]
    with Cluster(executable, directory, members, ["--replacement-delay", "2s"]) as cluster:
        cluster.start_nodes()
        configured_roles = cluster.get_roles()
        for name in ["voter-1", "voter-4"]:
            cluster.stop_node(name)
            require_condition(lambda: cluster.get_roles().get(name) == "follower", f"the demotion of {name}")
            require_condition(lambda: cluster.get_roles().get("feed-1") == "voter", "the promotion of feed-1")
        cluster.start_node("voter-1")
        require_condition(lambda: cluster.get_roles().get("voter-1") == "voter", "the return of voter-1")
        cluster.start_node("voter-4")
        require_condition(lambda: cluster.get_status("voter-4").get("ready"), "the readiness of voter-4")
        is_restored = wait_until(lambda: cluster.get_roles() == configured_roles, 30)
        print(cluster.run_cli("status").stdout)
        return is_restored, ("expected voter-4 to take its seat back from feed-1 within 30 s; "
                             f"the roles are {format_roles(cluster.get_roles())}")


run_case(check_case)
