"""A client reads its offline leaf, with the config files that peerlog generates. Control: the voter runs."""

from harness import Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("truck/7/route", "Lyon")
    for name, role in (("truck-7", "leaf"), ("truck-7-app", "client")):
        cluster.require_cli("member", "add", name, "--role", role, "--read", "truck/7/", "--dir", "cluster")
    cluster.start_nodes(["truck-7"])
    if not is_control:
        cluster.stop_node("voter-1")
    result = cluster.run_cli("get", "truck/7/route", "--node", "truck-7", "--local", client="truck-7-app")
    return Outcome(result.stdout.strip() == "Lyon", f"get gave {describe_result(result)}")
