#!/usr/bin/env python3
"""Kills one of three voters for good just as a new voter takes a vacant seat. The operator must be able to replace it.

With --control the voter is killed 3 s after the promotion.
"""

from __future__ import annotations

import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, format_roles, make_voters, require_condition, run_case, wait_until

ATTEMPT_COUNT = 1 if IS_CONTROL else 6


def replace_voter(cluster: Cluster) -> str:
    """Follows the runbook for voter-2. Returns "" after a success, and otherwise the obstacle."""
    if (result := cluster.add_voter("voter-5", "B")).returncode != 0:
        return f"member add exited with {result.returncode}: {result.stderr.strip()}"
    cluster.start_node("voter-5")
    is_promoted = wait_until(lambda: cluster.get_roles().get("voter-5") == "voter", 20)
    result = cluster.run_cli("member", "remove", "voter-2", "--force")
    if is_promoted and result.returncode == 0:
        return ""
    return (f"the roles are {format_roles(cluster.get_roles())}, and `member remove voter-2 --force` "
            f"exited with {result.returncode}: {' '.join(result.stderr.split())}")


def run_attempt(executable: str, directory: str) -> str:
    with Cluster(executable, directory, make_voters("ABC")) as cluster:
        cluster.start_nodes()
        cluster.require_cli("member", "move-leader", "voter-1")
        cluster.stop_node("voter-3")
        cluster.require_cli("member", "remove", "voter-3", "--force")
        if (result := cluster.add_voter("voter-4", "C")).returncode != 0:
            raise RuntimeError(f"member add exited with {result.returncode}: {result.stderr}")
        # An idle cluster logs nothing but the promotion, which adds 1 to the log index.
        log_index = cluster.get_status("voter-1")["log_index"]
        cluster.start_node("voter-4")
        if not wait_until(lambda: cluster.get_status("voter-1").get("log_index", 0) > log_index, 60, 0.001):
            raise RuntimeError("voter-4 was not promoted within 60 s")
        if IS_CONTROL:
            time.sleep(3)
        cluster.stop_node("voter-2")
        require_condition(lambda: cluster.run_cli("put", "route", "Lyon").returncode == 0, "a write without voter-2")
        return replace_voter(cluster)


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    expectation = "expected the two working voters of three to replace the dead one"
    for attempt in range(1, ATTEMPT_COUNT + 1):
        if obstacle := run_attempt(executable, directory):
            return False, f"{expectation}; in attempt {attempt} {obstacle}"
    return True, f"{expectation}; they did in {ATTEMPT_COUNT} attempt(s)"


run_case(check_case)
