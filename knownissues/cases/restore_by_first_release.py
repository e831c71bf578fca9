"""The first release restores a backup of a cluster at version 2, and runs the result. Control: this release runs it."""

import os
import shutil
import subprocess

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    put = ("put", "key", "value", "--request-id", "put-1")
    cluster.require_cli(*put)
    cluster.require_cli("backup", "--no-events", "file.backup")
    cluster.stop_node("voter-1")
    restore = [RELEASED_PEERLOG, "restore", "--from", "file.backup", "--dir", "restored"]
    subprocess.run(restore, check=True, capture_output=True)
    for name in ("voter-1", "admin"):
        shutil.copy(f"cluster/{name}/key.pem", f"restored/{name}")
    os.rename("cluster", "old")
    os.rename("restored", "cluster")
    cluster.executable = PEERLOG if is_control else RELEASED_PEERLOG
    cluster.start_nodes()
    result = cluster.run_cli(*put)
    return Outcome(result.returncode == 0, f"the retry gave {describe_result(result)}")
