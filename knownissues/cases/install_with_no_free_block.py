"""A voter needs a snapshot, and its log volume has no reserve and no free block. Control: 64 KiB are free."""

import base64
import os

from harness import Cluster, Outcome, encode_base64, make_voters, run_shell


def overwrite_key(cluster: Cluster, write_count: int) -> None:
    for _ in range(write_count):
        value = base64.b64encode(os.urandom(512 << 10)).decode()
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64("route"), value=value)


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    log_directory = "cluster/voter-3/data/replica/log"
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name, "--retention-bytes", str(32 << 20))
    cluster.start_node("voter-3")
    cluster.wait_for_readiness()
    cluster.stop_node("voter-3")
    run_shell(f"cp -a {log_directory} log && mount -t tmpfs -o size=64m,mode=700 tmpfs {log_directory} && cp -a log/. {log_directory}")
    cluster.start_node("voter-3")
    cluster.wait_for_readiness()
    cluster.run_cli("move-leader", "voter-1")
    overwrite_key(cluster, 60)
    cluster.stop_node("voter-3")
    overwrite_key(cluster, 300)
    log_index = cluster.put_key("route", "Lyon")
    run_shell(f"sleep 6; rm -f {log_directory}/RESERVE; ! cat /dev/zero > {log_directory}/filler")
    if is_control:
        run_shell(f"truncate --size=-64K {log_directory}/filler")
    cluster.start_node("voter-3")
    return cluster.check_catch_up("voter-3", log_index, 15)
