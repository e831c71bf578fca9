"""Eight Go clients each submit 1,500 puts of 400 bytes over their own link of 256 kbit/s. Control: 100 puts."""

from harness import BURST_CLIENT, Outcome
from slow_links import parse_burst_result, run_clients, start_slow_links

LINK_COUNT = 8


def run_case(is_control: bool) -> Outcome:
    start_slow_links(LINK_COUNT, "tbf rate 256kbit burst 3k latency 1s")
    command = [BURST_CLIENT, "-writes", "100" if is_control else "1500", "-value-bytes", "400"]
    for result in map(parse_burst_result, run_clients(command, LINK_COUNT)):
        if result["write_error"]:
            return Outcome(False, f"a put gave: {result['write_error']}")
    return Outcome(True, "every put committed")
