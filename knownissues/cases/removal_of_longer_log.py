"""The voter with the longest retention is removed while it is down. The others have no record of its log,
as if it had stopped before their upgrade.

Control: they keep their records.
"""

import time
from pathlib import Path

from harness import Outcome, describe_result
from unequal_voters import start_unequal_voters


def run_case(is_control: bool) -> Outcome:
    cluster = start_unequal_voters()
    time.sleep(2)  # the voters record each other's logs every second
    for name in reversed(cluster.node_names):
        cluster.stop_node(name)
    for name in ("voter-1", "voter-2"):
        if not is_control:
            Path(f"cluster/{name}/data/voter-logs").unlink()
        cluster.start_node(name, "--retention-bytes", str(16 << 20))
    cluster.wait_for_readiness()
    cluster.require_cli("wait", "voter-1", "voter-2", "--timeout", "30s")
    result = cluster.run_cli("member", "remove", "voter-3")
    return Outcome("--force" in result.stderr, f"member remove gave {describe_result(result)}")
