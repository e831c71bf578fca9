"""With one of seven voters dead, six clients each read a compacted log over their own link of 64 kbit/s.

Control: 10 Mbit/s.
"""

import os
import signal

from harness import PEERLOG, Outcome, describe_result, require_condition
from slow_links import run_clients, start_slow_links

LINK_COUNT = 6


def run_case(is_control: bool) -> Outcome:
    shaper = f"tbf rate {'10mbit' if is_control else '64kbit'} burst 3k latency 500ms"
    cluster = start_slow_links(LINK_COUNT, shaper, voter_count=7)
    for name in cluster.node_names:
        cluster.stop_node(name)
        cluster.start_node(name, "--retention-bytes", str(8 << 20))
    cluster.wait_for_readiness()
    cluster.require_cli("log", "append", "small", "old")
    for _ in range(16):
        cluster.put_key("filler", os.urandom(500_000).hex())
    cluster.require_cli("log", "append", "small", "new")
    require_condition(lambda: all(cluster.get_status(name)["oldest_log_index"] > 2 for name in cluster.node_names),
                      "the compaction of every log")
    cluster.stop_node("voter-7", signal.SIGKILL)
    cluster.wait_for_readiness()
    for result in run_clients([PEERLOG, "log", "read", "small"], LINK_COUNT):
        if "has not told" in result.stderr:  # a read can also fail before the search, as in read_on_slow_link
            return Outcome(False, f"log read gave {describe_result(result)[:300]}")
    return Outcome(True, "no read failed in a status query")
