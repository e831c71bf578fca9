"""The files of a volume are copied below its mount point, and the volume is late at the very next start.

Control: the voter has run on the volume once since the copy.
"""

import time

from harness import Cluster, Outcome, describe_result, make_voters, run_shell

NAME = "voter-1"
REPLICA_PATH = f"cluster/{NAME}/data/replica"


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"mkdir volume && mv {REPLICA_PATH}/* volume")

    def run_on_volume() -> None:
        run_shell(f"mount --bind volume {REPLICA_PATH}")
        cluster.start_nodes()
        cluster.stop_node(NAME)
        run_shell(f"umount {REPLICA_PATH}")

    run_on_volume()
    run_shell(f"cp -a volume/* {REPLICA_PATH}")
    if is_control:
        run_on_volume()
    cluster.start_node(NAME)
    time.sleep(3)
    is_acknowledged = cluster.run_cli("put", "key", "value").returncode == 0
    cluster.stop_node(NAME)
    run_shell(f"mount --bind volume {REPLICA_PATH}")
    cluster.start_node(NAME)
    result = cluster.run_cli("get", "key")
    return Outcome(not is_acknowledged or result.stdout.strip() == "value", describe_result(result))
