"""At cluster version 1, the empty key truck/7 gets the lease 7. A restore follows. Control: the key is truck/x."""

import os
import shutil

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    key = "truck/x" if is_control else "truck/7"
    cluster = Cluster(make_voters(1), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.stop_node("voter-1")
    cluster.start_node("voter-1", "--hold-cluster-version", executable=PEERLOG)
    cluster.wait_for_readiness()
    cluster.call_etcd("voter-1", "lease/grant", ID=7, TTL=3600)
    cluster.call_etcd("voter-1", "kv/put", key=encode_base64(key), lease=7)
    cluster.require_cli("backup", "file.backup")
    cluster.stop_node("voter-1")
    cluster.require_cli("restore", "--from", "file.backup", "--members", "members.toml", "--dir", "restored")
    shutil.rmtree("cluster")
    os.rename("restored", "cluster")
    cluster.start_node("voter-1", executable=PEERLOG)
    cluster.wait_for_readiness()
    result = cluster.run_cli("get", key)
    return Outcome(result.returncode == 0, f"get gave {describe_result(result)}")
