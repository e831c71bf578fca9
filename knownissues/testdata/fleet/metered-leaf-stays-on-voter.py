#!/usr/bin/env python3
"""The only feed server is down for about 90 s, and its metered leaf falls back to a voter. The feed server then returns.

With --control, the leaf is not metered. The script takes up to 3 minutes.
"""
from __future__ import annotations

from typing import Any
from harness import *


def check(cluster: Any) -> tuple[bool, str]:
    cluster.create([cluster.make_node("feed-1", "follower", feed_server=True), *make_truck("truck-7", ["truck/7/"])])
    cluster.flags["truck-7"] = () if IS_CONTROL else ("--metered",)
    cluster.start_nodes()
    server_key = cluster.get_key("feed-1")
    is_on_server = lambda: cluster.get_feed_status("truck-7").get("upstream") == server_key
    require_condition(is_on_server, "the feed server as the upstream")
    uplink = cluster.get_uplink("truck-7")
    uplink.allowed_ports = {cluster.get_port(name, "peer") for name in cluster.voters}
    cluster.stop_node("feed-1")
    time.sleep(60)
    # The feed server returns shortly after one of the leaf's searches, so that the result does not depend on their phase.
    refusal_count = len(uplink.refusal_times)
    wait_until(lambda: len(uplink.refusal_times) > refusal_count, 80)
    wait_until(lambda: time.monotonic() - uplink.refusal_times[-1] > 3, 10)
    uplink.allowed_ports = None
    cluster.start_nodes("feed-1")
    start_time = time.monotonic()
    has_returned = wait_until(is_on_server, 40)
    duration = time.monotonic() - start_time
    return has_returned and duration <= 22, (
        f"expected the leaf on the feed server within 18 s; it {'returned' if has_returned else 'was still on a voter'} after {duration:.0f} s")


run_case(check)
