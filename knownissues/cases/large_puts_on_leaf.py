"""A leaf gets puts of 3.1 MB from 16 JSON clients at once. Control: one client sends them in turn."""

import base64
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, Outcome, encode_base64, make_voters

MEMORY_BYTES = 100_000_000


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_node("voter-1", "--max-request-bytes", str(8 << 20))
    cluster.start_node("leaf-1", "--memory-bytes", str(MEMORY_BYTES))
    cluster.wait_for_readiness()
    value = base64.b64encode(os.urandom(3_100_000)).decode()

    def put_value(_: int) -> bool:
        with contextlib.suppress(OSError):
            return bool(cluster.call_etcd("leaf-1", "kv/put", key=encode_base64("a"), value=value))
        return False

    with ThreadPoolExecutor(1 if is_control else 16) as executor:
        success_count = sum(executor.map(put_value, range(48)))
    process_status = Path(f"/proc/{cluster.processes['leaf-1'].pid}/status").read_text()
    peak_bytes = int(process_status.partition("VmHWM:")[2].split()[0]) * 1024
    return Outcome(peak_bytes <= MEMORY_BYTES, f"peak RSS of {peak_bytes / 1e6:.0f} MB after {success_count} puts")
