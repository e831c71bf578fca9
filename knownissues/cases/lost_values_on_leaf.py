"""A leaf with a write that the first release's forced recovery lost returns to voters of that release.

Control: the leaf is stopped before that write.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    leaf = {"name": "leaf-1", "role": "leaf", "read": ["job/"], "addresses": ["127.0.0.1:7110"]}
    cluster = Cluster([*make_voters(1), leaf], RELEASED_PEERLOG)
    flags = ["--retention-bytes", "4194304"]
    cluster.start_nodes()
    cluster.put_key("job/41/owner", "truck-1")
    cluster.stop_node("voter-1")
    shutil.copytree("cluster/voter-1/data", "old-copy")
    cluster.start_nodes(["voter-1"])
    if is_control:
        cluster.stop_node("leaf-1")
    log_index = cluster.put_key("job/42/owner", "truck-7")
    if not is_control:
        cluster.require_cli("get", "job/42/owner", "--node", "leaf-1", "--min-index", str(log_index))
        cluster.stop_node("leaf-1")

    cluster.stop_node("voter-1", signal.SIGKILL)
    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    shutil.rmtree("cluster/voter-1/data")
    os.rename("old-copy", "cluster/voter-1/data")
    cluster.start_node("voter-1", *flags, "--force-recovery")
    cluster.wait_for_readiness()
    cluster.put_key("job/42/owner", "truck-8")
    for number in range(60):
        cluster.put_key(f"map/{number % 2}", os.urandom(250_000).hex())
    time.sleep(3)  # Retention compacts the log.

    cluster.start_node("leaf-1", executable=PEERLOG)
    if not cluster.wait_for_exit_or_readiness("leaf-1"):
        return Outcome(True, f"leaf-1 exited: {cluster.get_last_log_line('leaf-1')}")
    owner = cluster.require_cli("get", "job/42/owner", "--node", "leaf-1")
    return Outcome(owner == "truck-8", f"a linearizable read on leaf-1 returned {owner}")
