"""Every connection breaks after half of the value that a Txn reads, and the value is then replaced. Control: a Get."""

import json
import os

from breaking_proxy import CONNECTION_BYTES, is_within_limit, start_voter_behind_proxy
from harness import Cluster, Outcome, describe_result, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    values: list[str] = []

    def replace_value() -> None:
        values.append(os.urandom(CONNECTION_BYTES).hex())
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64("map"), value=encode_base64(values[-1]))

    def should_forward(byte_count: int) -> bool:
        if not is_within_limit(byte_count):
            replace_value()
        return is_within_limit(byte_count)

    start_voter_behind_proxy(cluster, should_forward)
    replace_value()
    txn = json.dumps({"if": [{"key": "owner", "version": 0}], "then": [{"op": "get", "key": "map"}]})
    result = cluster.run_cli("get", "map") if is_control else cluster.run_cli("txn", stdin=txn)
    if len(values) == 1:
        raise RuntimeError(f"no connection broke, and the read gave {describe_result(result)[:200]}")
    return Outcome(any(value in result.stdout for value in values), f"the read gave {describe_result(result)[:200]}")
