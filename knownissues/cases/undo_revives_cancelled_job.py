"""A claimed job is cancelled, and a later put of its key is undone. Control: there is no such put."""

import json

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("job/1", "work")
    claim = json.loads(cluster.require_cli("claim", "job/", "running/", "--ttl", "1h", "--json"))
    cluster.put_key("job/1", "replacement")
    cluster.require_cli("del", "job/1")
    if not is_control:
        cluster.require_cli("undo", "job/1", "--index", str(cluster.put_key("job/1", "wrong")))
    cluster.require_cli("lease", "revoke", str(claim["lease"]))
    result = cluster.run_cli("get", "job/1")
    return Outcome(result.returncode == 3, f"get gave {describe_result(result)}")
