"""The voter with the longest retention is removed while it is down. Control: it runs."""

from harness import Outcome, describe_result
from unequal_voters import start_unequal_voters


def run_case(is_control: bool) -> Outcome:
    cluster = start_unequal_voters()
    if not is_control:
        cluster.stop_node("voter-3")
    result = cluster.run_cli("member", "remove", "voter-3")
    return Outcome("--force" in result.stderr, f"member remove gave {describe_result(result)}")
