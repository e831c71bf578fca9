"""A leader of version 1 adds a voter, which starts after an upgraded voter has become the leader.

Control: it starts before.
"""

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.stop_node("voter-1")
    cluster.start_node("voter-1", executable=PEERLOG)
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.require_cli("member", "move-leader", "voter-2")
    result = cluster.run_cli("member", "add", "voter-4", "--role", "voter", "--address", "127.0.0.1:7104",
                             "--dir", "cluster")
    if result.returncode != 0:
        return Outcome(True, f"member add gave {describe_result(result)}")

    if is_control:
        cluster.start_node("voter-4", executable=PEERLOG)
        cluster.require_cli("wait", "--timeout", "30s")
    cluster.require_cli("member", "move-leader", "voter-1")
    if not is_control:
        cluster.start_node("voter-4", executable=PEERLOG)
    result = cluster.run_cli("wait", "--timeout", "15s")
    return Outcome(result.returncode == 0, f"wait gave {describe_result(result)}")
