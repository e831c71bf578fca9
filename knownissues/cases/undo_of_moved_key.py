"""A transaction moves a value to a leased key, and a later put of its old key is undone. Control: the value changes."""

import json

from harness import Cluster, Outcome, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("offer/7", "route")
    lease = cluster.require_cli("lease", "grant", "3s")
    put = {"op": "put", "key": "active/7", "value": "other" if is_control else "route", "lease": lease}
    cluster.require_cli("txn", stdin=json.dumps({"then": [{"op": "del", "key": "offer/7"}, put]}))
    log_index = cluster.put_key("offer/7", "wrong")
    require_condition(lambda: cluster.run_cli("get", "active/7").returncode == 3, "the end of the lease")
    cluster.run_cli("undo", "offer/7", "--index", str(log_index))
    value = cluster.run_cli("get", "offer/7").stdout.strip()
    return Outcome(value != "route", f"offer/7 has the value {value!r}")
