"""A voter returns with a disk image from when it was the only voter, and cannot reach the two that were added since.

Control: the image is from after their addition.
"""

import shutil
from pathlib import Path

from harness import Cluster, Outcome, encode_base64, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.put_key("route", "initial")

    def save_image() -> None:
        cluster.stop_node("voter-1")
        shutil.copytree("cluster/voter-1", "image")
        cluster.start_nodes(["voter-1"])

    if not is_control:
        save_image()
    for voter in make_voters(3)[1:]:
        name = voter["name"]
        cluster.require_cli("member", "add", name, "--role", "voter", "--address", voter["addresses"][0], "--dir", "cluster")
        cluster.start_nodes([name])
        cluster.require_cli("wait", name, "--timeout", "30s")
    if is_control:
        save_image()
    cluster.put_key("route", "acknowledged")
    for name in list(cluster.processes):
        cluster.stop_node(name)

    for marker_path in Path("/dev/shm").glob("peerlog-*/*"):
        marker_path.unlink()
    shutil.rmtree("cluster/voter-1")
    shutil.copytree("image", "cluster/voter-1")
    cluster.start_node("voter-1")
    wait_until(lambda: cluster.get_status("voter-1").get("ready"), 8)
    if not cluster.get_status("voter-1"):
        raise RuntimeError(f"voter-1 gives no status: {cluster.get_last_log_line('voter-1')}")
    try:
        value = cluster.call_etcd("voter-1", "kv/range", key=encode_base64("route"))["kvs"][0]["value"]
    except OSError as error:
        return Outcome(True, f"a linearizable read failed: {error}")
    is_overwritten = value == encode_base64("initial")
    return Outcome(not is_overwritten, f"a linearizable read gave the {'overwritten' if is_overwritten else 'latest'} value")
