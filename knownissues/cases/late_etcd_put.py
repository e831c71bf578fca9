"""A put through a follower times out while its uplink stalls, and the client's next put goes through the voter.

Control: the next put goes through the follower too.
"""

import threading

from harness import Outcome, encode_base64, wait_until
from stalled_follower import abandon_call, start_stalling_cluster


def run_case(is_control: bool) -> Outcome:
    cluster, is_link_open = start_stalling_cluster()
    key, later_value = encode_base64("route"), encode_base64("later")
    is_link_open.clear()
    abandon_call(cluster, "kv/put", key=key, value=encode_base64("first")).close()
    if is_control:
        threading.Timer(0.1, is_link_open.set).start()
    cluster.call_etcd("follower-1" if is_control else "voter-1", "kv/put", key=key, value=later_value)
    is_link_open.set()
    is_overwritten = wait_until(lambda: cluster.call_etcd("voter-1", "kv/range", key=key)["kvs"][0]["value"] != later_value, 3)
    return Outcome(not is_overwritten, f"the first put applied after the second: {is_overwritten}")
