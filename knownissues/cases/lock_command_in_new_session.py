"""The command of `peerlog lock` starts a child in a new session, and exits. Control: the child stays in its group."""

from pathlib import Path

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    Path("child.sh").write_text("while :; do touch heartbeat; sleep 0.1; done")
    launcher = "" if is_control else "setsid"
    script = f"{launcher} sh child.sh >/dev/null 2>&1 & until [ -e heartbeat ]; do sleep 0.1; done"
    cluster.require_cli("lock", "dock", "--", "sh", "-c", script)
    cluster.require_cli("lock", "dock", "--", "sh", "-c", "sleep 1; rm heartbeat; sleep 3")
    is_running = Path("heartbeat").exists()
    return Outcome(not is_running, f"the first holder's child ran beside the second holder: {is_running}")
