"""The network delays a put beyond its timeout, and beyond the caller's next put. Control: it drops the first put."""

import os
import threading

from harness import Cluster, Outcome, describe_result, make_voters, start_proxy, wait_until

HANDSHAKE_BYTES = 8000  # An upper bound, which only the first put exceeds.
EXIT_UNKNOWN_OUTCOME = 5


def run_case(is_control: bool) -> Outcome:
    cluster, delay_end = Cluster(make_voters(1)), threading.Event()
    cluster.start_node("voter-1", "--listen-address", "127.0.0.1:7201", "--advertise-addresses", "127.0.0.1:7101")
    cluster.wait_for_readiness()
    start_proxy(7101, 7201, lambda byte_count: byte_count < HANDSHAKE_BYTES or delay_end.wait() and not is_control)
    result = cluster.run_cli("put", "state", "--retry-timeout", "1s", stdin=os.urandom(HANDSHAKE_BYTES).hex())
    if result.returncode != EXIT_UNKNOWN_OUTCOME:
        raise RuntimeError(f"the first put gave {describe_result(result)}")
    log_index = cluster.put_key("state", "later")
    delay_end.set()
    is_overwritten = wait_until(lambda: cluster.get_status("voter-1")["log_index"] > log_index, 3)
    return Outcome(not is_overwritten, f"the first put applied after the second: {is_overwritten}")
