"""A put of a claimed job's key is undone after the claim has left the log. Control: the log is not compacted."""

import json
import os

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_node("voter-1", "--retention-bytes", "4194304")
    cluster.wait_for_readiness()
    claim_index = str(cluster.put_key("job/1", "work") + 1)
    claim = json.loads(cluster.require_cli("claim", "job/", "running/", "--ttl", "1h", "--json"))

    def write_and_check_compaction() -> bool:
        cluster.put_key("map", os.urandom(250_000).hex())
        result = cluster.run_cli("undo", "job/1", "--index", claim_index, "--dry-run")
        return "compacted" in result.stderr

    if not is_control:
        require_condition(write_and_check_compaction, "the compaction of the claim")
    wrong_index = cluster.put_key("job/1", "wrong")
    cluster.require_cli("lease", "revoke", str(claim["lease"]))
    cluster.require_cli("undo", "job/1", "--index", str(wrong_index))
    result = cluster.run_cli("get", "job/1")
    return Outcome(result.stdout.strip() == "work", f"get gave {describe_result(result)}")
