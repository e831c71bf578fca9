"""A relay that holds a removal runs while the forced recovery that loses it begins. Control: it is stopped."""

import shutil
from pathlib import Path

from harness import Cluster, Outcome, make_voters, require_condition, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(3), {"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7110"]}])
    cluster.start_nodes()
    cluster.put_key("key", "initial")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in ("voter-2", "voter-3"):
        cluster.stop_node(name)
    shutil.copytree("cluster/voter-2", "saved")
    cluster.start_nodes(["voter-2"])
    cluster.require_cli("member", "remove", "voter-3", "--force")
    cluster.put_key("key", "lost")
    cluster.require_cli("wait", "voter-1", "voter-2", "--timeout", "30s")
    require_condition(lambda: cluster.get_status("relay-1").get("members_version") == 2, "the removal on relay-1")
    for name in ["voter-1", "voter-2"] + (["relay-1"] if is_control else []):
        cluster.stop_node(name)
    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    shutil.rmtree("cluster/voter-2")
    shutil.copytree("saved", "cluster/voter-2")
    cluster.start_node("voter-3")
    wait_until(lambda: cluster.processes["voter-3"].poll() is not None, 6)  # The operator starts one voter at a time.
    cluster.start_node("voter-2", "--force-recovery")
    has_exited = wait_until(lambda: cluster.processes["voter-3"].poll() is not None, 8)
    return Outcome(not has_exited, f"the last log line of voter-3: {cluster.get_last_log_line('voter-3')}")
