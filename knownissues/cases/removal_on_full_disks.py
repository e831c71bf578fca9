"""voter-3 is down while the other two drop their oldest log on full disks, and is removed while those are still full.

Control: the disks have space again before the removal.
"""

import os
import shutil
import time

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters, run_shell

FREE_BYTES = 8 << 20


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    for name in cluster.node_names:
        cluster.stop_node(name)
        directory = f"cluster/{name}/data"
        run_shell(f"mv {directory} moved && mkdir {directory} && mount -t tmpfs -o size=200m,mode=700 tmpfs {directory}")
        run_shell(f"cp -a moved/. {directory} && rm -r moved")
        cluster.start_nodes([name])
    cluster.require_cli("log", "append", "dock/3", "arrived")
    for _ in range(600):
        cluster.call_etcd("voter-2", "kv/put", key=encode_base64("filler"), value=encode_base64(os.urandom(50_000).hex()))

    def has_event(name: str) -> bool:
        return "arrived" in cluster.run_cli("log", "read", "dock/", "--node", name).stdout

    if not all(map(has_event, cluster.node_names)):
        raise RuntimeError("a voter lacks the event before the disks are full")
    cluster.stop_node("voter-3")
    remaining_names = ("voter-1", "voter-2")
    for name in remaining_names:
        directory = f"cluster/{name}/data"
        run_shell(f"fallocate -l {shutil.disk_usage(directory).free - FREE_BYTES} {directory}/filler")
    time.sleep(7)
    if is_control:
        run_shell("rm cluster/*/data/filler")
    time.sleep(12)
    backup = cluster.run_cli("backup", "file.backup")
    removal = cluster.run_cli("member", "remove", "voter-3")
    holder_names = list(filter(has_event, remaining_names))
    return Outcome(bool(holder_names) or (backup.returncode != 0 and removal.returncode != 0),
                   f"remaining voters with the event: {holder_names}; backup gave {describe_result(backup)}, "
                   f"and member remove gave {describe_result(removal)}")
