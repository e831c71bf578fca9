#!/usr/bin/env python3
"""A job of `put --ttl` must be gone after its TTL, also if a claim of it is abandoned. --control makes no claim."""

import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, describe_result, make_voters, run_case


def check_expiry() -> tuple[bool, str]:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    cluster.require_cli("put", "jobs/offer-1", "valid for 4 s", "--ttl", "4s")
    if not IS_CONTROL:
        cluster.require_cli("claim", "jobs/", "running/", "--ttl", "1s")
    time.sleep(8)
    result = cluster.run_cli("get", "jobs/offer-1", "--json")
    return result.returncode == 3, f"expected no key 8 s after a put with a TTL of 4 s; get gave {describe_result(result)}"


run_case(check_expiry)
