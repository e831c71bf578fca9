"""Etcd callers without TLS on a leaf and on a voter send equal puts with one request ID. Control: the values differ."""

import json
import urllib.error
import urllib.request

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_nodes()

    def send_put(name: str, value: str) -> None:
        url = f"http://127.0.0.1:{cluster.get_etcd_port(name)}/v3/kv/put"
        body = json.dumps({"key": encode_base64("a"), "value": encode_base64(value)}).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, {"Grpc-Metadata-request-id": "put-1"}), timeout=10).close()

    send_put("leaf-1", "2" if is_control else "1")
    try:
        send_put("voter-1", "1")
    except urllib.error.HTTPError as error:
        if error.code != 409:  # AlreadyExists
            raise
        return Outcome(False, f"the put of the voter's caller gave {error.code}")
    return Outcome(True, "the put of the voter's caller applied")
