#!/usr/bin/env python3
"""A second process with a truck's key must be refused or reported (`PeerlogDuplicateKey` in the runbook).

The cluster and Prometheus are those of the manual. The directory of a leaf is copied to another host, and both run.
With --control the copy is not started.
"""
from __future__ import annotations

from typing import Any
from harness import *


def read_on_copy(cluster: Any, remote_executable: Any) -> Any:
    arguments = ["get", "truck/7/route", "--node", "truck-7", "--local"]
    return cluster.run_cli(*arguments, client="truck-7-app", executable=remote_executable).stdout.strip()


def check_copy() -> tuple[bool, str]:
    truck = {"name": "truck-7", "role": "leaf", "site": "A", "read": ["truck/7/"]}
    application = {"name": "truck-7-app", "role": "client", "read": ["truck/7/"]}
    cluster = Cluster([*make_deployment_members(make_routable_node), truck, application])
    remote_executable = create_remote_host(cluster)
    cluster.start_nodes()
    prometheus = Prometheus(cluster)
    cluster.stop_nodes("truck-7")
    shutil.copytree("cluster/truck-7", "cluster/copy")
    cluster.start_nodes(["truck-7"])
    cluster.require_cli("wait", "truck-7", "--timeout", "30s")
    if not IS_CONTROL:
        cluster.start_node("copy", executable=remote_executable)
    time.sleep(10)
    cluster.require_cli("put", "truck/7/route", "written after the copy")
    is_alerted = wait_until(lambda: "PeerlogDuplicateKey" in prometheus.list_active_alerts(), 45)
    status = cluster.require_cli("status")
    is_in_status = any(word in status for word in ("duplicate", "same key", "two processes"))
    # Without the uplink, only the copy can answer the application on its host.
    run_shell("ip link set uplink down")
    is_fed = read_on_copy(cluster, remote_executable) == "written after the copy"
    print(status)
    return not is_fed or is_alerted or is_in_status, (
        f"expected a copy of a running leaf to be refused or reported; it has received a later write: {is_fed}, "
        f"status names it: {is_in_status}, alerts: {prometheus.list_active_alerts()}")


run_case(check_copy)
