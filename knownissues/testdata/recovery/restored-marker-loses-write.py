#!/usr/bin/env python3
"""One old disk of three must lose no acknowledged write (stated as a limit in docs/recovery.md).

voter-2 is rolled back together with its marker, as by a snapshot of a running machine. The write's other holder is down.
With --control, only the data directory is rolled back.
"""

from __future__ import annotations

import shutil
import signal
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, describe_result, make_voters, run_case, wait_until


def check_write() -> tuple[bool, str]:
    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        cluster.start_node(name, "--marker-file", f"{name}.marker")
    cluster.wait_for_readiness(cluster.node_names)
    cluster.require_cli("member", "move-leader", "voter-1")
    cluster.require_cli("put", "route/7", "Lyon")
    cluster.require_cli("wait")
    cluster.processes["voter-2"].send_signal(signal.SIGSTOP)
    shutil.copytree(cluster.get_data_path("voter-2"), "image", ignore=shutil.ignore_patterns("RESERVE"))
    shutil.copy2("voter-2.marker", "image.marker")
    cluster.processes["voter-2"].send_signal(signal.SIGCONT)
    cluster.kill_nodes("voter-3")
    cluster.require_cli("put", "route/7", "Nice")
    cluster.kill_nodes("voter-1", "voter-2")
    shutil.rmtree(cluster.get_data_path("voter-2"))
    shutil.move("image", cluster.get_data_path("voter-2"))
    if not IS_CONTROL:
        shutil.copy2("image.marker", "voter-2.marker")
    for name in "voter-2", "voter-3":
        cluster.start_node(name, "--marker-file", f"{name}.marker")
    early = cluster.run_cli("get", "route/7")
    cluster.start_node("voter-1", "--marker-file", "voter-1.marker")
    wait_until(lambda: cluster.run_cli("get", "route/7").returncode == 0, 20)
    late = cluster.run_cli("get", "route/7")
    is_correct = early.stdout.strip() != "Lyon" and late.stdout.strip() == "Nice"
    return is_correct, (f"expected Nice or a refusal; without voter-1 the read gave {describe_result(early)[:90]}, "
                        f"and with it {describe_result(late)}")


run_case(check_write)
