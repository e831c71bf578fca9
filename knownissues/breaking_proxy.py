"""A voter whose connections break in the middle of a long message."""

from collections.abc import Callable

from harness import Cluster, start_proxy

# A value of os.urandom(CONNECTION_BYTES).hex() is twice as long as a connection lasts.
CONNECTION_BYTES = 200_000


def is_within_limit(byte_count: int) -> bool:
    return byte_count < CONNECTION_BYTES


def start_voter_behind_proxy(cluster: Cluster, should_forward: Callable[[int], bool], number: int = 1) -> None:
    """Starts voter-NUMBER behind a proxy. Its etcd and HTTP ports stay direct."""
    start_proxy(7100 + number, 7200 + number, should_forward)
    cluster.start_node(f"voter-{number}", "--listen-address", f"127.0.0.1:{7200 + number}",
                       "--advertise-addresses", f"127.0.0.1:{7100 + number}")
    cluster.wait_for_readiness()
