#!/usr/bin/env python3
"""A leaf behind a link with a long round trip never connects, so its outbox never drains.

--round-trip=SECONDS selects the delay, 3 s by default. --control has 0.6 s.
With --relay the leaf reaches only a relay.
"""

from __future__ import annotations

import sys
import time

from harness import IS_CONTROL, Cluster, make_node, make_truck, make_voters, run_case, wait_until

TIMEOUT_SECONDS = 60


def check_link() -> tuple[bool, str]:
    round_trip_seconds = next((float(argument.partition("=")[2]) for argument in sys.argv if argument.startswith("--round-trip=")), 3)
    relays = [make_node("relay-1", "relay")] if "--relay" in sys.argv else []
    cluster = Cluster([*make_voters(3), *relays, *make_truck()])
    uplink = cluster.attach_uplink("truck-7")
    uplink.blocked_ports = {cluster.get_peer_port(name) for name in cluster.node_names[:3] if relays}
    cluster.start_nodes()
    cluster.require_cli("outbox", "list", "--node", "truck-7", client="truck-7-app")
    uplink.disconnect()
    uplink.round_trip_seconds = 0.6 if IS_CONTROL else round_trip_seconds
    cluster.require_cli("put", "truck/7/state", "delivered", "--queue", "--node", "truck-7", client="truck-7-app")
    time.sleep(2)
    uplink.connect()
    start_time = time.monotonic()
    has_applied = wait_until(lambda: time.sleep(0.4) or cluster.run_cli("get", "truck/7/state").returncode == 0, TIMEOUT_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    direct = cluster.run_cli("put", "truck/7/direct", "1", "--retry-timeout", "20s", client="truck-7-app", environment={"PEERLOG_DIAL_PROXY": uplink.url})
    print(f"a direct put over the same link exited with {direct.returncode}: {direct.stderr.strip() or direct.stdout.strip()}")
    return has_applied, (f"expected the queued write to apply within {TIMEOUT_SECONDS} s at a round trip of {uplink.round_trip_seconds} s; "
                         f"after {elapsed_seconds:.0f} s it has applied: {has_applied}; the outbox is {cluster.get_status('truck-7').get('outbox')}")


run_case(check_link)
