"""A write has a UUIDv7 request ID from 26 hours ago that was never used. Control: the ID is from one hour ago."""

import time

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("route", "initial")
    age_hours = 1 if is_control else 26
    timestamp = f"{int((time.time() - age_hours * 3600) * 1000):012x}"
    request_id = f"{timestamp[:8]}-{timestamp[8:]}-7000-8000-000000000001"
    result = cluster.run_cli("put", "route", "updated", "--request-id", request_id)
    return Outcome(cluster.require_cli("get", "route") == "updated", f"the put gave {describe_result(result)}")
