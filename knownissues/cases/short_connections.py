"""Every connection breaks within 25 KB of a read of 400 KB. Control: after 60 KB."""

import os

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters, start_proxy


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_node("voter-1", "--listen-address", "127.0.0.1:7201", "--advertise-addresses", "127.0.0.1:7101")
    cluster.wait_for_readiness()
    value = os.urandom(200_000).hex()
    cluster.call_etcd("voter-1", "kv/put", key=encode_base64("map"), value=encode_base64(value))
    start_proxy(7101, 7201, lambda byte_count: byte_count < (60_000 if is_control else 25_000))
    result = cluster.run_cli("get", "map")
    return Outcome(result.stdout.strip() == value, f"get gave {describe_result(result)[:200]}")
