#!/usr/bin/env python3
"""Kills one of four voters, with a standby in its site. The leader must demote it, and restore the list at its return.

With --control the cluster has five voters.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, format_roles, make_standby, make_voters, require_condition, run_case, wait_until


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    members = [*make_voters("AABCB" if IS_CONTROL else "AABC"), make_standby("feed-1", "C")]
    with Cluster(executable, directory, members, ["--replacement-delay", "2s"]) as cluster:
        cluster.start_nodes()
        configured_roles = cluster.get_roles()
        cluster.stop_node("voter-4")
        require_condition(lambda: cluster.get_roles().get("feed-1") == "voter", "the promotion of feed-1")
        is_demoted = wait_until(lambda: cluster.get_roles().get("voter-4") == "follower", 20)
        outage_roles = cluster.get_roles()
        cluster.start_node("voter-4")
        is_restored = wait_until(lambda: cluster.get_roles() == configured_roles, 25)
        return is_demoted and is_restored, (
            "expected the dead voter-4 to be demoted, and feed-1 to be a follower again after its return; "
            f"during the outage voter-4 was a {outage_roles.get('voter-4')}, "
            f"and the final roles are {format_roles(cluster.get_roles())}")


run_case(check_case)
