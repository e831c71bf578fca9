#!/usr/bin/env python3
"""After one failed direct dial, a leaf keeps using an HTTPS_PROXY that accepts CONNECT and passes no peerlog traffic.

The mock proxy answers 200 before it connects, and closes a tunnel that does not start with TLS, as a proxy that
inspects TLS does. The trigger is one restart of the voters. With --control the proxy refuses CONNECT with 403.
"""

from __future__ import annotations

import socket
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, make_voters, run_case, wait_until

VOTER_HOST = "10.99.0.1"  # on the loopback interface of the private namespace; HTTPS_PROXY skips 127.0.0.0/8
PROXY_PORT = 3128
CATCH_UP_TIMEOUT_SECONDS = 45
tunnel_times = []


def serve_tunnel(connection: socket.socket) -> None:
    with connection:
        try:
            connection.settimeout(5)
            connection.recv(4096)
            tunnel_times.append(time.monotonic())
            if IS_CONTROL:
                connection.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                return
            connection.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
            connection.recv(4096)
        except OSError:
            pass


def serve_proxy(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=serve_tunnel, args=(listener.accept()[0],), daemon=True).start()


def check_catch_up() -> tuple[bool, str]:
    subprocess.run(["ip", "address", "add", f"{VOTER_HOST}/32", "dev", "lo"], check=True)
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
    voters = make_voters(3, VOTER_HOST)
    voter_names = [voter["name"] for voter in voters]
    cluster = Cluster([*voters, {"name": "truck-7", "role": "leaf", "read": ["truck/7/"]}])
    cluster.start_nodes(voter_names)
    cluster.start_node("truck-7", environment={"HTTPS_PROXY": f"http://127.0.0.1:{PROXY_PORT}"})
    cluster.wait_for_readiness()
    for name in voter_names:
        cluster.stop_node(name)
    time.sleep(8)
    for name in voter_names:
        cluster.start_node(name)
    cluster.require_cli("wait", *voter_names)
    cluster.require_cli("put", "truck/7/route", "Lyon")
    log_index, tunnel_count = cluster.get_status(cluster.get_leader_name())["log_index"], len(tunnel_times)
    has_caught_up = wait_until(lambda: cluster.get_status("truck-7").get("log_index", 0) >= log_index,
                               CATCH_UP_TIMEOUT_SECONDS)
    return has_caught_up, (
        f"expected the leaf to reach log index {log_index} within {CATCH_UP_TIMEOUT_SECONDS} s, because a direct dial "
        f"works; it is at {cluster.get_status('truck-7').get('log_index')}, "
        f"and has sent {len(tunnel_times) - tunnel_count} more CONNECT requests")


run_case(check_catch_up)
