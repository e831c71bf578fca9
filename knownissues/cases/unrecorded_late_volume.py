"""The log is copied to a volume, and the voter starts on an older log before that volume is first mounted.

Control: the voter has run on the volume once, and has recorded it.
"""

import base64
import os
import time

from harness import Cluster, Outcome, describe_result, make_voters, run_shell

NAME = "voter-1"
LOG_PATH = f"cluster/{NAME}/data/replica/log"
FLAGS = ("--retention-bytes", str(8 << 20))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"cp -a {LOG_PATH} older")
    cluster.start_node(NAME, *FLAGS)
    cluster.wait_for_readiness()
    for _ in range(200):  # The store writes a checkpoint, which the older log does not reach.
        cluster.call_etcd(NAME, "kv/put", key="AA==", value=base64.b64encode(os.urandom(100_000)).decode())
    cluster.put_key("newest", "value")
    cluster.stop_node(NAME)
    run_shell(f"mv {LOG_PATH} volume && mv older {LOG_PATH}")
    if is_control:
        run_shell(f"mount --bind volume {LOG_PATH}")
        cluster.start_nodes()
        cluster.stop_node(NAME)
        run_shell(f"umount {LOG_PATH}")

    cluster.start_node(NAME, *FLAGS)
    time.sleep(3)
    cluster.stop_node(NAME)
    run_shell(f"mount --bind volume {LOG_PATH}")
    cluster.start_node(NAME, *FLAGS)
    result = cluster.run_cli("get", "newest")
    return Outcome(result.stdout.strip() == "value", describe_result(result))
