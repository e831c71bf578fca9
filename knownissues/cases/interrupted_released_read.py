"""Every connection breaks after 200 KB of a read of 400 KB from the first release. Control: from this release."""

import os

from breaking_proxy import CONNECTION_BYTES, is_within_limit, start_voter_behind_proxy
from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1), PEERLOG if is_control else RELEASED_PEERLOG)
    value = os.urandom(CONNECTION_BYTES).hex()
    cluster.start_nodes()
    cluster.put_key("map", value)
    cluster.stop_node("voter-1")
    start_voter_behind_proxy(cluster, is_within_limit)
    result = cluster.run_cli("get", "map")
    return Outcome(result.stdout.strip() == value, f"get gave {describe_result(result)[:200]}")
