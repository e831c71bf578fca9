"""A voter starts once with an empty directory mounted at its log, and then with its recorded volume.

Control: the operator moves the state back from damaged/, as the error says.
"""

import base64
import os
import time

from harness import Cluster, Outcome, describe_result, make_voters, run_shell

NAME = "voter-1"
DATA_PATH = f"cluster/{NAME}/data"
LOG_PATH = f"{DATA_PATH}/replica/log"
FLAGS = ("--retention-bytes", str(8 << 20))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"mkdir volume empty && mv {LOG_PATH}/* volume && mount --bind volume {LOG_PATH}")
    cluster.start_node(NAME, *FLAGS)
    cluster.wait_for_readiness()
    for _ in range(200):  # The log is compacted, so it cannot rebuild the state.
        cluster.call_etcd(NAME, "kv/put", key="AA==", value=base64.b64encode(os.urandom(100_000)).decode())
    time.sleep(2)
    cluster.put_key("newest", "value")
    cluster.stop_node(NAME)

    run_shell(f"mount --bind empty {LOG_PATH}")
    cluster.start_node(NAME, *FLAGS)
    time.sleep(3)
    cluster.stop_node(NAME)
    run_shell(f"umount {LOG_PATH}")
    if is_control:
        run_shell(f"cd {DATA_PATH} && rm -rf replica/state replica/trust && mv damaged/* replica && rmdir damaged")
    cluster.start_node(NAME, *FLAGS)
    result = cluster.run_cli("get", "newest")
    return Outcome(result.stdout.strip() == "value", describe_result(result))
