"""An etcd caller without TLS repeats on a voter a put that it sent to a leaf. Control: it repeats it on the leaf."""

import json
import urllib.error
import urllib.request

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_nodes()
    body = json.dumps({"key": encode_base64("a"), "value": encode_base64("1")}).encode()

    def send_put(name: str) -> None:
        url = f"http://127.0.0.1:{cluster.get_etcd_port(name)}/v3/kv/put"
        urllib.request.urlopen(urllib.request.Request(url, body, {"Grpc-Metadata-request-id": "put-1"}), timeout=10).close()

    send_put("leaf-1")
    try:
        send_put("leaf-1" if is_control else "voter-1")
    except urllib.error.HTTPError as error:
        return Outcome(True, f"the retry gave {error.code}")
    version = cluster.call_etcd("voter-1", "kv/range", key=encode_base64("a"))["kvs"][0]["version"]
    return Outcome(version == "1", f"the key has version {version}")
