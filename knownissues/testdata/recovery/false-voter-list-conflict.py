#!/usr/bin/env python3
"""A node that has missed more than 128 voter changes must return by itself.

A standby replaces voter-3 once, and voter-3 returns. A leaf, a follower and a client then miss 33 more exchanges, and
return while the standby has the seat. With --control, they miss only 4 exchanges. This takes about 200 s.
"""

from __future__ import annotations

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import (IS_CONTROL, Cluster, describe_result, make_client, make_node, make_voters, require_condition, run_case,
                     wait_until)


def check_return() -> tuple[bool, str]:
    standby = make_node("feed-1", "follower", feed_server=True, standby_voter=True)
    cluster = Cluster([*make_voters(3), standby, make_node("truck-7", "leaf", read=["truck/7/"]),
                       make_node("depot-1", "follower"), make_client("laptop")])
    cluster.node_flags = ["--replacement-delay", "1s"]
    cluster.start_nodes()
    cluster.require_cli("member", "move-leader", "voter-1")

    def wait_for_roles(voter_role: str, standby_role: str) -> None:
        def has_roles() -> bool:
            roles = cluster.get_roles()
            return (roles.get("voter-3"), roles.get("feed-1")) == (voter_role, standby_role)
        require_condition(has_roles, f"the roles {voter_role} and {standby_role}")

    def replace_voter() -> None:
        cluster.stop_nodes("voter-3")
        wait_for_roles("demoted-voter", "promoted-standby")

    def return_voter() -> None:
        cluster.start_node("voter-3")
        wait_for_roles("voter", "standby")

    replace_voter()
    return_voter()
    cluster.require_cli("put", "truck/7/route", "Lyon", client="laptop")
    cluster.require_cli("wait", "truck-7", "depot-1")
    time.sleep(2)
    cluster.stop_nodes("truck-7", "depot-1")
    start_time = time.monotonic()
    for _ in range(3 if IS_CONTROL else 32):
        replace_voter()
        return_voter()
    replace_voter()
    print(f"the exchanges took {time.monotonic() - start_time:.0f} s", flush=True)

    cluster.require_cli("put", "truck/7/route", "Nice")
    problems = []
    for name in "truck-7", "depot-1":
        cluster.start_node(name)
    if not wait_until(lambda: cluster.run_cli("get", "truck/7/route", client="laptop").returncode == 0, 15):
        problems.append(f"the client gets {describe_result(cluster.run_cli('get', 'truck/7/route', client='laptop'))}")
    for name in "truck-7", "depot-1":
        if cluster.run_cli("wait", name, "--timeout", "15s").returncode != 0:
            problems.append(f"{name} is not current: {cluster.read_log_tail(name)}")
        conflicts = [line for line in Path(f"cluster-{name}.log").read_text().splitlines() if "conflict" in line]
        if conflicts:
            problems.append(f"{name} logs {conflicts[0][-330:]}")
    return not problems, f"expected every process to return with no conflict; {'; '.join(problems) or 'they did'}"


run_case(check_return)
