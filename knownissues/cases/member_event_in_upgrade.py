"""During an upgrade, an admin reads the log on a voter of the first release. Control: on the upgraded leader."""

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(3), {"name": "tenant", "role": "client", "read": ["a"]}], RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.stop_node("voter-1")
    cluster.start_node("voter-1", executable=PEERLOG)
    cluster.wait_for_readiness()
    cluster.require_cli("member", "move-leader", "voter-1")
    cluster.require_cli("member", "remove", "tenant")
    cluster.put_key("a", "1")
    result = cluster.run_cli("log", "read", "--node", "voter-1" if is_control else "voter-2")
    return Outcome("tenant" in result.stdout or result.returncode != 0, f"log read gave {describe_result(result)}")
