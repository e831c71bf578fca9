"""voter-1 gets an empty disk, voter-3 dies, the retention is raised, and voter-4 replaces voter-3.

Control: voter-1 keeps its disk.
"""

import os
import shutil
import signal
import time

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters

OLD_RETENTION_FLAGS = ("--retention-bytes", str(16 << 20))
NEW_RETENTION_FLAGS = ("--retention-bytes", str(128 << 20))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        cluster.start_node(name, *OLD_RETENTION_FLAGS)
    cluster.wait_for_readiness()
    for _ in range(160):
        cluster.call_etcd("voter-2", "kv/put", key=encode_base64("filler"), value=encode_base64(os.urandom(125_000).hex()))
    time.sleep(5)
    if not is_control:
        cluster.stop_node("voter-1")
        shutil.rmtree("cluster/voter-1/data")
        cluster.start_node("voter-1", *OLD_RETENTION_FLAGS)
    cluster.require_cli("wait", "--timeout", "30s")
    time.sleep(3)
    cluster.stop_node("voter-3", signal.SIGKILL)
    time.sleep(1)
    cluster.wait_for_readiness()
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name)
        cluster.start_node(name, *NEW_RETENTION_FLAGS)
        cluster.wait_for_readiness()
        time.sleep(6)
    cluster.require_cli("member", "add", "voter-4", "--role", "voter", "--address", "127.0.0.1:7104", "--dir", "cluster")
    cluster.start_node("voter-4", *NEW_RETENTION_FLAGS)
    cluster.wait_for_readiness()
    cluster.run_cli("wait", "voter-4", "--timeout", "12s")  # times out unless is_control
    backup = cluster.run_cli("backup", "file.backup")
    removal = cluster.run_cli("member", "remove", "voter-3")
    return Outcome(backup.returncode == 0 and removal.returncode == 0,
                   f"backup gave exit code {backup.returncode}, and member remove gave {describe_result(removal)}")
