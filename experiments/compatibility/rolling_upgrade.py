"""Upgrades seven voters from version 2 as the runbook says, under the load of that version's benchmark and Go client.

One leaf, one follower, one relay and every client keep version 2 through the rise of the cluster version.
"""

import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, make_voters, require_condition, run_shell

WRITES_PER_SECOND = 3000


def run_benchmarks(cluster: Cluster, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        output = cluster.require_cli("bench", "--rate", str(WRITES_PER_SECOND), "--duration", "15s", "--keys", "10000",
                                     "--json")
        print(output, flush=True)
        result = json.loads(output)
        assert result["errors"] == result["violations"] == 0 < result["writes"], "the benchmark of version 2 failed"


def upgrade_node(cluster: Cluster, name: str) -> None:
    cluster.require_cli("wait")
    cluster.stop_node(name)
    cluster.start_node(name, executable=PEERLOG)
    assert cluster.wait_for_exit_or_readiness(name), cluster.get_last_log_line(name)
    time.sleep(1.5)


def check_leaf_of_feed_server(cluster: Cluster) -> None:
    """An upgraded leaf that starts on a feed server must be reachable through the relay of version 2 alone."""
    cluster.require_cli("member", "add", "feed-1", "--role", "follower", "--feed-server", "--address", "127.0.0.1:7301",
                        "--dir", "cluster")
    cluster.start_nodes(["feed-1"])
    cluster.require_cli("wait", "feed-1", "truck-new", "--timeout", "30s")
    cluster.stop_node("relay-new")
    upgrade_node(cluster, "truck-new")
    cluster.require_cli("wait", "truck-new", "--timeout", "15s")


def main() -> None:
    run_shell("ip link set lo up && mount -t tmpfs tmpfs /dev/shm")
    voters = [voter | {"site": "ABC"[index % 3]} for index, voter in enumerate(make_voters(7))]
    voter_names = [voter["name"] for voter in voters]
    cluster = Cluster([
        *voters,
        {"name": "relay-old", "role": "relay", "addresses": ["127.0.0.1:7201"]},
        {"name": "relay-new", "role": "relay", "addresses": ["127.0.0.1:7202"]},
        *({"name": name, "role": "follower", "site": "A"} for name in ("depot-old", "depot-new")),
        *({"name": name, "role": "leaf", "site": "A", "read": ["truck/7/"]} for name in ("truck-old", "truck-new")),
    ], RELEASED_PEERLOG)
    cluster.start_nodes()
    assert cluster.get_status("voter-1")["cluster_version"] == 2
    application = subprocess.Popen([os.environ["APPLICATION"]], env={"PEERLOG_CONFIG": "cluster/admin/client.toml"})
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        benchmarks = executor.submit(run_benchmarks, cluster, stop_event)
        try:
            time.sleep(3)
            for name in ("relay-new", "depot-new", "truck-new", *voter_names):
                upgrade_node(cluster, name)
            require_condition(lambda: all(cluster.get_status(name).get("cluster_version") == 3 for name in voter_names),
                              "cluster version 3")
            time.sleep(5)
            # The clients of version 2 must also follow a handover at cluster version 3.
            upgrade_node(cluster, cluster.get_leader_name())
        finally:
            stop_event.set()
        benchmarks.result()
    application.terminate()
    assert application.wait() == 0, "the application of version 2 failed"
    # This change affects no leaf, so truck-new keeps its version of the member list.
    cluster.require_cli("member", "add", "dispatch", "--role", "client", "--read", "dock/", "--dir", "cluster")
    replica_names = [name for name in cluster.node_names if not name.startswith("relay")]
    for executable in (RELEASED_PEERLOG, PEERLOG):
        cluster.executable = executable
        cluster.require_cli("wait", *replica_names, "--timeout", "30s")
        cluster.require_cli("verify")
    check_leaf_of_feed_server(cluster)
    assert all(process.poll() is None for process in cluster.processes.values()), "a node has exited"
    print("passed")


main()
