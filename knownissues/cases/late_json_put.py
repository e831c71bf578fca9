"""A JSON put times out on a stalled connection, and the client's next put goes to the same node on a new one.

The first connection then delivers its put before its end. Control: the stall ends before the next put.
"""

import contextlib
import http.client
import json
import threading
import time

from harness import Cluster, Outcome, encode_base64, make_voters, start_proxy, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    is_link_open = threading.Event()
    start_proxy(7201, cluster.get_etcd_port("voter-1"), lambda _: is_link_open.wait())
    key, later_value = encode_base64("route"), encode_base64("later")
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 7201)) as connection:
        connection.request("POST", "/v3/kv/put", json.dumps({"key": key, "value": encode_base64("first")}))
        if is_control:
            is_link_open.set()
        time.sleep(0.5)
        cluster.call_etcd("voter-1", "kv/put", key=key, value=later_value)
        is_link_open.set()
        is_overwritten = wait_until(lambda: cluster.call_etcd("voter-1", "kv/range", key=key)["kvs"][0]["value"] != later_value, 3)
    return Outcome(not is_overwritten, f"the first put applied after the second: {is_overwritten}")
