"""A removed voter is restored while a voter of the first release runs with a later write. Control: it has this release."""

import signal

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), PEERLOG if is_control else RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.put_key("key", "old")
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-3")
    cluster.require_cli("member", "remove", "voter-3", "--force")
    cluster.put_key("key", "new")
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-1", signal.SIGKILL)
    result = cluster.run_cli("restore", "--from-node", "cluster/voter-3/node.toml", "--dir", "restored")
    return Outcome(result.returncode == 1, f"restore gave {describe_result(result)}")
