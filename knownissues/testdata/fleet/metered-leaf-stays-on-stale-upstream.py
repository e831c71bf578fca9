#!/usr/bin/env python3
"""A metered truck is parked at a depot that has lost its WAN, and has no other link for 2 to 4 minutes. Its own link then returns.

With --control, the leaf is not metered. The script takes up to 6 minutes.
"""
from __future__ import annotations

from typing import Any
from harness import *


def check(cluster: Any) -> tuple[bool, str]:
    cluster.create([cluster.make_node("depot-1", "follower"), *make_truck("truck-7", ["truck/7/"])])
    cluster.flags["truck-7"] = ("--upstream", "depot-1", *([] if IS_CONTROL else ["--metered"]))
    # The depot is behind NAT: only the truck's proxy leads from its listed address to its listener.
    uplink, listen_port = cluster.get_uplink("truck-7"), allocate_port()
    uplink.port_map[cluster.get_port("depot-1", "peer")] = listen_port
    cluster.flags["depot-1"] = ("--listen-address", f"127.0.0.1:{listen_port}", "--advertise-addresses", cluster.get_address("depot-1"))
    cluster.start_nodes()
    uplink.restrict_ports({cluster.get_port("depot-1", "peer")})
    cluster.require_cli("put", "truck/7/route", "Lyon")
    require_condition(lambda: cluster.read_locally("truck-7", "truck/7/route") == "Lyon", "the route on the leaf")

    cluster.get_uplink("depot-1").disconnect()
    time.sleep(110)
    if cluster.get_feed_status("truck-7").get("staleness_seconds", 0) < 100:
        raise HarnessError("the depot is not cut off")
    # The link returns shortly after one of the leaf's searches, so that the result does not depend on their phase.
    refusal_count = len(uplink.refusal_times)
    wait_until(lambda: len(uplink.refusal_times) > refusal_count, 160)
    wait_until(lambda: time.monotonic() - uplink.refusal_times[-1] > 3, 10)
    uplink.allowed_ports = None
    log_step("the leaf can reach the voters again")
    start_time = time.monotonic()
    cluster.require_cli("put", "truck/7/route", "Turin")
    is_fed = wait_until(lambda: cluster.read_locally("truck-7", "truck/7/route") == "Turin", 45)
    duration = time.monotonic() - start_time
    log_step(f"feed status: {cluster.get_feed_status('truck-7')}")
    return is_fed and duration <= 32, (
        f"expected the new route within 30 s of the link's return; it {'arrived' if is_fed else 'was missing'} after {duration:.0f} s")


run_case(check)
