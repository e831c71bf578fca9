"""An etcd caller without TLS repeats on one leaf a put that it sent to another. Control: it uses one leaf."""

import json
import urllib.error
import urllib.request

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    leaves = [{"name": name, "role": "leaf", "read": ["a"], "write": ["a"]} for name in ("leaf-1", "leaf-2")]
    cluster = Cluster([*make_voters(1), *leaves])
    cluster.start_nodes()
    body = json.dumps({"key": encode_base64("a"), "value": encode_base64("1")}).encode()

    def send_put(name: str) -> None:
        url = f"http://127.0.0.1:{cluster.get_etcd_port(name)}/v3/kv/put"
        urllib.request.urlopen(urllib.request.Request(url, body, {"Grpc-Metadata-request-id": "put-1"}), timeout=10).close()

    send_put("leaf-1")
    try:
        send_put("leaf-1" if is_control else "leaf-2")
    except urllib.error.HTTPError as error:
        return Outcome(True, f"the retry gave {error.code}")
    version = cluster.call_etcd("voter-1", "kv/range", key=encode_base64("a"))["kvs"][0]["version"]
    return Outcome(version == "1", f"the key has version {version}")
