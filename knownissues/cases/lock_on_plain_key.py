"""A client takes the lock `dock` as npm etcd3 does, by creating the key `dock`, and then `peerlog lock dock` runs.

Control: the client calls the Lock service.
"""

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters

EXIT_NOT_APPLIED = 4


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    name = encode_base64("dock")
    lease_id = cluster.call_etcd("voter-1", "lease/grant", TTL=600)["ID"]
    if is_control:
        cluster.call_etcd("voter-1", "lock/lock", name=name, lease=lease_id)
    else:
        cluster.call_etcd("voter-1", "kv/txn", compare=[{"key": name, "target": "CREATE", "create_revision": 0}],
                          success=[{"request_put": {"key": name, "lease": lease_id}}])
    result = cluster.run_cli("lock", "--try", "dock", "--", "true")
    if result.returncode not in (0, EXIT_NOT_APPLIED):
        raise RuntimeError(f"peerlog lock gave {describe_result(result)}")
    return Outcome(result.returncode == EXIT_NOT_APPLIED, f"peerlog lock gave {describe_result(result)}")
