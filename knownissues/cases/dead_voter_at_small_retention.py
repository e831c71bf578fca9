"""Every voter retains 4 MiB. One is killed, and two large puts and a small one follow. Control: each retains 16 MiB."""

import os
import signal
import time

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        cluster.start_node(name, "--retention-bytes", str((16 if is_control else 4) << 20))
    cluster.wait_for_readiness()
    cluster.require_cli("log", "append", "topic", "first")
    time.sleep(2.5)  # the voters record each other's logs every second
    cluster.stop_node("voter-3", signal.SIGKILL)
    for byte_count in (740_000, 740_000, 100_000):
        cluster.put_key("positions", os.urandom(byte_count).hex())
    time.sleep(3)  # retention drops the first segment
    result = cluster.run_cli("backup", "file.backup")
    return Outcome(result.returncode == 0, f"backup gave {describe_result(result)}")
