"""Four clients each read 400 KB from seven voters over their own link of 128 kbit/s, which resets every 15 s.

Control: there is one voter, and no reset.
"""

import os
import threading
import time

from harness import PEERLOG, Outcome, describe_result, run_shell
from slow_links import run_clients, start_slow_links

LINK_COUNT = 4
TIMEOUT_SECONDS = 90


def reset_connections() -> None:
    while True:
        time.sleep(15)
        for number in range(LINK_COUNT):
            run_shell(f"ss --net client-{number} --tcp --kill >/dev/null")


def run_case(is_control: bool) -> Outcome:
    cluster = start_slow_links(LINK_COUNT, "tbf rate 128kbit burst 1600 latency 100ms", voter_count=1 if is_control else 7)
    value = os.urandom(200_000).hex()
    cluster.put_key("map", value)
    if not is_control:
        threading.Thread(target=reset_connections, daemon=True).start()
    # With the default retry timeout, a read can fail as in read_on_slow_link.
    command = ["timeout", str(TIMEOUT_SECONDS), PEERLOG, "get", "map", "--retry-timeout", "1h"]
    for result in run_clients(command, LINK_COUNT):
        if result.stdout.strip() != value:
            return Outcome(False, f"get gave {describe_result(result)[:200]}")
    return Outcome(True, "every read returned the value")
