"""A voter starts on a volume with another cluster's log, which only the first release has used.

Control: this release has run on that volume, and has labeled it.
"""

import base64
import os
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters, run_shell, wait_until

NAME = "voter-1"
LOG_PATH = f"cluster/{NAME}/data/replica/log"


def run_case(is_control: bool) -> Outcome:
    other_cluster = Cluster(make_voters(1), PEERLOG if is_control else RELEASED_PEERLOG)
    other_cluster.start_nodes()
    other_cluster.stop_node(NAME)
    run_shell(f"mkdir volume && mv {LOG_PATH}/* volume && mount --bind volume {LOG_PATH}")
    other_cluster.start_nodes()
    other_cluster.put_key("key", "value")
    other_cluster.stop_node(NAME)
    run_shell(f"umount {LOG_PATH} && mv cluster other-cluster")

    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        cluster.start_node(name, "--retention-bytes", str(8 << 20))
    cluster.wait_for_readiness()
    for _ in range(200):  # The store writes a checkpoint, which the other cluster's log does not reach.
        cluster.call_etcd(NAME, "kv/put", key="AA==", value=base64.b64encode(os.urandom(100_000)).decode())
    cluster.stop_node(NAME)
    run_shell(f"mount --bind volume {LOG_PATH}")
    segment = os.open(min(Path("volume").glob("*.segment")), os.O_RDONLY)
    cluster.start_node(NAME)
    is_deleted = wait_until(lambda: os.fstat(segment).st_nlink == 0, 8)
    return Outcome(not is_deleted, f"the other cluster's log was deleted: {is_deleted}; {cluster.get_last_log_line(NAME)}")
