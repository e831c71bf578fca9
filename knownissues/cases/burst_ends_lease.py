"""Eight Go clients each hold a lock with a TTL of 5 s, and submit 1,000 puts of 1 KB over their own link of 256 kbit/s.

Control: 10 Mbit/s.
"""

from harness import BURST_CLIENT, Outcome
from slow_links import parse_burst_result, run_clients, start_slow_links

LINK_COUNT = 8


def run_case(is_control: bool) -> Outcome:
    start_slow_links(LINK_COUNT, f"tbf rate {'10mbit' if is_control else '256kbit'} burst 3k latency 500ms")
    command = [BURST_CLIENT, "-writes", "1000", "-value-bytes", "1000", "-lock-ttl", "5s"]
    for result in map(parse_burst_result, run_clients(command, LINK_COUNT)):
        if result["is_lock_lost"]:
            return Outcome(False, f"a lock was lost after {result['seconds']:.0f} s")
    return Outcome(True, "every lock outlasted its burst")
