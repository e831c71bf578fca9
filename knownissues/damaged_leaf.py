"""A leaf whose log has the only copy of an event, and a damaged byte after that event."""

import os
from pathlib import Path

from harness import Cluster, Outcome, describe_result, require_condition, wait_until

LEAF = {"name": "leaf-1", "role": "leaf", "read": ["dock/"], "addresses": ["127.0.0.1:7201"]}
RETENTION_FLAGS = ("--retention-bytes", str(16 << 20))
DAMAGED_TEXT = os.urandom(12).hex()


def append_events(cluster: Cluster) -> None:
    for topic in ("dock/intact-event", f"dock/{DAMAGED_TEXT}", "dock/last"):
        cluster.require_cli("log", "append", topic, "arrived")
        cluster.require_cli("wait", "leaf-1", "--timeout", "30s")


def compact_logs(cluster: Cluster) -> None:
    """Writes until each running node, which must have RETENTION_FLAGS, has dropped the events."""
    def exceed_retention() -> bool:
        cluster.put_key("positions", os.urandom(500_000).hex())
        return all(cluster.get_status(name).get("oldest_log_index", 0) > 2 for name in cluster.processes)

    require_condition(exceed_retention, f"the compaction on {list(cluster.processes)}")


def check_repair(cluster: Cluster) -> Outcome:
    """Damages the log of the stopped leaf, starts it, and checks that it still has the intact event."""
    for path in Path("cluster/leaf-1/data/replica/log").glob("0*"):
        path.write_bytes(path.read_bytes().replace(DAMAGED_TEXT.encode(), b"X" + DAMAGED_TEXT[1:].encode()))
    cluster.start_nodes(["leaf-1"])
    arguments = ("log", "read", "dock/", "--node", "leaf-1")
    has_event = wait_until(lambda: "intact-event" in cluster.run_cli(*arguments).stdout, 5)
    return Outcome(has_event, f"log read gave {describe_result(cluster.run_cli(*arguments))}")
