#!/usr/bin/env python3
"""Prints what each kind of machine did between two times, from the output of sample_host.py.

Usage: summarize_hosts.py START END SAMPLE_FILE..., with ISO times and gzipped files. A cell is the median and the range.
"""
import gzip
import json
import statistics
import sys
from collections import defaultdict
from datetime import datetime
from typing import Any

Sample = dict[str, Any]
SECTOR_BYTES = 512


def get_host_kind(samples: list[Sample]) -> str:
    nodes = [sample["nodes"] for sample in samples if "nodes" in sample]
    if any(metrics.get("peerlog_raft_is_leader") for metrics in nodes[len(nodes) // 2].values()):
        return "leader"
    return "+".join(sorted({name.rsplit("-", 1)[0] for name in nodes[0]})) or "generator"


def measure_usage(first: Sample, last: Sample) -> dict[str, float]:
    seconds = last["time"] - first["time"]
    ticks = {name: last["cpu"][name] - first["cpu"][name] for name in first["cpu"]}
    total_ticks = sum(ticks.values())
    received_bytes, sent_bytes = (  # a tunnel's interfaces count the same packets again
        max(last["net"][name][direction] - first["net"][name][direction] for name in last["net"].keys() - {"lo"})
        for direction in (0, 1)
    )
    device = max(first["disk"], key=lambda name: last["disk"][name][1])
    return {
        "user %": 100 * (ticks["user"] + ticks["nice"]) / total_ticks,
        "kernel %": 100 * (ticks["system"] + ticks["irq"] + ticks["softirq"]) / total_ticks,
        "steal %": 100 * ticks["steal"] / total_ticks,
        "idle %": 100 * (ticks["idle"] + ticks["iowait"]) / total_ticks,
        "waits for CPU %": (last["pressure"]["cpu"] - first["pressure"]["cpu"]) / seconds / 1e4,
        "waits for disk %": (last["pressure"]["io"] - first["pressure"]["io"]) / seconds / 1e4,
        "disk MB/s": (last["disk"][device][1] - first["disk"][device][1]) * SECTOR_BYTES / seconds / 1e6,
        "in Mbit/s": received_bytes * 8 / seconds / 1e6,
        "out Mbit/s": sent_bytes * 8 / seconds / 1e6,
    }


def main() -> None:
    start, end = (datetime.fromisoformat(argument).timestamp() for argument in sys.argv[1:3])
    usages_by_kind: dict[str, list[dict[str, float]]] = defaultdict(list)
    for path in sys.argv[3:]:
        with gzip.open(path, "rt") as lines:
            samples = [sample for sample in map(json.loads, lines) if start <= sample["time"] <= end]
        usages_by_kind[get_host_kind(samples)].append(measure_usage(samples[0], samples[-1]))
    columns = list(next(iter(usages_by_kind.values()))[0])
    print("| Machines |", " | ".join(columns), "|\n" + "|---" * (len(columns) + 1) + "|")
    for kind, usages in sorted(usages_by_kind.items()):
        series = ([usage[column] for usage in usages] for column in columns)
        cells = (f"{statistics.median(v):.0f}" + (f" ({min(v):.0f}-{max(v):.0f})" if len(v) > 1 else "") for v in series)
        print(f"| {len(usages)} {kind} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
