"""At cluster version 1, the chosen lease ID 7 wins an election. A restore follows. Control: the ID is 2**62."""

import os
import shutil

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    lease_id = str(2**62 if is_control else 7)
    cluster = Cluster(make_voters(1), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.stop_node("voter-1")
    cluster.start_node("voter-1", "--hold-cluster-version", executable=PEERLOG)
    cluster.wait_for_readiness()
    cluster.call_etcd("voter-1", "lease/grant", ID=lease_id, TTL=3600)
    cluster.call_etcd("voter-1", "election/campaign",
                      name=encode_base64("planner"), value=encode_base64("Lyon"), lease=lease_id)
    cluster.require_cli("backup", "file.backup")
    cluster.stop_node("voter-1")
    cluster.require_cli("restore", "--from", "file.backup", "--members", "members.toml", "--dir", "restored")
    shutil.rmtree("cluster")
    os.rename("restored", "cluster")
    cluster.start_node("voter-1", executable=PEERLOG)
    cluster.wait_for_readiness()
    result = cluster.run_cli("lock", "planner", "--try", "--", "true")
    return Outcome(result.returncode == 0, f"lock gave {describe_result(result)}")
