"""A voter starts on a full disk with no reserve file, and its oldest log is live. Control: it has its reserve file."""

import base64
import os
import shutil
from pathlib import Path

from harness import Cluster, Outcome, encode_base64, make_voters, require_condition, run_shell, wait_until


def run_case(is_control: bool) -> Outcome:
    run_shell("mkdir cluster && mount -t tmpfs -o size=256m tmpfs cluster")
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    for key in [f"live/{number}" for number in range(16)] + ["position"] * 100:
        value = base64.b64encode(os.urandom(512 << 10)).decode()
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64(key), value=value)
    reserve = Path("cluster/voter-1/data/replica/state/RESERVE")
    require_condition(lambda: reserve.exists() and reserve.stat().st_size > 2 << 20, "the reserve file")
    cluster.stop_node("voter-1")
    if not is_control:
        reserve.unlink()
    run_shell("! cat /dev/zero > cluster/filler && truncate --size=-256K cluster/filler")
    cluster.start_node("voter-1")
    has_freed_log = wait_until(lambda: shutil.disk_usage("cluster").free > 10 << 20, 12)
    return Outcome(has_freed_log, f"the voter's last log line: {cluster.get_last_log_line('voter-1')}")
