#!/usr/bin/env python3
"""After a recovery from before a key rotation, the former key must stay refused (see journal/enrolment.md).

voter-3 is down during the rotation, and is the only survivor. With --control, it is stopped after the rotation.
"""

from __future__ import annotations

import shutil
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, describe_result, make_client, make_voters, run_case


def check_keys() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), make_client("truck")])
    cluster.start_nodes()
    shutil.copytree("cluster/truck", "cluster/former-truck")
    if not IS_CONTROL:
        cluster.stop_nodes("voter-3")
    cluster.require_cli("key", "rotate", client="truck")
    if IS_CONTROL:
        cluster.require_cli("wait")
        cluster.stop_nodes("voter-3")
    cluster.kill_nodes("voter-1", "voter-2")
    cluster.start_node("voter-3")
    cluster.run_recovery("--stopped", "voter-1,voter-2")
    former, current = (cluster.run_cli("put", "route/7", "Lyon", client=name) for name in ("former-truck", "truck"))
    return former.returncode != 0 and current.returncode == 0, (
        f"expected only the new key to write; the former gave {describe_result(former)[:120]}, "
        f"and the new one {describe_result(current)[:160]}")


run_case(check_keys)
