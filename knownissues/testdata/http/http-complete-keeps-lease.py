#!/usr/bin/env python3
"""/v1/complete keeps the lease that /v1/claim has granted, so finished jobs use the lease quota for their whole TTL.

With --control the worker revokes each lease through /v3/lease/revoke, as the Go client does by itself.
"""

from __future__ import annotations

from typing import Any
from harness import IS_CONTROL, Cluster, make_voters, run_case, wait_until

JOB_COUNT = 200


def check_lease_count() -> tuple[bool, str]:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    for number in range(JOB_COUNT):
        cluster.require_post("voter-1", "/v1/put", {"key": f"jobs/{number}", "value": "x"})
        claim = cluster.require_post("voter-1", "/v1/claim",
                                     {"queue_prefix": "jobs/", "claim_prefix": "running/", "ttl": "1h"})
        cluster.require_post("voter-1", "/v1/complete", {"guard": claim["guard"]})
        if IS_CONTROL:
            cluster.post_json("voter-1", "/v3/lease/revoke", {"ID": str(int(claim["lease"], 16))})

    def count_leases() -> Any:
        return len(cluster.require_post("voter-1", "/v3/lease/leases", {}).get("leases", []))

    has_passed = wait_until(lambda: count_leases() == 0, 5)
    return has_passed, f"expected no lease after {JOB_COUNT} completed jobs; {count_leases()} remain"


run_case(check_lease_count)
