#!/usr/bin/env python3
"""One leaf's large response blocks the feed server's stream to the leader, so a lease of another leaf ends.

The feed server's downlink has at most 2 Mbit/s. Truck 7 runs one transaction whose result has 2 MB, while truck 8 renews a lease
of 5 s after each third of it. The leaves reach only the feed server, unless --with-voters is set.
--control sends that transaction from a client of its own over the same link.
"""

from __future__ import annotations

import base64
import json
import os
import sys
import time

from harness import IS_CONTROL, Cluster, encode_base64, make_node, make_truck, make_voters, require_condition, run_case, start_thread

TTL_SECONDS = 5


def check_lease() -> tuple[bool, str]:
    depot = make_node("depot", "follower", feed_server=True, write=["truck/"])
    cluster = Cluster([*make_voters(3), depot, *make_truck(7), *make_truck(8)])
    link = cluster.attach_uplink("depot")
    cluster.start_nodes([*cluster.node_names[:3], "depot"])
    lines = (json.dumps({"key": f"truck/7/map/{number}", "value_base64": base64.b64encode(os.urandom(500_000)).decode()}) for number in range(4))
    cluster.require_cli("import", stdin="\n".join(lines))
    uplinks = [cluster.attach_uplink(name) for name in ("truck-7", "truck-8")]
    cluster.start_nodes(["truck-7", "truck-8"])
    depot_key = cluster.require_cli("keygen", "--show", "cluster/depot/key.pem")
    require_condition(lambda: all(cluster.get_status(name)["feed"].get("upstream") == depot_key for name in ("truck-7", "truck-8")),
                      "the depot as the upstream of both leaves")
    for uplink in [] if "--with-voters" in sys.argv else uplinks:
        uplink.blocked_ports = {cluster.get_peer_port(name) for name in cluster.node_names[:3]}
        uplink.disconnect()
        uplink.connect()
    time.sleep(2)
    link.downstream_bytes_per_second = 250_000
    lease = cluster.require_post("truck-8", "/v3/lease/grant", {"TTL": TTL_SECONDS})["ID"]
    cluster.require_post("truck-8", "/v3/kv/put", {"key": encode_base64("truck/8/online"), "lease": lease})
    renewals, is_done = [], []

    def renew_lease() -> None:
        while not is_done:
            start_time = time.monotonic()
            status, _ = cluster.post_json("truck-8", "/v1/renew", {"lease": f"{int(lease):x}"}, timeout_seconds=100)
            renewals.append((status, round(time.monotonic() - start_time, 1)))
            time.sleep(max(start_time + TTL_SECONDS / 3 - time.monotonic(), 0))

    start_thread(renew_lease)
    time.sleep(TTL_SECONDS / 3 + 1.4)  # the next renewal is due soon
    start_time = time.monotonic()
    if IS_CONTROL:
        txn = json.dumps({"then": [{"op": "del", "key": "truck/7/map/", "prefix": True, "previous": True}]})
        status = cluster.run_cli("txn", stdin=txn, client="truck-7-app", environment={"PEERLOG_DIAL_PROXY": link.url}).returncode
    else:
        deletion = {"key": encode_base64("truck/7/map/"), "range_end": encode_base64("truck/7/map0"), "prev_kv": True}
        status, _ = cluster.post_json("truck-7", "/v3/kv/deleterange", deletion, timeout_seconds=90)
    print(f"the delete ended with {status} after {time.monotonic() - start_time:.0f} s")
    time.sleep(TTL_SECONDS)
    is_alive = cluster.run_cli("get", "truck/8/online").returncode == 0
    is_done.append(True)
    return is_alive, (f"expected the lease of truck 8 to last; it is alive: {is_alive}; "
                      f"the slowest renewal took {max(seconds for _, seconds in renewals)} s")


run_case(check_lease)
