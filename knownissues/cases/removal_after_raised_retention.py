"""A voter whose retention is an eighth longer is down, and the others get its retention before its removal.

Control: they keep their retention.
"""

import time

from harness import Outcome, describe_result
from unequal_voters import start_unequal_voters


def run_case(is_control: bool) -> Outcome:
    cluster = start_unequal_voters("--retention-bytes", str(18 << 20))
    time.sleep(2)  # the voters record each other's logs every second
    if cluster.get_status("voter-3")["oldest_log_index"] > 2:
        raise RuntimeError("voter-3 lacks the event before its removal")
    limit_bytes = cluster.get_status("voter-3")["backfill"]["retention_limit_bytes"]
    for name in reversed(cluster.node_names):
        cluster.stop_node(name)
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name, "--retention-bytes", str(16 << 20 if is_control else limit_bytes))
    cluster.wait_for_readiness()
    cluster.require_cli("wait", "voter-1", "voter-2", "--timeout", "30s")
    result = cluster.run_cli("member", "remove", "voter-3")
    return Outcome("--force" in result.stderr, f"member remove gave {describe_result(result)}")
