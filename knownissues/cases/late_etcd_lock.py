"""A JSON Lock times out while a follower's uplink stalls, and the client locks and unlocks through the voter.

The follower does not see the client leave. Control: it does.
"""

import time

from harness import Outcome, encode_base64, wait_until
from stalled_follower import abandon_call, start_stalling_cluster


def run_case(is_control: bool) -> Outcome:
    cluster, is_link_open = start_stalling_cluster()
    name, lease_id = encode_base64("dock"), cluster.call_etcd("voter-1", "lease/grant", TTL=600)["ID"]
    is_link_open.clear()
    with abandon_call(cluster, "lock/lock", name=name, lease=lease_id) as connection:
        if is_control:
            connection.close()
            time.sleep(0.1)
        key = cluster.call_etcd("voter-1", "lock/lock", name=name, lease=lease_id)["key"]
        cluster.call_etcd("voter-1", "lock/unlock", key=key)
        is_link_open.set()
        is_taken = wait_until(lambda: "kvs" in cluster.call_etcd("voter-1", "kv/range", key=key), 3)
    return Outcome(not is_taken, f"the first Lock took the released lock: {is_taken}")
