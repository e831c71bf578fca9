#!/usr/bin/env python3
"""A leaf on the minority side needs several seconds to refuse a write if its feed server is on the other side.

Two of three voters and the feed server are paused. With --control, the feed server keeps running.
"""

from __future__ import annotations

from typing import Any
import json
import os
import signal
import time
import urllib.error
import urllib.request

from harness import IS_CONTROL, run_script

# The promise is 1 s. The rest allows for a busy machine.
MAX_ERROR_SECONDS = 2


def put_key(leaf: str) -> Any:
    """Returns the HTTP status, the body and the duration."""
    start_time = time.monotonic()
    try:
        response = urllib.request.urlopen(f"http://{leaf['etcd_address']}/v1/put", json.dumps({"key": "truck/1/x", "value": "v"}).encode(), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read().decode().strip(), time.monotonic() - start_time


def run_case(workspace: Any) -> tuple[bool, str]:
    workspace.start_cluster("--voters", "3", "--relays", "1", "--feed-servers", "1", "--leaves", "2")
    leaf = workspace.nodes["leaf-1"]
    feed_server = next(node for node in workspace.nodes.values() if node["feed_server"])
    workspace.run_peerlog("member", "update", feed_server["name"], "--write", "truck/")
    workspace.run_peerlog("member", "update", "leaf-1", "--write", "truck/1/")
    for _ in range(25):  # a leaf returns to its feed server within 18 s
        status, body, _ = put_key(leaf)
        time.sleep(0.8)
    if status != 200:
        raise RuntimeError(f"the put before the fault returned {status}: {body}")
    for node in [workspace.nodes["voter-1"], workspace.nodes["voter-2"]] + [feed_server] * (not IS_CONTROL):
        os.kill(node["pid"], signal.SIGSTOP)
        workspace.callback(os.kill, node["pid"], signal.SIGCONT)
    time.sleep(0.2)
    status, body, seconds = put_key(leaf)
    return status != 200 and seconds < MAX_ERROR_SECONDS, f"expected an error within 1 s; got {status} after {seconds:.1f} s: {body}"


run_script(run_case)
