"""A Go client submits 400,000 puts in one Order, after as many with no order. Control: it uses no order again."""

import json
import os
import subprocess
from typing import Any

from harness import BURST_CLIENT, Cluster, Outcome, make_voters

MAX_SLOWDOWN = 3


def run_burst(*flags: str, timeout_seconds: float | None = None) -> dict[str, Any]:
    environment = os.environ | {"PEERLOG_CONFIG": "cluster/admin/client.toml"}
    command = [BURST_CLIENT, "-writes", "400000", *flags]
    return dict(json.loads(subprocess.check_output(command, env=environment, timeout=timeout_seconds)))


def run_case(is_control: bool) -> Outcome:
    Cluster(make_voters(3)).start_nodes()
    baseline = run_burst()
    if baseline["write_error"]:
        raise RuntimeError(f"the puts with no order gave {baseline}")
    timeout_seconds = MAX_SLOWDOWN * baseline["seconds"]
    try:
        result = run_burst(*([] if is_control else ["-ordered"]), timeout_seconds=timeout_seconds)
    except subprocess.TimeoutExpired:
        return Outcome(False, f"the puts were pending after {timeout_seconds:.0f} s")
    return Outcome(not result["write_error"], f"the puts gave {result}, and those with no order {baseline}")
