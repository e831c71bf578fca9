"""A new client's only seed is a voter with no quorum that missed the client's addition. Control: it did not miss it."""

from pathlib import Path

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    if not is_control:
        cluster.stop_node("voter-1")
    cluster.require_cli("member", "add", "dispatch", "--role", "client", "--read", "job/", "--dir", "cluster")
    cluster.require_cli("wait", *cluster.processes, "--timeout", "30s")
    for name in list(cluster.processes):
        cluster.stop_node(name)

    config_path = Path("cluster/dispatch/client.toml")
    settings, *seeds = config_path.read_text().split("[[seeds]]")
    config_path.write_text(settings + "[[seeds]]" + next(seed for seed in seeds if ":7101" in seed))
    cluster.start_node("voter-1")
    require_condition(lambda: cluster.get_status("voter-1"), "the status of voter-1")
    result = cluster.run_cli("get", "job/42", client="dispatch")
    return Outcome("not a member" not in result.stderr, f"get gave {describe_result(result)}")
