"""The only surviving voter has one damaged byte in its log, and is started before the restore. Control: it is intact."""

import os
from pathlib import Path

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    cluster.put_key("old", "MARKER" + os.urandom(50).hex())
    for number in range(10):
        cluster.put_key(f"new/{number}", "value")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in cluster.node_names:
        cluster.stop_node(name)
    if not is_control:
        path = next(path for path in Path("cluster/voter-1/data/replica/log").glob("*.segment") if b"MARKER" in path.read_bytes())
        with path.open("r+b") as segment:
            segment.seek(path.read_bytes().find(b"MARKER"))
            segment.write(b"X")
    cluster.start_node("voter-1")
    require_condition(lambda: cluster.get_status("voter-1") and (is_control or "damaged" in cluster.get_last_log_line("voter-1")),
                      "the start of voter-1")
    cluster.stop_node("voter-1")
    result = cluster.run_cli("restore", "--from-node", "cluster/voter-1/node.toml", "--dir", "restored")
    return Outcome(result.returncode == 0, f"restore gave {describe_result(result)}")
