#!/usr/bin/env python3
"""Prints one JSON line a second with this machine's counters and those of its peerlog nodes, until it is ended.

Usage: sample_host.py HOST_DIRECTORY, where HOST_DIRECTORY is what `peerlog init --inventory` wrote for this host.
"""
import json
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

METRIC_NAMES = (
    "peerlog_log_index", "peerlog_log_oldest_index", "peerlog_raft_is_leader", "peerlog_writes_committed_total",
    "peerlog_log_sync_seconds_sum", "peerlog_log_sync_seconds_count", "peerlog_feed_sent_bytes_total",
    "process_cpu_seconds_total", "process_resident_memory_bytes",
)


def read_cpu_ticks() -> dict[str, int]:
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    return dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:9])))


def read_interface_bytes() -> dict[str, tuple[int, int]]:
    """Returns the received and the sent bytes of each interface."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


def read_disk_counters() -> dict[str, tuple[int, int, int]]:
    """Returns the sectors read, the sectors written and the busy milliseconds of each device that has been written."""
    rows = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    return {row[2]: (int(row[5]), int(row[9]), int(row[12])) for row in rows if int(row[9])}


def read_stall_microseconds(resource: str) -> int:
    """Returns the total time in which at least one task has waited for resource."""
    return int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total="))


def read_node_metrics(address: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=0.3) as response:
            rows = (line.split() for line in response.read().decode().splitlines())
            return {row[0]: float(row[1]) for row in rows if row[0] in METRIC_NAMES}
    except OSError:  # the node is stopped or paused
        return {}


def main() -> None:
    configs = Path(sys.argv[1]).glob("*/node.toml")
    addresses = {path.parent.name: tomllib.loads(path.read_text())["http_address"] for path in configs}
    while True:
        sample = {"time": time.time(), "cpu": read_cpu_ticks(), "net": read_interface_bytes(), "disk": read_disk_counters()}
        sample["pressure"] = {resource: read_stall_microseconds(resource) for resource in ("cpu", "io")}
        if int(sample["time"]) % 3 == 0:
            sample["nodes"] = {name: read_node_metrics(address) for name, address in addresses.items()}
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
