"""A leaf gets two JSON transactions of 3.9 MB, each with 1.3 million empty comparisons.

Control: each has one comparison, and is padded with spaces to the same size.
"""

import http.client
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import SETUP_TIMEOUT_SECONDS, Cluster, Outcome, make_voters

MEMORY_BYTES = 100_000_000


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["truck/"]}])
    cluster.start_node("voter-1")
    cluster.start_node("leaf-1", "--memory-bytes", str(MEMORY_BYTES))
    cluster.wait_for_readiness()
    body = b'{"compare":[' + (b"   " if is_control else b"{},") * 1_300_000 + b"{}]}"

    def post_transaction(request_body: bytes) -> int:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_etcd_port("leaf-1"), SETUP_TIMEOUT_SECONDS)
        connection.request("POST", "/v3/kv/txn", request_body)
        return connection.getresponse().status

    with ThreadPoolExecutor() as executor:
        status_codes = list(executor.map(post_transaction, [body, body]))
    process_status = Path(f"/proc/{cluster.processes['leaf-1'].pid}/status").read_text()
    peak_bytes = int(process_status.partition("VmHWM:")[2].split()[0]) * 1024
    return Outcome(peak_bytes <= MEMORY_BYTES, f"peak RSS of {peak_bytes / 1e6:.0f} MB; HTTP status codes {status_codes}")
