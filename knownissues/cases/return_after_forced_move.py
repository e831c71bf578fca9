"""A voter moves with a forced recovery, and returns to its first disk and marker. Control: that machine has rebooted."""

import shutil
import signal
from pathlib import Path

from harness import Cluster, Outcome, describe_result, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    cluster.put_key("route", "initial")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name, signal.SIGKILL)
    shutil.copytree("cluster/voter-2/data", "second-machine/data")
    cluster.start_node("voter-2", "--data-dir", "second-machine/data", "--marker-file", "second-machine/marker", "--force-recovery")
    cluster.wait_for_readiness()
    cluster.put_key("route", "acknowledged")
    for name in ("voter-2", "voter-3"):
        cluster.stop_node(name, signal.SIGKILL)
    if is_control:
        for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
            marker_path.unlink()
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run_cli("get", "route").returncode == 0, 6)
    result = cluster.run_cli("get", "route")
    return Outcome(result.stdout.strip() != "initial", f"a linearizable read gave {describe_result(result)}")
