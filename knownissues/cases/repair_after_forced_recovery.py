"""A leaf retains an event that the voters have dropped, misses a forced recovery, and finds a damaged byte.

Control: the voters restart with their markers.
"""

from pathlib import Path

from damaged_leaf import LEAF, RETENTION_FLAGS, append_events, check_repair, compact_logs
from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(3), LEAF])
    cluster.start_nodes()
    append_events(cluster)
    for name in reversed(cluster.node_names):
        cluster.stop_node(name)
    if not is_control:
        for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
            marker_path.unlink()
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name, *RETENTION_FLAGS, *([] if is_control else ["--force-recovery"]))
    cluster.wait_for_readiness()
    compact_logs(cluster)
    return check_repair(cluster)
