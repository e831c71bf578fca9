"""A member has 30 watches on a leaf that nobody reads, and one that is read. Control: one watch is blocked."""

import os
import subprocess
import time
from pathlib import Path

from harness import PEERLOG, Cluster, Outcome, make_voters, require_condition, wait_until

LIVE_VALUE_BYTES = 10_000


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf", "role": "leaf", "read": ["t/"], "addresses": ["127.0.0.1:7110"]}])
    cluster.start_nodes()
    start_index = cluster.put_key("t/live", "start")
    command = [PEERLOG, "watch", "--config", "cluster/admin/client.toml", "--node", "leaf", "--from-index", str(start_index)]
    output_path = Path("live.out")
    with output_path.open("wb") as output:
        watches = [subprocess.Popen([*command, "t/live"], stdout=output)]
    watches += [subprocess.Popen([*command, "t/bulk"], stdout=subprocess.PIPE) for _ in range(1 if is_control else 30)]
    require_condition(lambda: output_path.stat().st_size, "the first event")

    for number in range(60):
        cluster.put_key("t/bulk", os.urandom(100_000).hex())
        cluster.put_key("t/live", "x" * LIVE_VALUE_BYTES)
        is_delivered = wait_until(lambda: output_path.stat().st_size >= (number + 1) * LIVE_VALUE_BYTES, 3)
        if any(watch.poll() is not None for watch in watches):
            raise RuntimeError("a watch has exited")
        if not is_delivered:
            return Outcome(False, f"event {number} did not arrive within 3 s")
        time.sleep(0.05)
    return Outcome(True, "each event arrived within 3 s")
