"""With the cluster version held at 1, an upgraded voter catches up from an empty disk and is rolled back.

Control: it keeps its disk.
"""

import shutil

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.put_key("a", "1")
    cluster.stop_node("voter-1")
    if not is_control:
        shutil.rmtree("cluster/voter-1/data")
    cluster.start_node("voter-1", "--hold-cluster-version", executable=PEERLOG)
    cluster.require_cli("wait", "--timeout", "30s")

    cluster.stop_node("voter-1")
    cluster.start_node("voter-1")
    is_ready = cluster.wait_for_exit_or_readiness("voter-1")
    return Outcome(is_ready, f"the voter's last log line: {cluster.get_last_log_line('voter-1')}")
