"""The voter with the longest retention is down while a client reads an event that only it has. Control: it runs."""

from harness import Outcome, describe_result
from unequal_voters import start_unequal_voters


def run_case(is_control: bool) -> Outcome:
    cluster = start_unequal_voters()
    if not is_control:
        cluster.stop_node("voter-3")
    result = cluster.run_cli("log", "read", "topic", "--from-index", "2")
    return Outcome("is compacted" not in result.stderr, f"log read gave {describe_result(result)}")
