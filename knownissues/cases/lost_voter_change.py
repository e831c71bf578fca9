"""A leaf adopts a voter change that a forced recovery loses, and returns after every voter was replaced.

Control: the leaf is stopped before that change.
"""

import shutil
from pathlib import Path

from harness import Cluster, Outcome, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    relay = {"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7110"]}
    cluster = Cluster([*make_voters(3), relay, {"name": "leaf-1", "role": "leaf", "read": ["job/"]}])
    cluster.start_nodes()
    cluster.put_key("job/1", "initial")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in ["relay-1", "voter-2", "voter-3"] + (["leaf-1"] if is_control else []):
        cluster.stop_node(name)
    shutil.copytree("cluster/voter-2", "saved")
    cluster.start_nodes(["voter-2"])
    cluster.require_cli("member", "remove", "voter-3", "--force")
    if not is_control:
        require_condition(lambda: cluster.get_status("leaf-1").get("members_version") == 2, "the removal on leaf-1")
    for name in list(cluster.processes):
        cluster.stop_node(name)

    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    shutil.rmtree("cluster/voter-2")
    shutil.copytree("saved", "cluster/voter-2")
    cluster.start_node("voter-2", "--force-recovery")
    cluster.start_nodes(["voter-3"])
    cluster.put_key("job/1", "recovered")
    cluster.start_nodes(["relay-1"])
    cluster.require_cli("member", "remove", "voter-1")
    cluster.require_cli("member", "add", "voter-4", "--role", "voter", "--address", "127.0.0.1:7104", "--dir", "cluster")
    cluster.start_nodes(["voter-4"])
    cluster.require_cli("wait", "voter-4", "--timeout", "30s")
    for name in ("voter-2", "voter-3"):
        cluster.require_cli("member", "remove", name)
        cluster.stop_node(name)
    log_index = cluster.put_key("job/1", "replaced")
    cluster.start_node("leaf-1")
    return cluster.check_catch_up("leaf-1", log_index, 10)
