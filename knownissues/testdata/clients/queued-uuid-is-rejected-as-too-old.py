#!/usr/bin/env python3
"""Queued writes with a UUIDv7 are rejected as too old on their first attempt.

Two trucks run one application with one client key. Both have been offline for two days, so their IDs are that old.
Truck 8 uploads first, and truck 7 about 70 s later. --control gives each truck's application its own key.

With --no-clock there is one truck, whose clock starts at the same old date at each boot. It queues during two boots.
"""

from __future__ import annotations

from typing import Any
import os
import sys
import time
import uuid

from harness import IS_CONTROL, Cluster, make_truck, make_voters, require_condition, run_case

WRITE_COUNT = 20
EXPIRY_SECONDS = 70  # the leader looks for expired IDs once a minute


def create_uuid_v7(unix_seconds: Any) -> Any:
    number = int(unix_seconds * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    number = number & ~(0xF << 76) | 0x7 << 76
    return str(uuid.UUID(int=number & ~(0x3 << 62) | 0x2 << 62))


def check_first_use() -> tuple[bool, str]:
    fleet_application = {"name": "fleet-app", "role": "client", "read": ["truck/"], "write": ["truck/"]}
    cluster = Cluster([*make_voters(3), *make_truck(7), *make_truck(8), fleet_application])
    uplink = cluster.attach_uplink("truck-7")
    cluster.start_nodes()
    has_no_clock = "--no-clock" in sys.argv
    start_time = 1_600_000_000 if has_no_clock else time.time() - 2 * 24 * 3600

    def queue_scans(number: Any, topic: Any, offset_seconds: Any) -> None:
        client = f"truck-{number}-app" if IS_CONTROL or has_no_clock else "fleet-app"
        for index in range(WRITE_COUNT):
            request_id = create_uuid_v7(start_time + offset_seconds + 30 * index)
            cluster.require_cli("log", "append", topic, index, "--queue", "--request-id", request_id, "--node", f"truck-{number}", client=client)

    if has_no_clock:
        queue_scans(7, "truck/7/first-boot", 0)
    else:
        cluster.require_cli("outbox", "list", "--node", "truck-7", client="fleet-app")
        queue_scans(8, "truck/8/scan", 0)
    require_condition(lambda: len(cluster.read_events("truck/")) == WRITE_COUNT, "the first upload")
    expiry_time = time.monotonic() + EXPIRY_SECONDS
    uplink.disconnect()
    queue_scans(7, "truck/7/scan", 3600 if has_no_clock and IS_CONTROL else 7)
    time.sleep(max(expiry_time - time.monotonic(), 0))
    uplink.connect()
    require_condition(lambda: cluster.get_status("truck-7")["outbox"]["pending_count"] == 0, "the upload of truck 7")
    applied_count = len(cluster.read_events("truck/7/scan"))
    rejections = cluster.list_outbox()
    return applied_count == WRITE_COUNT, (f"expected all {WRITE_COUNT} queued writes to apply; {applied_count} have, and "
                                          f"{len(rejections)} are rejected: {rejections[0].get('error') if rejections else ''}")


run_case(check_first_use)
