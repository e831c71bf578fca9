"""A cluster in which only voter-3 still retains the event at log index 2."""

import os
import time

from harness import Cluster, make_voters, require_condition


def start_unequal_voters(*holder_flags: str) -> Cluster:
    cluster = Cluster(make_voters(3))
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name, "--retention-bytes", str(16 << 20))
    cluster.start_node("voter-3", *holder_flags)
    cluster.wait_for_readiness()
    cluster.require_cli("log", "append", "topic", "delivered")
    cluster.require_cli("wait", "--timeout", "30s")

    def exceed_retention() -> bool:
        cluster.put_key("positions", os.urandom(500_000).hex())
        time.sleep(0.3 if holder_flags else 0)  # retention runs every 250 ms
        return all(cluster.get_status(name).get("oldest_log_index", 0) > 2 for name in ("voter-1", "voter-2"))

    require_condition(exceed_retention, "the compaction on voter-1 and voter-2")
    return cluster
