"""A command puts 10 KB over 128 kbit/s while the puts of another process of its key time out. Control: they do not."""

import os
import subprocess
from pathlib import Path

from harness import BURST_CLIENT, PEERLOG, Outcome, describe_result, require_condition
from slow_links import run_clients, start_slow_links

EXIT_TIMEOUT = 124


def run_case(is_control: bool) -> Outcome:
    cluster = start_slow_links(1, "tbf rate 128kbit burst 3k latency 2s")
    command = [BURST_CLIENT, "-value-bytes", "100000", "-put-timeout", "1m" if is_control else "500us"]
    other_process = subprocess.Popen(command, env=os.environ | {"PEERLOG_CONFIG": "cluster/admin/client.toml"})
    require_condition(lambda: cluster.run_cli("get", "repeated").returncode == 0, "the first put of the other process")
    Path("value").write_bytes(os.urandom(10_000))
    [result] = run_clients(["sh", "-c", 'timeout 8 "$0" put photo <value', PEERLOG], 1)
    if other_process.poll() is not None:
        raise RuntimeError(f"the other process exited with {other_process.returncode}")
    is_fenced = result.returncode == EXIT_TIMEOUT and "fence epoch" in result.stderr
    if result.returncode != 0 and not is_fenced:
        raise RuntimeError(f"put gave {describe_result(result)}")
    return Outcome(not is_fenced, result.stderr.strip() or "the put committed")
