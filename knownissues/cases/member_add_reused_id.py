"""A `member add --file` that finds no missing member has the request ID of a put. Control: the member is missing."""

from pathlib import Path

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    key = cluster.require_cli("keygen", "app.pem")
    Path("app.toml").write_text(f'members = [{{name = "app", role = "client", key = "{key}"}}]')
    if not is_control:
        cluster.require_cli("member", "add", "--file", "app.toml")
    cluster.require_cli("put", "key", "value", "--request-id", "put-1")
    exit_code = cluster.run_cli("member", "add", "--file", "app.toml", "--request-id", "put-1").returncode
    return Outcome(exit_code == 6, f"the command exited with {exit_code}")
