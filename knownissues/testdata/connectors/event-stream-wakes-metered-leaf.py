#!/usr/bin/env python3
"""An open /v1/events stream, or a waiting /v1/claim, makes a metered leaf poll every 2 s instead of every 25 s.

Each leaf runs as its own user, so that nftables can count the bytes that it sends. It needs setpriv and nft.
--control gives both leaves an etcd watch with progress notices instead.
"""

from __future__ import annotations

from typing import Any
import json
import socket
import subprocess
import time

from harness import IS_CONTROL, Cluster, encode_base64, make_voters, run_case

FIRST_USER_ID = 5000
SETTLE_SECONDS = 35  # the pings after a request stop within 20 s
MEASURE_SECONDS = 50
SECONDS_PER_MONTH = 30 * 24 * 3600
LIMIT_MB_PER_MONTH = 33  # the promise is for both directions, and only one is counted
LEAF_NAMES = ["events", "claim"]


def build_request(name: str) -> Any:
    prefix = f"truck/{name}/"
    if IS_CONTROL:
        path, body = "/v3/watch", {"create_request": {"key": encode_base64(prefix + "route"), "progress_notify": True}}
    elif name == "claim":
        path, body = "/v1/claim", {"queue_prefix": prefix + "jobs/", "claim_prefix": prefix + "running/", "wait": "10m"}
    else:
        return f"GET /v1/events?prefix={prefix} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    document = json.dumps(body)
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(document)}\r\n\r\n{document}".encode()


def check_traffic() -> tuple[bool, str]:
    feed_server = {"name": "feed", "role": "follower", "feed_server": True, "addresses": ["127.0.0.1:7110"]}
    leaves = [{"name": name, "role": "leaf", "read": [f"truck/{name}/"], "write": [f"truck/{name}/"]} for name in LEAF_NAMES]
    cluster = Cluster([*make_voters(3), feed_server, *leaves])
    cluster.start_nodes(["voter-1", "voter-2", "voter-3", "feed"])
    rules = ""
    for user_id, name in enumerate(LEAF_NAMES, FIRST_USER_ID):
        cluster.start_node(name, "--metered", "--no-lan-discovery", user_id=user_id)
        local_ports = f"{cluster.get_http_port(name)}, {cluster.get_etcd_port(name)}"
        rules += f'meta skuid {user_id} tcp sport != {{ {local_ports} }} counter comment "{name}"\n'
    cluster.wait_for_readiness()
    connections = [socket.create_connection(("127.0.0.1", cluster.get_etcd_port(name))) for name in LEAF_NAMES]
    for name, connection in zip(LEAF_NAMES, connections):
        connection.sendall(build_request(name))

    time.sleep(SETTLE_SECONDS)
    table = f"table ip traffic {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    time.sleep(MEASURE_SECONDS)
    listing = json.loads(subprocess.run(["nft", "-j", "list", "table", "ip", "traffic"], capture_output=True).stdout)
    rates = {}
    for rule in (entry["rule"] for entry in listing["nftables"] if "rule" in entry):
        byte_count = next(part["counter"]["bytes"] for part in rule["expr"] if "counter" in part)
        rates[rule["comment"]] = round(byte_count / MEASURE_SECONDS * SECONDS_PER_MONTH / 1e6)
    if not all(rates.get(name) for name in LEAF_NAMES):
        raise RuntimeError(f"a leaf has sent nothing: {rates}")
    return max(rates.values()) <= LIMIT_MB_PER_MONTH, (
        f"expected a metered leaf with no change to use at most {LIMIT_MB_PER_MONTH} MB a month; "
        f"the leaves sent these MB a month, without what they received: {rates}")


run_case(check_traffic)
