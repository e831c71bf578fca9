"""A follower's log has its own volume, and its state's disk has no room for the live values. Control: it has."""

import base64
import os

from harness import Cluster, Outcome, encode_base64, make_voters, run_shell

NAME = "follower-1"
DATA_PATH = f"cluster/{NAME}/data"


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": NAME, "role": "follower", "addresses": ["127.0.0.1:7201"]}])
    for path, size in ((DATA_PATH, "256m" if is_control else "8m"), (f"{DATA_PATH}/replica/log", "64m")):
        run_shell(f"mkdir -p {path} && mount -t tmpfs -o size={size},mode=700 tmpfs {path}")
    cluster.start_node("voter-1")
    cluster.start_node(NAME, "--retention-bytes", str(16 << 20))
    cluster.wait_for_readiness()
    for number in range(200):  # The first 24 values stay live, and the others replace each other.
        value = base64.b64encode(os.urandom(512 << 10)).decode()
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64(f"map/{min(number, 24)}"), value=value)
    return cluster.check_catch_up(NAME, cluster.put_key("route", "Lyon"), 10)
