"""Every connection breaks after 200 KB, and an etcd client tries ten times to read 400 KB. Control: a native client."""

import contextlib
import http.client
import json
import os
import urllib.request

from breaking_proxy import CONNECTION_BYTES, is_within_limit, start_voter_behind_proxy
from harness import Cluster, Outcome, encode_base64, make_voters, start_proxy

PROXY_PORT = 7301


def read_through_proxy(key: str) -> str:
    """Returns the value in base64, or "" if the connection breaks."""
    url = f"http://127.0.0.1:{PROXY_PORT}/v3/kv/range"
    with urllib.request.urlopen(url, json.dumps({"key": key}).encode(), timeout=10) as response:
        with contextlib.suppress(http.client.IncompleteRead):
            return str(json.load(response)["kvs"][0]["value"])
    return ""


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    start_voter_behind_proxy(cluster, is_within_limit)
    start_proxy(PROXY_PORT, cluster.get_etcd_port("voter-1"), is_within_limit)
    key, value = encode_base64("map"), os.urandom(CONNECTION_BYTES).hex()
    cluster.call_etcd("voter-1", "kv/put", key=key, value=encode_base64(value))
    if is_control:
        has_arrived = cluster.require_cli("get", "map") == value
    else:
        has_arrived = any(read_through_proxy(key) == encode_base64(value) for _ in range(10))
    return Outcome(has_arrived, f"the value arrived: {has_arrived}")
