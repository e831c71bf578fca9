"""A member update is repeated with its request ID and --force. Control: with the same flags."""

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "app", "role": "client", "read": ["a"]}])
    cluster.start_nodes()
    arguments = ["member", "update", "app", "--write", "a", "--request-id", "grant-1"]
    cluster.require_cli(*arguments)
    result = cluster.run_cli(*arguments, *([] if is_control else ["--force"]))
    return Outcome("updated 1" in result.stdout or result.returncode == 6, f"the repetition gave {describe_result(result)}")
