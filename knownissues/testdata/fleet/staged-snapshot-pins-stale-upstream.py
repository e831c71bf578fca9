#!/usr/bin/env python3
"""A truck loses its link during the snapshot for a new prefix, and attaches to a depot that has no WAN. The voters' log
then moves past the staged snapshot, and the truck's link returns.

With --control, the truck gets no new prefix, and so has no staged snapshot.
"""
from __future__ import annotations

from typing import Any
from harness import *


def check(cluster: Any) -> tuple[bool, str]:
    cluster.create([cluster.make_node("depot-1", "follower"), *make_truck("truck-7", ["truck/7/"])])
    cluster.flags = {name: ("--retention-bytes", "16000000") for name in cluster.voters}
    # The depot is behind NAT: only the truck's proxy leads from its listed address to its listener.
    uplink, depot_port, listen_port = cluster.get_uplink("truck-7"), cluster.get_port("depot-1", "peer"), allocate_port()
    uplink.port_map[depot_port] = listen_port
    cluster.flags["depot-1"] = ("--listen-address", f"127.0.0.1:{listen_port}", "--advertise-addresses", cluster.get_address("depot-1"))
    cluster.start_nodes()
    for number in range(20):
        cluster.require_cli("put", f"maps/{number}", "-", stdin=os.urandom(100000).hex())
    cluster.require_cli("put", "truck/7/route", "Lyon")
    for name in ("depot-1", "truck-7"):
        require_condition(lambda: cluster.read_locally(name, "truck/7/route") == "Lyon", f"the route on {name}")
    cluster.get_uplink("depot-1").disconnect()

    uplink.bytes_per_second = 200000
    uplink.restrict_ports({cluster.get_port(name, "peer") for name in cluster.voters})
    if not IS_CONTROL:
        cluster.require_cli("member", "update", "truck-7", "--read", "truck/7/", "--read", "maps/")
        require_condition(lambda: cluster.get_feed_status("truck-7").get("catch_up", {}).get("done_bytes", 0) > 100000,
                          "a part of the snapshot")
    uplink.restrict_ports({depot_port})
    uplink.bytes_per_second = 0
    depot_key = cluster.get_key("depot-1")
    require_condition(lambda: cluster.get_feed_status("truck-7").get("upstream") == depot_key, "the depot as the upstream")

    last_index = json.loads(cluster.require_cli("put", "truck/7/route", "Turin", "--json"))["log_index"]

    def is_expired() -> bool:
        cluster.require_cli("put", "other", "-", stdin=os.urandom(500000).hex())
        return all(cluster.get_status(name).get("oldest_log_index", 0) > last_index for name in cluster.voters)

    require_condition(is_expired, "the expiry of the voters' log", 60)
    uplink.allowed_ports = None
    is_fed = wait_until(lambda: cluster.read_locally("truck-7", "truck/7/route") == "Turin", 75)
    log_step(f"feed status: {cluster.get_feed_status('truck-7')}")
    return is_fed, f"expected the new route within 75 s of the link's return; it {'arrived' if is_fed else 'was missing'}"


run_case(check)
