#!/usr/bin/env python3
"""If one backup is restored twice, the writes that were queued for the first restored cluster are rejected in the second.

--control restores the second cluster from a backup of the first.
"""

from __future__ import annotations

from typing import Any
import os
import shutil

from harness import IS_CONTROL, Cluster, make_truck, make_voters, run_case, wait_until


def restore_cluster(cluster: Cluster, backup_path: Any, old_directory: Any) -> None:
    cluster.stop_nodes(*cluster.nodes)
    os.rename("cluster", old_directory)
    cluster.require_cli("restore", "--from", backup_path, "--keep-backup-members", "--ignore-other-survivors", "--dir", "cluster",
                        environment={"PEERLOG_CONFIG": ""})
    for name in [*cluster.members, "admin"]:
        shutil.copy(f"{old_directory}/{name}/key.pem", f"cluster/{name}/key.pem")
    if os.path.exists(outbox_path := f"{old_directory}/truck-7/data/outbox"):
        os.makedirs("cluster/truck-7/data", mode=0o700, exist_ok=True)
        os.rename(outbox_path, "cluster/truck-7/data/outbox")
    cluster.list_leaves_in_clients()


def check_write() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), *make_truck()])
    uplink = cluster.attach_uplink("truck-7")
    cluster.start_nodes()
    cluster.require_cli("backup", "monday.backup")
    restore_cluster(cluster, "monday.backup", "original")
    cluster.start_nodes().list_outbox()
    uplink.disconnect()
    cluster.require_cli("put", "truck/7/state", "delivered", "--queue", "--node", "truck-7", client="truck-7-app")
    cluster.require_cli("backup", "tuesday.backup")
    restore_cluster(cluster, "tuesday.backup" if IS_CONTROL else "monday.backup", "first")
    uplink.connect()
    cluster.start_nodes()
    has_applied = wait_until(lambda: cluster.run_cli("get", "truck/7/state").returncode == 0, 15)
    errors = [write.get("error") for write in cluster.list_outbox()]
    return has_applied, f"expected the unsent write to apply in the restored cluster; applied: {has_applied}, and the outbox has {errors}"


run_case(check_write)
