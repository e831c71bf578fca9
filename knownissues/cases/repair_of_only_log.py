"""At cluster version 1, the only voter with the older log has one damaged byte in it. Control: it has none."""

import os
import shutil
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.require_cli("log", "append", "dock/3", "intact-event")
    damaged_topic = os.urandom(12).hex()
    cluster.require_cli("log", "append", damaged_topic, "damaged-event")
    cluster.put_key("key", "value")
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name)
        shutil.rmtree(f"cluster/{name}/data")
        cluster.start_node(name)
        cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-3")
    if not is_control:
        for path in Path("cluster/voter-3/data/replica/log").glob("*.segment"):
            path.write_bytes(path.read_bytes().replace(damaged_topic.encode(), b"X" + damaged_topic[1:].encode()))
    cluster.start_node("voter-3", executable=PEERLOG)
    cluster.wait_for_readiness()
    arguments = ("log", "read", "dock/", "--node", "voter-3")
    has_event = wait_until(lambda: "intact-event" in cluster.run_cli(*arguments).stdout, 5)
    return Outcome(has_event, f"log read gave {describe_result(cluster.run_cli(*arguments))}")
