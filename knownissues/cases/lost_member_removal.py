"""A forced recovery loses the removal of voter-3, and a voter that has applied it returns. Control: it loses a put."""

import shutil
from pathlib import Path

from harness import Cluster, Outcome, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    cluster.put_key("key", "initial")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in cluster.node_names:
        cluster.stop_node(name)
    shutil.copytree("cluster", "saved")
    cluster.start_nodes(["voter-1", "voter-2"])
    if not is_control:
        cluster.require_cli("member", "remove", "voter-3", "--force")
    cluster.put_key("key", "lost")
    cluster.require_cli("wait", "voter-1", "voter-2", "--timeout", "30s")
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name)
    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    for name in ("voter-2", "admin"):
        shutil.rmtree(f"cluster/{name}")
        shutil.copytree(f"saved/{name}", f"cluster/{name}")
    cluster.start_node("voter-3")
    cluster.start_node("voter-2", "--force-recovery")
    cluster.wait_for_readiness()
    cluster.put_key("key", "current")
    cluster.start_node("voter-1")
    has_exited = wait_until(lambda: cluster.processes["voter-3"].poll() is not None, 20)
    return Outcome(not has_exited, f"the last log line of voter-3: {cluster.get_last_log_line('voter-3')}")
