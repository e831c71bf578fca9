"""The disks limit the logs. That of voter-3 is 3% larger, and only voter-3 still has the event when it is removed.

Control: its disk is twice as large.
"""

import os
import time

from harness import Cluster, Outcome, describe_result, make_voters, require_condition, run_shell


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name, size_mib in zip(cluster.node_names, (100, 100, 200 if is_control else 103)):
        directory = f"cluster/{name}/data"
        run_shell(f"mkdir -p {directory} && mount -t tmpfs -o size={size_mib}m,mode=700 tmpfs {directory}")
    cluster.start_nodes()
    cluster.require_cli("log", "append", "topic", "delivered")
    cluster.require_cli("wait", "--timeout", "30s")

    def has_event(name: str) -> bool:
        return "delivered" in cluster.run_cli("log", "read", "topic", "--node", name).stdout

    def exceed_retention() -> bool:
        cluster.put_key("filler", os.urandom(125_000).hex())
        time.sleep(0.3)  # retention runs every 250 ms
        return not has_event("voter-1") and not has_event("voter-2")

    def get_budget_bytes() -> int:
        status = cluster.get_status("voter-1")
        return int(status["backfill"]["retention_limit_bytes"] - status["log_bytes"])

    while get_budget_bytes() > 3 << 20:
        cluster.put_key("filler", os.urandom(125_000).hex())
    require_condition(exceed_retention, "the compaction on voter-1 and voter-2")
    if not has_event("voter-3"):
        raise RuntimeError("voter-3 lacks the event before its removal")
    result = cluster.run_cli("member", "remove", "voter-3")
    return Outcome("--force" in result.stderr, f"member remove gave {describe_result(result)}")
