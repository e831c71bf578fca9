"""A leaf knows its voter by a DNS name, and the first of two nameservers drops every query. Control: it is second."""

import socket
import struct
import threading
from pathlib import Path

from harness import Cluster, Outcome, run_shell

SILENT_ADDRESS, WORKING_ADDRESS = "127.0.0.2", "127.0.0.3"
HEADER_BYTES = 12


def serve_queries(server: socket.socket) -> None:
    """Answers every query of type A with 127.0.0.1, and every other with no record."""
    while True:
        query, source = server.recvfrom(1500)
        name_end = query.index(0, HEADER_BYTES) + 1
        answer = b""
        if query[name_end:name_end + 2] == b"\0\1":
            answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton("127.0.0.1")
        header = query[:2] + struct.pack(">5H", 0x8180, 1, bool(answer), 0, 0)
        server.sendto(header + query[HEADER_BYTES:name_end + 4] + answer, source)


def run_case(is_control: bool) -> Outcome:
    servers = {address: socket.socket(type=socket.SOCK_DGRAM) for address in (SILENT_ADDRESS, WORKING_ADDRESS)}
    for address, server in servers.items():
        server.bind((address, 53))
    threading.Thread(target=serve_queries, args=[servers[WORKING_ADDRESS]], daemon=True).start()
    resolver_config = Path("resolv.conf")
    resolver_config.write_text(f"nameserver {WORKING_ADDRESS}\n")
    run_shell("mount --bind resolv.conf /etc/resolv.conf")  # Only this mount namespace sees it.

    cluster = Cluster([{"name": "voter-1", "role": "voter", "addresses": ["voter-1.test:7101"]},
                       {"name": "leaf-1", "role": "leaf", "read": ["truck/"]}])
    cluster.start_nodes(["voter-1"])
    log_index = cluster.put_key("truck/route", "Lyon")
    addresses = [WORKING_ADDRESS, SILENT_ADDRESS] if is_control else [SILENT_ADDRESS, WORKING_ADDRESS]
    resolver_config.write_text("".join(f"nameserver {address}\n" for address in addresses))
    cluster.start_node("leaf-1")
    return cluster.check_catch_up("leaf-1", log_index, 30)
