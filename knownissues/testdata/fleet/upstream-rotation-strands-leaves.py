#!/usr/bin/env python3
"""A truck reaches the cluster only through its depot, or with --feed-server through the wss:// address of a feed server.
That upstream runs `peerlog key rotate` while both are online.

With --control, the upstream restarts instead.
"""
from __future__ import annotations

from typing import Any
from harness import *

USES_FEED_SERVER = "--feed-server" in sys.argv


def check(cluster: Any) -> tuple[bool, str]:
    upstream = cluster.make_node("hub", "follower")
    if USES_FEED_SERVER:
        upstream |= {"feed_server": True, "write": ["truck/"]}
        upstream["addresses"].append(f"wss://{cluster.get_address('hub')}/peerlog")
    cluster.create([upstream, *make_truck("truck-7", ["truck/7/"], ["truck/7/"])])
    uplink = cluster.get_uplink("truck-7")
    if USES_FEED_SERVER:
        uplink.restrict_ports({cluster.get_port("hub", "peer")})
    else:
        cluster.flags["truck-7"] = ("--upstream", "hub")
    cluster.start_nodes()
    uplink.restrict_ports({cluster.get_port("hub", "peer")})
    cluster.require_cli("put", "truck/7/route", "Lyon")
    require_condition(lambda: cluster.read_locally("truck-7", "truck/7/route") == "Lyon", "the first route on the leaf")

    if IS_CONTROL:
        cluster.stop_node("hub")
        cluster.start_node("hub")
    else:
        rotation = cluster.run_cli("key", "rotate", "--config", cluster.get_path("hub", "node.toml"), client=None)
        log_step(f"key rotate: {rotation.returncode} {rotation.stdout.strip()} {rotation.stderr.strip()}")
    cluster.require_cli("wait", "hub", "--timeout", "30s")
    cluster.require_cli("put", "truck/7/route", "Turin")
    is_fed = lambda: cluster.read_locally("truck-7", "truck/7/route") == "Turin"
    if not wait_until(is_fed, 30):
        log_step(f"feed error: {cluster.get_feed_status('truck-7').get('error')}")
        cluster.require_cli("member", "update-seeds", cluster.get_path("truck-7", "node.toml"))
        cluster.stop_node("truck-7")
        cluster.start_node("truck-7")
        log_step(f"fed after update-seeds and a restart: {wait_until(is_fed, 20)}")
        return False, "expected the leaf to get the new route within 30 s of its upstream's readiness; it still had the old one"
    return True, "expected the leaf to get the new route, and it did"


run_case(check)
