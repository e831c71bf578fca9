"""A voter with the writes that the first release's forced recovery lost returns after the new log was compacted.

Control: this release makes the recovery.
"""

import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters


def put_without_request_id(cluster: Cluster, key: bytes, value: bytes) -> None:
    """Uses gRPC, because the CLI's request ID would reveal the loss, and the first release has no JSON gateway."""
    message = bytes([0x0A, len(key)]) + key + bytes([0x12, len(value)]) + value  # a PutRequest
    command = ["curl", "-sS", "--noproxy", "*", "--http2-prior-knowledge", "--max-time", "20", "-D", "-", "-o", "/dev/null",
               "-H", "content-type: application/grpc", "--data-binary", "@-",
               f"http://127.0.0.1:{cluster.get_etcd_port('voter-1')}/etcdserverpb.KV/Put"]
    headers = subprocess.check_output(command, input=struct.pack(">BI", 0, len(message)) + message)
    if b"grpc-status: 0" not in headers:
        raise RuntimeError(f"the put of {key!r} gave {headers!r}")


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    flags = ["--retention-bytes", "4194304"]
    for name in cluster.node_names:
        cluster.start_node(name, *flags)
    cluster.wait_for_readiness()
    cluster.require_cli("member", "move-leader", "voter-1")
    cluster.put_key("job/41/owner", "truck-1")
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-2")
    shutil.copytree("cluster/voter-2/data", "old-copy")
    cluster.start_node("voter-2", *flags)
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-3")
    put_without_request_id(cluster, b"job/42/owner", b"truck-7")
    time.sleep(1)  # voter-1 stores its commit index.

    # Both voters with that write lose power, and voter-2 returns with its old disk.
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name, signal.SIGKILL)
    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    shutil.rmtree("cluster/voter-2/data")
    os.rename("old-copy", "cluster/voter-2/data")
    cluster.executable = PEERLOG if is_control else RELEASED_PEERLOG
    cluster.start_node("voter-2", *flags, "--force-recovery")
    cluster.start_node("voter-3", *flags, "--force-recovery")
    cluster.wait_for_readiness()
    cluster.put_key("job/42/owner", "nobody")  # The next put leaves no value at the lost log index to compare.
    cluster.put_key("job/42/owner", "truck-8")
    for number in range(60):
        cluster.put_key(f"map/{number % 2}", os.urandom(250_000).hex())
    time.sleep(3)  # Retention compacts the log.

    cluster.executable = PEERLOG
    for name in ("voter-2", "voter-3"):
        cluster.stop_node(name)
        cluster.start_node(name, *flags)
    cluster.wait_for_readiness()
    cluster.start_node("voter-1", *flags)
    if not cluster.wait_for_exit_or_readiness("voter-1"):
        return Outcome(True, f"voter-1 exited: {cluster.get_last_log_line('voter-1')}")
    owner = cluster.require_cli("get", "job/42/owner", "--node", "voter-1")
    if owner != "truck-8":
        raise RuntimeError(f"a linearizable read on voter-1 returned {owner}, expected truck-8")
    changes = cluster.run_cli("log", "read", "job/42/", "--node", "voter-1").stdout.strip()
    return Outcome("truck-7" not in changes, f"the log of voter-1 has {changes!r}")
