"""Every connection breaks after 200 KB of a backup of 400 KB. Control: the backup has 40 KB."""

import base64
import os

from breaking_proxy import is_within_limit, start_voter_behind_proxy
from harness import Cluster, Outcome, describe_result, encode_base64, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    start_voter_behind_proxy(cluster, is_within_limit)
    value = base64.b64encode(os.urandom(40_000 if is_control else 400_000)).decode()
    cluster.call_etcd("voter-1", "kv/put", key=encode_base64("map"), value=value)
    result = cluster.run_cli("backup", "file.backup")
    return Outcome(result.returncode == 0, f"backup gave {describe_result(result)}")
