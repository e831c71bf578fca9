"""A leaf retains an event that the voter has dropped, and its first start after an upgrade finds a damaged byte.

Control: it has started once since the upgrade.
"""

import os
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters, require_condition, wait_until


def run_case(is_control: bool) -> Outcome:
    leaf = {"name": "leaf-1", "role": "leaf", "read": ["dock/"], "addresses": ["127.0.0.1:7201"]}
    cluster = Cluster([*make_voters(1), leaf], RELEASED_PEERLOG)
    cluster.start_nodes()
    damaged_text = os.urandom(12).hex()
    for topic in ("dock/intact-event", f"dock/{damaged_text}", "dock/last"):
        cluster.require_cli("log", "append", topic, "arrived")
        cluster.require_cli("wait", "leaf-1", "--timeout", "30s")

    cluster.stop_node("leaf-1")
    cluster.stop_node("voter-1")
    cluster.executable = PEERLOG
    cluster.start_node("voter-1", "--retention-bytes", str(16 << 20))
    cluster.wait_for_readiness()

    def exceed_retention() -> bool:
        cluster.put_key("positions", os.urandom(500_000).hex())
        return bool(cluster.get_status("voter-1").get("oldest_log_index", 0) > 2)

    require_condition(exceed_retention, "the compaction on voter-1")
    if is_control:
        cluster.start_nodes(["leaf-1"])
        cluster.stop_node("leaf-1")
    for path in Path("cluster/leaf-1/data/replica/log").glob("0*"):
        path.write_bytes(path.read_bytes().replace(damaged_text.encode(), b"X" + damaged_text[1:].encode()))
    cluster.start_nodes(["leaf-1"])
    arguments = ("log", "read", "dock/", "--node", "leaf-1")
    has_event = wait_until(lambda: "intact-event" in cluster.run_cli(*arguments).stdout, 5)
    return Outcome(has_event, f"log read gave {describe_result(cluster.run_cli(*arguments))}")
