"""Every connection breaks after half of the bytes of one response. Control: none breaks."""

import os

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters, start_proxy

CONNECTION_BYTES = 200_000


def run_case(is_control: bool) -> Outcome:
    cluster, value = Cluster(make_voters(1)), os.urandom(CONNECTION_BYTES).hex()
    cluster.start_node("voter-1", "--listen-address", "127.0.0.1:7201", "--advertise-addresses", "127.0.0.1:7101")
    cluster.wait_for_readiness()
    cluster.call_etcd("voter-1", "kv/put", key=encode_base64("map"), value=encode_base64(value))
    start_proxy(7101, 7201, lambda byte_count: is_control or byte_count < CONNECTION_BYTES)
    result = cluster.run_cli("get", "map")
    return Outcome(result.stdout.strip() == value, f"get gave {describe_result(result)[:200]}")
