"""Twelve clients each read 400 KB from seven voters over their own link of 128 kbit/s. Control: 10 Mbit/s."""

import os

from harness import PEERLOG, Outcome, describe_result
from slow_links import run_clients, start_slow_links

LINK_COUNT = 12


def run_case(is_control: bool) -> Outcome:
    shaper = f"tbf rate {'10mbit' if is_control else '128kbit'} burst 3k latency 500ms"
    cluster = start_slow_links(LINK_COUNT, shaper, voter_count=7)
    value = os.urandom(200_000).hex()
    cluster.put_key("map", value)
    for result in run_clients([PEERLOG, "get", "map"], LINK_COUNT):
        if result.stdout.strip() != value:
            return Outcome(False, f"get gave {describe_result(result)[:200]}")
    return Outcome(True, "every read returned the value")
