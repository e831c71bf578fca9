"""A candidate of the npm package etcd3, in the namespace "app", precedes a backup and restore. Control: in "app/"."""

import os
import shutil

from harness import Cluster, Outcome, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    lease_id = cluster.call_etcd("voter-1", "lease/grant", TTL=3600)["ID"]
    key = encode_base64(f"{'app/' if is_control else 'app'}election/planner/{lease_id}")
    cluster.call_etcd("voter-1", "kv/txn", compare=[{"key": key, "target": "CREATE", "create_revision": 0}],
                      success=[{"request_put": {"key": key, "value": encode_base64("Lyon"), "lease": lease_id}}])
    cluster.require_cli("backup", "file.backup")
    cluster.stop_node("voter-1")
    cluster.require_cli("restore", "--from", "file.backup", "--members", "members.toml", "--dir", "restored")
    shutil.rmtree("cluster")
    os.rename("restored", "cluster")
    cluster.start_nodes()
    keys = cluster.call_etcd("voter-1", "kv/range", key=key).get("kvs", [])
    return Outcome(not keys, f"the keys of the candidate are {keys}")
