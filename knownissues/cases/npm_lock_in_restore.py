"""The transaction of lock(NAME) in the npm package etcd3 precedes a backup and restore. Control: the Lock service."""

import os
import shutil

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    name = encode_base64("planner")
    lease_id = cluster.call_etcd("voter-1", "lease/grant", TTL=3600)["ID"]
    if is_control:
        cluster.call_etcd("voter-1", "lock/lock", name=name, lease=lease_id)
    else:
        cluster.call_etcd("voter-1", "kv/txn", compare=[{"key": name, "target": "CREATE", "create_revision": 0}],
                          success=[{"request_put": {"key": name, "lease": lease_id}}])
    cluster.require_cli("backup", "file.backup")
    cluster.stop_node("voter-1")
    cluster.require_cli("restore", "--from", "file.backup", "--members", "members.toml", "--dir", "restored")
    shutil.rmtree("cluster")
    os.rename("restored", "cluster")
    cluster.start_nodes()
    keys = cluster.call_etcd("voter-1", "kv/range", key=name, range_end=encode_base64("planner0")).get("kvs", [])
    return Outcome(not keys, f"the keys of the lock are {keys}")
