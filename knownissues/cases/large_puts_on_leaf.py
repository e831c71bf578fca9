"""A leaf gets puts of 3.1 MB from 16 gRPC clients at once. Control: one client sends them in turn."""

import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, Outcome, make_voters

MEMORY_BYTES = 100_000_000


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_node("voter-1", "--max-request-bytes", str(8 << 20))
    cluster.start_node("leaf-1", "--memory-bytes", str(MEMORY_BYTES))
    cluster.wait_for_readiness()
    message = b"\x0a\x01a\x12\x80\x80\xbd\x01" + os.urandom(189 << 14)  # a PutRequest for the key "a"
    frame = struct.pack(">BI", 0, len(message)) + message
    command = ["curl", "-sS", "--noproxy", "*", "--http2-prior-knowledge", "--max-time", "20", "-D", "-", "-o", "/dev/null",
               "-H", "content-type: application/grpc", "--data-binary", "@-",
               f"http://127.0.0.1:{cluster.get_etcd_port('leaf-1')}/etcdserverpb.KV/Put"]

    def put_value(_: int) -> bool:
        return b"grpc-status: 0" in subprocess.run(command, input=frame, capture_output=True, check=False).stdout

    with ThreadPoolExecutor(1 if is_control else 16) as executor:
        success_count = sum(executor.map(put_value, range(48)))
    if success_count == 0:
        raise RuntimeError("no put succeeded")
    process_status = Path(f"/proc/{cluster.processes['leaf-1'].pid}/status").read_text()
    peak_bytes = int(process_status.partition("VmHWM:")[2].split()[0]) * 1024
    return Outcome(peak_bytes <= MEMORY_BYTES, f"peak RSS of {peak_bytes / 1e6:.0f} MB after {success_count} puts")
