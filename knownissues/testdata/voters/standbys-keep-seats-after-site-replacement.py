#!/usr/bin/env python3
"""Replaces a lost site of two voters, as the runbook says, during a hold. The standbys must then give up their seats.

With --control there is no hold, and each new voter starts after a standby has left for the one before.
With --no-hold there is no hold either, and the new voters start together. That depends on timing.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, format_roles, make_standby, make_voters, require_condition, run_case, wait_until

USES_HOLD = not IS_CONTROL and "--no-hold" not in sys.argv[1:]
STANDBY_NAMES = ["feed-1", "feed-2"]


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    members = [*make_voters("AABBC"), make_standby("feed-1", "B"), make_standby("feed-2", "C")]
    with Cluster(executable, directory, members, ["--replacement-delay", "2s"]) as cluster:
        def has_promoted_count(expected_count: int) -> bool:
            roles = cluster.get_roles()
            return roles and sum(roles[name] != "follower" for name in STANDBY_NAMES) == expected_count

        cluster.start_nodes()
        for name in ["voter-1", "voter-2"]:
            cluster.stop_node(name)
        for name in ["voter-1", "voter-2"]:
            require_condition(lambda: cluster.get_roles().get(name) == "follower", f"the replacement of {name}")
        if USES_HOLD:
            cluster.require_cli("member", "hold", "2h")
        for name in ["voter-1", "voter-2"]:
            cluster.require_cli("member", "remove", name)
        for name in ["voter-6", "voter-7"]:
            if (result := cluster.add_voter(name, "D")).returncode != 0:
                raise RuntimeError(f"member add exited with {result.returncode}: {result.stderr}")
        cluster.start_node("voter-6")
        if IS_CONTROL:
            require_condition(lambda: has_promoted_count(1), "the demotion of one standby")
        cluster.start_node("voter-7")
        cluster.require_cli("wait", "--timeout", "60s")
        if USES_HOLD:
            cluster.require_cli("member", "hold", "0")
        has_restored_size = wait_until(lambda: has_promoted_count(0), 25)
        return has_restored_size, ("expected five voters, and both standbys to be followers again; "
                                   f"the roles are {format_roles(cluster.get_roles())}")


run_case(check_case)
