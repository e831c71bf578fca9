"""The only voter with the older log is killed once it is ready after a repair. Control: after its salvage."""

import json
import os
import signal
import time
from pathlib import Path

from harness import Cluster, Outcome, encode_base64, make_voters, require_condition

EVENT_COUNT = 60


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))

    def start_voter(name: str) -> None:
        cluster.start_node(name, "--retention-bytes", str((256 if name == "voter-1" else 8) << 20))

    for name in cluster.node_names:
        start_voter(name)
    cluster.wait_for_readiness()
    for _ in range(EVENT_COUNT):
        cluster.require_cli("log", "append", "dock/3", "intact-event")
        value = encode_base64(os.urandom(500_000).hex())
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64("key"), value=value)
    damaged_key = os.urandom(12).hex()
    cluster.put_key(damaged_key, "value")
    cluster.put_key("key", "value")
    cluster.require_cli("member", "move-leader", "voter-2")
    cluster.require_cli("wait", "voter-1")
    cluster.stop_node("voter-1")
    for path in Path("cluster/voter-1/data/replica/log").glob("*.segment"):
        path.write_bytes(path.read_bytes().replace(damaged_key.encode(), b"X" + damaged_key[1:].encode()))
    start_voter("voter-1")
    deadline = time.monotonic() + 30
    while not cluster.get_status("voter-1").get("ready"):  # the salvage takes under a second, so the poll is frequent
        if time.monotonic() > deadline:
            raise TimeoutError("voter-1 is not ready after 30 s")
        time.sleep(0.005)
    if is_control:
        require_condition(lambda: not os.path.exists("cluster/voter-1/data/damaged"), "the end of the salvage")
    cluster.stop_node("voter-1", signal.SIGKILL)
    cluster.require_cli("backup", "--from-node", "cluster/voter-1/node.toml", "file.backup")
    event_count = json.loads(cluster.run_cli("backup", "--verify", "--json", "file.backup").stdout)["events"]["count"]
    return Outcome(event_count == EVENT_COUNT, f"the backup holds {event_count} of {EVENT_COUNT} events")
