#!/usr/bin/env python3
"""A token is put into an image. The voters are then replaced one by one, and the relay stays. A truck joins with the token, and an idle client rotates its key."""
from __future__ import annotations

from harness import *


def run_case() -> tuple[bool, str]:
    relay = {"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7109"]}
    cluster = Cluster(make_voters(3) + [relay] + [{"name": name, "role": "client", "read": ["jobs/"]} for name in ("billing", "reader")])
    cluster.start_nodes(cluster.node_names)
    token = cluster.require_cli("member", "token", "--role", "leaf", "--read", "truck/{name}/", "--uses", "500", "--expires", "7d")
    for number in () if IS_CONTROL else (1, 2, 3):
        name = f"voter-{number + 3}"
        cluster.require_cli("member", "add", name, "--role", "voter", "--address", f"127.0.0.1:710{number + 3}", "--dir", "cluster")
        cluster.start_node(name)
        cluster.require_cli("wait", name, timeout_seconds=30)
        cluster.require_cli("member", "remove", f"voter-{number}", timeout_seconds=30)
        cluster.processes.pop(f"voter-{number}").wait(20)
    print_step(cluster.require_cli("member", "token", "list"))
    print_step("A read by a client with its original seeds: " + describe_result(cluster.run_cli("get", "--prefix", "jobs/", client="reader")))
    results = {"join": ["join", token, "--name", "8", "--dir", "cluster"], "key rotate": ["key", "rotate", "--config", "cluster/billing/client.toml"]}
    for step, arguments in results.items():
        result = subprocess.run([PEERLOG, *arguments, "--retry-timeout", "15s"], capture_output=True, text=True)
        print_step(f"{step}: {result.stdout} {result.stderr}")
        results[step] = result.returncode
    return set(results.values()) == {0}, f"expected exit code 0 through the relay; got {results}"


run_isolated(run_case)
