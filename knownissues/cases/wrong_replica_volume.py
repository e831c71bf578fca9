"""A voter starts on a volume with another cluster's log, which only the first release has used.

Control: this release has run on that volume, and has labeled it.
"""

import os
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters, run_shell, wait_until

NAME = "voter-1"
DATA_PATH = Path(f"cluster/{NAME}/data")
LOG_PATH = DATA_PATH / "replica/log"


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
    cluster.start_nodes()
    for index in range(30):  # The state gets ahead of the other cluster's log.
        cluster.put_key("key", str(index))
    cluster.stop_node(NAME)
    run_shell(f"mount --bind volume {LOG_PATH}")
    segment = os.open(min(Path("volume").glob("*.segment")), os.O_RDONLY)
    cluster.start_node(NAME)
    is_deleted = wait_until(lambda: os.fstat(segment).st_nlink == 0, 8)
    return Outcome(not is_deleted, f"the other cluster's log was deleted: {is_deleted}; {cluster.get_last_log_line(NAME)}")
