#!/usr/bin/env python3
"""Measures the latency from three sites while voters are paused for 5 to 50 ms at random. See journal/paused-voter.md.

Usage: measure.py PEERLOG CASE...

A case names the paused voters, joined by "+": A1 is the leader, then A2, A3, B1, B2, C1 and C2. "none" is the control.
"B1:10" pauses B1 for 10% of the time instead of half. Each case prints one line, with figures for sites A/B/C in ms.
It ends with the CPU time and the system calls for each write, on A1/B1.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

Node = dict[str, Any]
SITES = "ABC"


def fetch_page(node: Node, path: str) -> str:
    with urllib.request.urlopen(f"http://{node['http_address']}/{path}", timeout=10) as response:
        return str(response.read().decode())


def sum_metric(nodes: list[Node], name: str) -> float:
    pattern = rf"^{name}(?:{{.*}})? (\S+)$"
    return sum(float(value) for node in nodes for value in re.findall(pattern, fetch_page(node, "metrics"), re.M))


def read_costs(node: Node) -> list[float]:
    """Returns the CPU time in microseconds, and the numbers of read and write calls."""
    calls = re.findall(r"sysc[rw]: (\d+)", Path(f"/proc/{node['pid']}/io").read_text())
    return [sum_metric([node], "process_cpu_seconds_total") * 1e6, *map(float, calls)]


def label_voters(voters: list[Node]) -> dict[str, Node]:
    labels = {}
    for site in SITES:
        members = [voter for voter in voters if voter["site"] == site]
        members.sort(key=lambda voter: not json.loads(fetch_page(voter, "status"))["is_leader"])
        labels |= {f"{site}{number}": voter for number, voter in enumerate(members, start=1)}
    return labels


def pause_at_random(pid: int, paused_percent: int, stopped: threading.Event) -> None:
    while not stopped.wait(random.uniform(0.005, 0.05) * (100 - paused_percent) / paused_percent):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(random.uniform(0.005, 0.05))
        os.kill(pid, signal.SIGCONT)


def run_case(arguments: argparse.Namespace, manifest: dict[str, Any], case: str) -> str:
    voters = [node for node in manifest["nodes"] if node["role"] == "voter"]
    move = [arguments.peerlog, "member", "move-leader", voters[0]["name"], "--config", manifest["client_config"]]
    subprocess.run(move, check=True, capture_output=True)
    labels, stopped = label_voters(voters), threading.Event()
    counters = ("automatic_handovers", "congestions", "forward_failures")
    counts_before = [sum_metric(voters, f"peerlog_raft_{name}_total") for name in counters]
    pausers = []
    for label, _, percent in (target.partition(":") for target in case.split("+") if target != "none"):
        pause_arguments = (labels[label]["pid"], int(percent or 50), stopped)
        pausers.append(threading.Thread(target=pause_at_random, args=pause_arguments))
        pausers[-1].start()
    warm_up = arguments.leader_warm_up if "A1" in case else arguments.warm_up
    flags = f"--json --keep-keys --rate {arguments.rate // 3} --warm-up {warm_up}s --duration {arguments.seconds}s"
    generators = [
        subprocess.Popen(
            [arguments.peerlog, "bench", "--config", manifest["site_client_configs"][site], *flags.split()],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        for site in SITES
    ]
    time.sleep(warm_up + 1)
    costed = [labels["A1"], labels["B1"]]
    costs_before = [read_costs(node) for node in costed]
    time.sleep(arguments.seconds - 1)
    costs_after = [read_costs(node) for node in costed]
    results = [json.loads(generator.communicate()[0]) for generator in generators]
    stopped.set()
    for pauser in pausers:
        pauser.join()
    line = f"{case:12}"
    for name in ("p50", "p99", "read_p99"):
        line += f" {name} " + "/".join(f"{result[name + '_ms']:.1f}" for result in results)
    write_count = arguments.rate * (arguments.seconds - 1)
    for index, name in enumerate(("us", "reads", "writes")):
        costs = [(after[index] - before[index]) / write_count for before, after in zip(costs_before, costs_after)]
        line += f" {name} " + "/".join(f"{cost:.3g}" for cost in costs)
    events = {"errors": sum(result["errors"] + result["violations"] for result in results)}
    for name, before in zip(counters, counts_before):
        events[name] = int(sum_metric(voters, f"peerlog_raft_{name}_total") - before)
    return line + "".join(f" {name}={count}" for name, count in events.items() if count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peerlog")
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--rate", type=int, default=30000, help="writes per second of all sites together")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--warm-up", type=int, default=1, help="seconds")
    parser.add_argument("--leader-warm-up", type=int, default=5, help="seconds, in a case that pauses the leader")
    parser.add_argument("--relays", type=int, default=0)
    parser.add_argument("--directory", default="/dev/shm", help="parent of the data directories")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        command = [arguments.peerlog, "dev", "--dir", directory, "--site-rtt", "20ms,30ms,45ms"]
        command += ["--relays", str(arguments.relays)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                manifest_path = Path(directory, "cluster.json")
                while not manifest_path.exists():
                    assert cluster.poll() is None, "peerlog dev has exited"
                    time.sleep(0.05)
                for case in arguments.cases:
                    print(run_case(arguments, json.loads(manifest_path.read_text()), case), flush=True)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
