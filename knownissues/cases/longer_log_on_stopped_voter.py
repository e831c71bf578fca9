"""The voter with the longest retention is down while a client reads an event that only it has. Control: it runs."""

import os

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name, "--retention-bytes", str(16 << 20))
    cluster.start_nodes(["voter-3"])
    cluster.require_cli("log", "append", "topic", "delivered")
    cluster.require_cli("wait", "--timeout", "30s")

    def exceed_retention() -> bool:
        cluster.put_key("positions", os.urandom(500_000).hex())
        return all(cluster.get_status(name).get("oldest_log_index", 0) > 2 for name in ("voter-1", "voter-2"))

    require_condition(exceed_retention, "the compaction on voter-1 and voter-2")
    if not is_control:
        cluster.stop_node("voter-3")
    result = cluster.run_cli("log", "read", "topic", "--from-index", "2")
    return Outcome("is compacted" not in result.stderr, f"log read gave {describe_result(result)}")
