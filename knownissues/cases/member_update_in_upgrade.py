"""A member update with a request ID finds no difference while the first release leads. Control: this release leads."""

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    members = [*make_voters(1), {"name": "app", "role": "client", "read": ["a"]}]
    cluster = Cluster(members, PEERLOG if is_control else RELEASED_PEERLOG)
    cluster.start_nodes()
    result = cluster.run_cli("member", "update", "app", "--read", "a", "--request-id", "grant-1")
    return Outcome(result.returncode == 0, f"member update gave {describe_result(result)}")
