"""SIGTERM reaches the job of two nested locks on a terminal. Control: it reaches only the outer lock."""

import os
import pty
import signal
from pathlib import Path

from harness import PEERLOG, Cluster, Outcome, make_voters, require_condition, wait_until

WORKER = "trap 'trap \"\" TERM; sleep 1; touch cleaned; exit' TERM; touch started; sleep 30 & wait"


def run_case(is_control: bool) -> Outcome:
    Cluster(make_voters(1)).start_nodes()
    process_id, _ = pty.fork()
    if process_id == 0:
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        os.execve(PEERLOG, [PEERLOG, "lock", "outer", "--", PEERLOG, "lock", "inner", "--", "sh", "-c", WORKER],
                  os.environ | {"PEERLOG_CONFIG": "cluster/admin/client.toml"})
    require_condition(Path("started").exists, "the start of the worker")
    os.kill(process_id if is_control else -process_id, signal.SIGTERM)
    has_cleaned = wait_until(Path("cleaned").exists, 5)
    return Outcome(has_cleaned, f"the worker finished its cleanup: {has_cleaned}")
