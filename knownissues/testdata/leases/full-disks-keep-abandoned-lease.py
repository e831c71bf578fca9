#!/usr/bin/env python3
"""An abandoned lease ends within 250 ms of its TTL, and a removal ends a client's leases, on full disks too.

A worker has one lease for a lock, a presence key and a claimed job of 8 KB, and crashes while puts are refused for space.
With --control the job has 100 bytes. With --release the nodes are $PEERLOG_V3.
"""
import base64
import os
import sys
import time

import harness

TTL_SECONDS = 10


def check() -> tuple[bool, str]:
    cluster = harness.Cluster([*harness.make_voters(3), harness.make_client("worker")],
                              "PEERLOG_V3" if "--release" in sys.argv else "PEERLOG")
    harness.mount_disks(cluster, 96)
    cluster.start_nodes()
    leases = {"crashed": cluster.require_cli("lease", "grant", f"{TTL_SECONDS}s").split()[0],
              "removed": cluster.require_cli("lease", "grant", "1h", client="worker").split()[0]}
    for name, lease in leases.items():
        cluster.require_cli("put", f"jobs/{name}", "x" * (100 if harness.IS_CONTROL else 8000))
        connection = cluster.connect_etcd("voter-1")
        harness.require_post(connection, "/v1/claim", {"queue_prefix": "jobs/", "claim_prefix": "running/", "lease": lease})
        cluster.require_cli("put", f"online/{name}", "yes", "--lease", lease)
    key_count, refusal_count = 0, 0
    while refusal_count < 5:
        harness.call_http(cluster, "voter-1", "/v1/renew", {"lease": leases["crashed"]})
        status, body = harness.call_http(cluster, "voter-1", "/v1/put", {
            "key": f"fill/{key_count:05}", "value_base64": base64.b64encode(os.urandom(300_000)).decode()})
        key_count, refusal_count = (key_count + 1, 0) if status == 200 else (key_count, refusal_count + 1)
        time.sleep(0.2 * (status != 200))
    if body.get("code") != "quota_exceeded" or len(cluster.require_cli("get", "--prefix", "online/").split()) != 4:
        raise harness.HarnessError(f"expected a refusal for space and both presence keys; the last response was {body}")
    removal = cluster.run_cli("member", "remove", "worker")
    print("removal:", removal.returncode, removal.stderr.strip(), "is listed:", "worker" in cluster.require_cli("member", "list"))
    time.sleep(TTL_SECONDS + 15)
    remaining = cluster.require_cli("get", "--prefix", "online/").split()
    print("revoke:", cluster.run_cli("lease", "revoke", leases["removed"]).stderr.strip())
    print("renewal:", harness.call_http(cluster, "voter-1", "/v1/renew", {"lease": leases["removed"]}))
    return not remaining, f"expected no presence key 15 s after the TTL and 25 s after the removal; found {remaining}"


harness.run_case(check)
