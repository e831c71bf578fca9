"""Eight clients each put 300 KB over their own link of 256 kbit/s with a queue of 2 s. Control: 10 Mbit/s."""

import os
from pathlib import Path

from harness import PEERLOG, Outcome, describe_result
from slow_links import run_clients, start_slow_links

LINK_COUNT = 8
EXIT_UNKNOWN_OUTCOME = 5


def run_case(is_control: bool) -> Outcome:
    start_slow_links(LINK_COUNT, f"tbf rate {'10mbit' if is_control else '256kbit'} burst 3k latency 2s")
    Path("value").write_bytes(os.urandom(300_000))
    for result in run_clients(["sh", "-c", '"$0" put photo <value', PEERLOG], LINK_COUNT):
        if result.returncode == EXIT_UNKNOWN_OUTCOME:
            return Outcome(False, result.stderr.partition("\n")[0])
        if result.returncode != 0:
            raise RuntimeError(f"put gave {describe_result(result)}")
    return Outcome(True, "every put committed")
