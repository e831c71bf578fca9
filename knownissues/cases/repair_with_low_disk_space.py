"""The only voter with an old event has 30 MiB free at its upgrade from the first release, and a damaged checkpoint.

Control: the checkpoint is intact.
"""

import os
import shutil
import time
from pathlib import Path

from harness import (PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters, require_condition,
                     run_shell)

FREE_BYTES = 30 << 20
DATA_DIRECTORY = Path("cluster/voter-3/data")
PEER_NAMES = ("voter-1", "voter-2")


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    run_shell(f"mkdir {DATA_DIRECTORY} && mount -t tmpfs -o size=2G tmpfs {DATA_DIRECTORY}")
    cluster.start_nodes()
    cluster.require_cli("log", "append", "topic", "delivered")
    for _ in range(40):
        log_index = cluster.put_key("positions", os.urandom(500_000).hex())
    require_condition(lambda: cluster.get_status("voter-3").get("log_index", 0) >= log_index, "the catch-up of voter-3")
    for name in cluster.node_names:
        cluster.stop_node(name)
    cluster.executable = PEERLOG
    for name in PEER_NAMES:
        cluster.start_node(name, "--retention-bytes", str(4 << 20))
    require_condition(lambda: all(cluster.get_status(name).get("oldest_log_index", 0) > 2 for name in PEER_NAMES),
                      f"the compaction on {PEER_NAMES}")
    run_shell(f"mount -o remount,size={shutil.disk_usage(DATA_DIRECTORY).used + FREE_BYTES} {DATA_DIRECTORY}")
    if not is_control:
        (DATA_DIRECTORY / "replica/state/CHECKPOINT").write_text("damaged")
    cluster.start_nodes(["voter-3"])
    require_condition(lambda: not (DATA_DIRECTORY / "damaged").exists(), "the end of the repair")
    time.sleep(1)  # retention runs every 250 ms
    result = cluster.run_cli("log", "read", "topic")
    return Outcome("delivered" in result.stdout, f"log read gave {describe_result(result)}")
