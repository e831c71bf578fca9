"""The only voter with the older log catches up by a snapshot, is rolled back, and is then removed.

Control: it needs no snapshot.
"""

import os
import shutil
import time

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.require_cli("log", "append", "dock/3", "arrived")
    cluster.put_key("key", "value")

    def restart_voter(name: str, executable: str, erases_data: bool = False) -> None:
        cluster.stop_node(name)
        if erases_data:
            shutil.rmtree(f"cluster/{name}/data")
        cluster.start_node(name, executable=executable)
        cluster.wait_for_readiness()

    for name in ("voter-1", "voter-2"):
        restart_voter(name, RELEASED_PEERLOG, erases_data=True)
        cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-3")
    for _ in range(0 if is_control else 50):
        cluster.put_key("filler", os.urandom(500_000).hex())
    time.sleep(12)
    cluster.put_key("key", "value")
    cluster.start_node("voter-3", executable=PEERLOG)
    cluster.wait_for_readiness()
    if "arrived" not in cluster.run_cli("log", "read", "dock/", "--node", "voter-3").stdout:
        raise RuntimeError("voter-3 lacks the event before its rollback")
    restart_voter("voter-3", RELEASED_PEERLOG)
    for name in ("voter-1", "voter-2"):
        restart_voter(name, PEERLOG)
    cluster.run_cli("wait", "--timeout", "20s")  # times out in the control
    backup = cluster.run_cli("backup", "file.backup")
    removal = cluster.run_cli("member", "remove", "voter-3")
    return Outcome(backup.returncode != 0 and removal.returncode != 0,
                   f"backup gave {describe_result(backup)}, and member remove gave {describe_result(removal)}")
