"""An etcd caller without TLS repeats on a leaf a put whose timed ID a voter has evicted. Control: it uses the voter."""

import json
import time
import urllib.error
import urllib.request
import uuid

from harness import Cluster, Outcome, encode_base64, make_voters

MAX_NAMED_REQUESTS = 5


def make_timed_id() -> str:
    time.sleep(0.002)  # An ID with the time of an evicted one is refused.
    digits = f"{time.time_ns() // 1_000_000:012x}7{uuid.uuid4().hex[13:]}"
    return str(uuid.UUID(digits))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_node("voter-1", "--max-named-requests", str(MAX_NAMED_REQUESTS))
    cluster.start_nodes(["leaf-1"])

    def send_put(name: str, key: str, request_id: str) -> None:
        url = f"http://127.0.0.1:{cluster.get_etcd_port(name)}/v3/kv/put"
        body = json.dumps({"key": encode_base64(key)}).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, {"Grpc-Metadata-request-id": request_id}), timeout=10).close()

    first_id = make_timed_id()
    send_put("voter-1", "a", first_id)
    for _ in range(4 * MAX_NAMED_REQUESTS):
        send_put("voter-1", "b", make_timed_id())
    try:
        send_put("voter-1" if is_control else "leaf-1", "a", first_id)
    except urllib.error.HTTPError as error:
        return Outcome(True, f"the retry gave {error.code}")
    version = cluster.call_etcd("voter-1", "kv/range", key=encode_base64("a"))["kvs"][0]["version"]
    return Outcome(version == "1", f"the key has version {version}")
