"""Every connection breaks after 200 KB, while a new voter copies an older event of 400 KB. Control: of 40 KB."""

import os

from breaking_proxy import is_within_limit, start_voter_behind_proxy
from harness import Cluster, Outcome, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    start_voter_behind_proxy(cluster, is_within_limit)
    cluster.require_cli("log", "append", "photos", stdin=os.urandom(20_000 if is_control else 200_000).hex())
    cluster.require_cli("member", "add", "voter-2", "--role", "voter", "--address", "127.0.0.1:7102", "--dir", "cluster")
    start_voter_behind_proxy(cluster, is_within_limit, number=2)
    is_complete = wait_until(lambda: cluster.get_status("voter-2")["backfill"].get("complete"), 8)
    return Outcome(is_complete, f"the backfill is {cluster.get_status('voter-2')['backfill']}")
