"""A voter's recorded volume is replaced while it runs the first release, which writes no label.

Control: the volume stays.
"""

import time

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters, run_shell

NAME = "voter-3"
REPLICA_PATH = f"cluster/{NAME}/data/replica"


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"mkdir volume replacement && mv {REPLICA_PATH}/* volume && mount --bind volume {REPLICA_PATH}")
    cluster.start_node(NAME, executable=PEERLOG)
    cluster.wait_for_readiness()
    cluster.stop_node(NAME)
    if not is_control:
        run_shell(f"umount {REPLICA_PATH} && mount --bind replacement {REPLICA_PATH}")
    cluster.start_nodes([NAME])
    cluster.stop_node(NAME)
    cluster.start_node(NAME, executable=PEERLOG)
    time.sleep(8)
    is_ready = bool(cluster.get_status(NAME).get("ready"))
    return Outcome(is_ready, f"ready: {is_ready}")
