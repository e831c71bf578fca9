"""Each upgraded voter copies its log from a peer, and is then rolled back. Control: none loses its disk."""

import json
import shutil

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.require_cli("txn", stdin=json.dumps({"then": [{"op": "append", "key": "orders", "value": "first-order"}]}))

    def restart_voters(executable: str, *flags: str, erases_data: bool = False) -> None:
        for name in cluster.node_names:
            cluster.stop_node(name)
            if erases_data:
                shutil.rmtree(f"cluster/{name}/data")
            cluster.start_node(name, *flags, executable=executable)
            cluster.require_cli("wait", "--timeout", "30s")

    restart_voters(PEERLOG, "--hold-cluster-version")
    restart_voters(PEERLOG, "--hold-cluster-version", erases_data=not is_control)
    restart_voters(RELEASED_PEERLOG)
    result = cluster.run_cli("log", "read")
    return Outcome("first-order" in result.stdout, f"log read gave {describe_result(result)}")
