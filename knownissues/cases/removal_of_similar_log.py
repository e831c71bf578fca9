"""voter-3 has a retention of 68 MiB, the others have 64 MiB, and only voter-3 still has the event when it is removed.

Control: voter-3 has 128 MiB.
"""

import os
import time

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name, size_mib in zip(cluster.node_names, (64, 64, 128 if is_control else 68)):
        cluster.start_node(name, "--retention-bytes", str(size_mib << 20))
    cluster.require_cli("log", "append", "topic", "delivered")
    cluster.require_cli("wait", "--timeout", "30s")

    def has_event(name: str) -> bool:
        return "delivered" in cluster.run_cli("log", "read", "topic", "--node", name).stdout

    def exceed_retention() -> bool:
        cluster.put_key("filler", os.urandom(125_000).hex())
        time.sleep(0.3)  # retention runs every 250 ms
        return not has_event("voter-1") and not has_event("voter-2")

    while cluster.get_status("voter-1")["log_bytes"] < 60 << 20:
        cluster.put_key("filler", os.urandom(125_000).hex())
    require_condition(exceed_retention, "the compaction on voter-1 and voter-2")
    if not has_event("voter-3"):
        raise RuntimeError("voter-3 lacks the event before its removal")
    result = cluster.run_cli("member", "remove", "voter-3")
    return Outcome("--force" in result.stderr, f"member remove gave {describe_result(result)}")
