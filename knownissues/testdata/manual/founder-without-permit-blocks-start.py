#!/usr/bin/env python3
"""If a founder has lost its permit before the first start, the cluster must start, or `wait` and `status` must say why not.

That follows from a deploy to the wrong host, or a disk that is replaced before the last founder is up.
With --control the founder keeps its permit.
"""
from __future__ import annotations

from harness import *


def check_first_start() -> tuple[bool, str]:
    cluster = Cluster(make_voters(7))
    if not IS_CONTROL:
        os.unlink("cluster/voter-7/permit.toml")  # deploy.sh has moved it to the other disk
    for name in cluster.node_names:
        cluster.start_node(name)
    wait = cluster.run_cli("wait", "--timeout", "30s")
    status = cluster.run_cli("status")
    print(status.stdout + cluster.read_log_tail("voter-7"))
    names_cause = bool(re.search(r"permit|peerlog init", wait.stderr + status.stdout))
    last_line = (wait.stderr.strip() or wait.stdout.strip()).splitlines()[-1]
    return wait.returncode == 0 or names_cause, (
        f"expected a start, or the cause, with all 7 voters running; `wait` gave exit code {wait.returncode}: {last_line}")


run_case(check_first_start)
