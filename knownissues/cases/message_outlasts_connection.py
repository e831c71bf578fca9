"""Every connection breaks after half of one value, which then leaves the history window. Control: the value stays."""

import os

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters, start_proxy

CONNECTION_BYTES = 200_000


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    values: list[str] = []

    def replace_value() -> None:
        values.append(os.urandom(CONNECTION_BYTES).hex())
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64("map"), value=encode_base64(values[-1]))

    def should_forward(byte_count: int) -> bool:
        if byte_count >= CONNECTION_BYTES and not is_control:
            for _ in range(4):
                replace_value()
        return byte_count < CONNECTION_BYTES

    cluster.start_node("voter-1", "--listen-address", "127.0.0.1:7201", "--advertise-addresses", "127.0.0.1:7101",
                       "--history-changes", "2")
    cluster.wait_for_readiness()
    replace_value()
    start_proxy(7101, 7201, should_forward)
    result = cluster.run_cli("get", "map")
    return Outcome(result.stdout.strip() in values, f"get gave {describe_result(result)[:200]}")
