"""Every voter is killed just after a write, and one is copied with `backup --from-node`. Control: they stop cleanly."""

import json
import signal

from harness import Cluster, Outcome, encode_base64, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    # The CLI would close its session, and that next entry would store the commit index of the write.
    response = cluster.call_etcd("voter-1", "kv/put", key=encode_base64("key"), value=encode_base64("value"))
    log_index = int(response["header"]["revision"])
    require_condition(lambda: cluster.get_status("voter-1").get("log_index") == log_index, "the write on voter-1")
    for name in cluster.node_names:
        cluster.stop_node(name, signal.SIGTERM if is_control else signal.SIGKILL)
    summary = json.loads(cluster.require_cli("backup", "--from-node", "cluster/voter-1/node.toml", "file.backup", "--json"))
    return Outcome(summary["log_index"] >= log_index, f"the backup is at log index {summary['log_index']} of {log_index}")
