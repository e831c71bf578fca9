"""`status` runs as soon as `wait` has succeeded for a new leaf. Control: it runs 5 s later."""

import json
import time

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    leaf = {"name": "leaf-1", "role": "leaf", "read": ["truck/"], "addresses": ["127.0.0.1:7201"]}
    cluster = Cluster([*make_voters(1), leaf])
    cluster.start_nodes(["voter-1"])
    cluster.start_node("leaf-1")
    cluster.require_cli("wait", "leaf-1", "--timeout", "30s")
    if is_control:
        time.sleep(5)
    nodes = json.loads(cluster.run_cli("status", "--json").stdout)["nodes"]
    health = next(node["health"] for node in nodes if node["name"] == "leaf-1")
    return Outcome(health != "offline", f"the leaf's health is {health}")
