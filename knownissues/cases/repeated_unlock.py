"""An etcd client locks, unlocks, locks again, and then repeats its first Unlock. Control: it does not repeat it."""

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    lease_id = cluster.call_etcd("voter-1", "lease/grant", TTL=600)["ID"]
    first_key = cluster.call_etcd("voter-1", "lock/lock", name=encode_base64("dock"), lease=lease_id)["key"]
    cluster.call_etcd("voter-1", "lock/unlock", key=first_key)
    second_key = cluster.call_etcd("voter-1", "lock/lock", name=encode_base64("dock"), lease=lease_id)["key"]
    if not is_control:
        cluster.call_etcd("voter-1", "lock/unlock", key=first_key)
    is_held = "kvs" in cluster.call_etcd("voter-1", "kv/range", key=second_key)
    return Outcome(is_held, f"the second hold still has its key: {is_held}")
