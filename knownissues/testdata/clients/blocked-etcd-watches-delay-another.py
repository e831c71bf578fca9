#!/usr/bin/env python3
"""Thirty etcd watches on a leaf whose receivers have stopped reading delay another watch by many seconds.

--control reads all of them.
"""

from __future__ import annotations

from typing import Any
import base64
import http.client
import json
import os
import socket
import time

from harness import IS_CONTROL, Cluster, encode_base64, make_truck, make_voters, run_case, start_thread, wait_until

BLOCKED_COUNT, EVENT_COUNT, VALUE_BYTES = 30, 60, 200_000


def check_delay() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), *make_truck()]).start_nodes()
    arrival_times, commit_times, connections = {}, {}, []

    def open_watch() -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.etcd_ports["truck-7"])
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.request("POST", "/v3/watch", json.dumps({"create_request": {"key": encode_base64("truck/7/map")}}))
        response = connection.getresponse()
        response.readline()
        connections.append((connection, response))
        return response

    def read_events(response: Any) -> None:
        for message in map(json.loads, response):
            for event in message.get("result", {}).get("events", []):
                arrival_times[int(event["kv"]["mod_revision"])] = time.monotonic()

    def discard_events(response: Any) -> None:
        while response.read1(1 << 20):
            pass

    start_thread(read_events, open_watch())
    for response in [open_watch() for _ in range(BLOCKED_COUNT)]:
        if IS_CONTROL:
            start_thread(discard_events, response)
    for _ in range(EVENT_COUNT):
        write = {"key": "truck/7/map", "value_base64": base64.b64encode(os.urandom(VALUE_BYTES)).decode()}
        log_index = cluster.require_post("voter-1", "/v1/put", write)["log_index"]
        commit_times[log_index] = time.monotonic()
        time.sleep(0.25)
    wait_until(lambda: len(arrival_times) == EVENT_COUNT, 60)
    delay_seconds = max(arrival_times.get(index, time.monotonic()) - commit_time for index, commit_time in commit_times.items())
    return delay_seconds < 3, f"expected each event within 3 s; {len(arrival_times)} of {EVENT_COUNT} arrived, the latest after {delay_seconds:.1f} s"


run_case(check_delay)
