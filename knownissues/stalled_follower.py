"""A follower whose link to the voter can stall, for the cases of late etcd calls."""

import json
import socket
import threading
import time
from typing import Any

from harness import Cluster, encode_base64, make_voters, start_proxy


def start_stalling_cluster() -> tuple[Cluster, threading.Event]:
    """The link between the follower and the voter stalls while the event is clear."""
    cluster = Cluster([*make_voters(1), {"name": "follower-1", "role": "follower", "write": [""]}])
    is_link_open = threading.Event()
    is_link_open.set()
    start_proxy(7101, 7201, lambda _: is_link_open.wait())
    cluster.start_node("voter-1", "--listen-address", "127.0.0.1:7201")
    cluster.start_nodes(["follower-1"])
    cluster.call_etcd("follower-1", "kv/put", key=encode_base64("opens-the-stream"))
    return cluster, is_link_open


def abandon_call(cluster: Cluster, method: str, **fields: Any) -> socket.socket:
    """Sends a JSON call to the follower, and returns its open socket after the client's timeout."""
    body = json.dumps(fields)
    connection = socket.create_connection(("127.0.0.1", cluster.get_etcd_port("follower-1")))
    header = f"POST /v3/{method} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall((header + body).encode())
    time.sleep(0.2)
    return connection
