"""The size of the disks limits the log. voter-3 dies, and the file systems of the others grow by half.

Control: the file systems keep their size.
"""

import os
import signal
import time

from harness import Cluster, Outcome, describe_result, make_voters, run_shell


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    for name in cluster.node_names:
        cluster.stop_node(name)
        directory = f"cluster/{name}/data"
        run_shell(f"mv {directory} moved && mkdir {directory} && mount -t tmpfs -o size=80m,mode=700 tmpfs {directory}")
        run_shell(f"cp -a moved/. {directory} && rm -r moved")
        cluster.start_nodes([name])
    for _ in range(280):
        cluster.put_key("filler", os.urandom(125_000).hex())
    time.sleep(3)
    cluster.stop_node("voter-3", signal.SIGKILL)
    if not is_control:
        for name in ("voter-1", "voter-2"):
            run_shell(f"mount -o remount,size=120m cluster/{name}/data")
    time.sleep(12)
    backup = cluster.run_cli("backup", "file.backup")
    removal = cluster.run_cli("member", "remove", "voter-3")
    return Outcome(backup.returncode == 0 and removal.returncode == 0,
                   f"backup gave exit code {backup.returncode}, and member remove gave {describe_result(removal)}")
