#!/usr/bin/env python3
"""Writes with a window of 30 s fail through a depot with an uplink of 128 kbit/s, although they need under half of it.

It sends 200 kB. --concurrent sends four writes of 48 kB at once. --control uses a window of 5 minutes.
"""

from __future__ import annotations

import base64
import os
import sys
import time

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, make_node, make_voters, run_case, start_thread, wait_for_version


def check_writes() -> tuple[bool, str]:
    write_count, value_bytes = (4, 48_000) if "--concurrent" in sys.argv else (1, 200_000)
    cluster = Cluster([*make_voters(3), make_node("depot", "follower", write=[""])])
    uplink = cluster.attach_uplink("depot")
    wait_for_version(cluster.start_nodes()).require_post("depot", "/v1/put", {"key": "state", "value": "online"})
    time.sleep(8)  # a cluster time below 7.5 s would admit the first attempt
    uplink.upstream_bytes_per_second, uplink.round_trip_seconds = 16_000, 0.05
    results: list[tuple[int, int, str]] = []

    def append_event(number: int) -> None:
        body = {"key": f"photo/{number}", "value_base64": base64.b64encode(os.urandom(value_bytes)).decode(),
                "request_id": f"peerlog:window:{'5m' if IS_CONTROL else '30s'}:photo-{number}"}
        start_time = time.monotonic()
        try:
            status, response = cluster.post_json("depot", "/v1/append", body, timeout_seconds=100)
        except TimeoutError:
            status, response = 0, {}
        results.append((status, round(time.monotonic() - start_time), response.get("error", "")[:160]))

    for thread in [start_thread(append_event, number) for number in range(write_count)]:
        thread.join()
    return all(status == 200 for status, _, _ in results), (
        f"expected 200 for each write; (status, seconds, error): {results}; uploaded {uplink.upstream_byte_count} bytes")


run_case(check_writes)
