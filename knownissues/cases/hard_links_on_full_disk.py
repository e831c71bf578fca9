"""A voter whose reserve a full disk has used up is stopped, and gets a hard-linked copy. Control: it gets no copy."""

from pathlib import Path

from harness import Cluster, Outcome, make_voters, require_condition, run_shell, wait_until


def run_case(is_control: bool) -> Outcome:
    run_shell("mkdir cluster && mount -t tmpfs -o size=64m tmpfs cluster")
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("route", "Lyon")
    reserve = Path("cluster/voter-1/data/replica/state/RESERVE")
    require_condition(reserve.exists, "the reserve file")
    run_shell("! cat /dev/zero > cluster/first-filler")
    require_condition(lambda: not reserve.exists(), "the release of the reserve file")
    cluster.stop_node("voter-1")
    if not is_control:
        run_shell("cp -al cluster/voter-1/data cluster/copy")
    run_shell("! cat /dev/zero > cluster/filler")
    cluster.start_node("voter-1")
    is_served = wait_until(lambda: cluster.run_cli("get", "route", "--retry-timeout", "1s").stdout.strip() == "Lyon", 10)
    return Outcome(is_served, f"the voter's last log line: {cluster.get_last_log_line('voter-1')}")
