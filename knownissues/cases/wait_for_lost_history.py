"""A forced recovery loses 30 writes of a cut-off follower, which then lacks a new write. Control: none is lost."""

import signal

from harness import Cluster, Outcome, describe_result, make_voters, require_condition, run_shell


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(3), {"name": "follower-1", "role": "follower", "addresses": ["127.0.0.1:7201"]}])
    voter_names = cluster.node_names[:3]
    cluster.start_nodes()
    cluster.put_key("route", "first")
    cluster.require_cli("wait", "--timeout", "30s")
    for name in voter_names:
        cluster.stop_node(name)
        run_shell(f"cp -a cluster/{name}/data cluster/{name}/copy")
    cluster.start_nodes(voter_names)
    for _ in range(0 if is_control else 30):
        cluster.put_key("route", "lost")
    cluster.require_cli("wait", "follower-1", "--timeout", "30s")
    cluster.stop_node("follower-1")
    cluster.start_node("follower-1", "--dial-proxy", "127.0.0.1:1")  # It cannot dial, but answers clients.
    for name in voter_names:
        cluster.stop_node(name, signal.SIGKILL)
    require_condition(lambda: cluster.get_status("follower-1").get("ready"), "the readiness of follower-1")
    run_shell("rm /dev/shm/peerlog-*/*")  # A reboot deletes the markers.
    for name in voter_names:
        run_shell(f"rm -r cluster/{name}/data && mv cluster/{name}/copy cluster/{name}/data")
        cluster.start_node(name, *(["--force-recovery"] if name == "voter-1" else []))
    cluster.wait_for_readiness()
    cluster.put_key("route", "new")
    result = cluster.run_cli("wait", "follower-1", "--timeout", "8s")
    return Outcome(result.returncode == 1, f"wait gave {describe_result(result)}")
