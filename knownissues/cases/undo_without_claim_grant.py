"""A producer that cannot read the claims undoes its put of a claimed job's key. Control: the admin undoes it."""

import json

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "producer", "role": "client", "read": ["job/"], "write": ["job/"]}])
    cluster.start_nodes()
    cluster.put_key("job/1", "work")
    claim = json.loads(cluster.require_cli("claim", "job/", "running/", "--ttl", "1h", "--json"))
    wrong_index = cluster.put_key("job/1", "wrong")
    cluster.require_cli("lease", "revoke", str(claim["lease"]))
    cluster.require_cli("undo", "job/1", "--index", str(wrong_index), client="admin" if is_control else "producer")
    result = cluster.run_cli("get", "job/1")
    return Outcome(result.stdout.strip() == "work", f"get gave {describe_result(result)}")
