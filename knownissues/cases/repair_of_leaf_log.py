"""A leaf retains an event that the voter has dropped, and its first start after an upgrade finds a damaged byte.

Control: it has started once since the upgrade.
"""

from damaged_leaf import LEAF, RETENTION_FLAGS, append_events, check_repair, compact_logs
from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), LEAF], RELEASED_PEERLOG)
    cluster.start_nodes()
    append_events(cluster)
    cluster.stop_node("leaf-1")
    cluster.stop_node("voter-1")
    cluster.executable = PEERLOG
    cluster.start_node("voter-1", *RETENTION_FLAGS)
    cluster.wait_for_readiness()
    compact_logs(cluster)
    if is_control:
        cluster.start_nodes(["leaf-1"])
        cluster.stop_node("leaf-1")
    return check_repair(cluster)
