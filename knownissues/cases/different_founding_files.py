"""The first release founds a cluster from member files with different grants, and every voter is then upgraded.

Control: the files are equal.
"""

from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters, require_condition


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(3), {"name": "billing", "role": "client", "write": ["invoice/"]}], RELEASED_PEERLOG)
    if not is_control:
        members_path = Path("cluster/voter-3/members.toml")
        members_path.write_text(members_path.read_text().replace("invoice/", "other/"))
    cluster.start_nodes()
    cluster.put_key("route", "initial")
    cluster.executable = PEERLOG
    for name in cluster.node_names:
        cluster.stop_node(name)
        cluster.start_nodes([name])
    require_condition(lambda: all(cluster.get_status(name).get("cluster_version") == 2 for name in cluster.node_names),
                      "cluster version 2 on every voter")
    exit_codes = {}
    for name in ("voter-1", "voter-3"):
        cluster.require_cli("member", "move-leader", name)
        exit_codes[name] = cluster.run_cli("put", "invoice/1", "paid", client="billing").returncode
    return Outcome(exit_codes["voter-1"] == exit_codes["voter-3"], f"the exit codes of one put, by leader, were {exit_codes}")
