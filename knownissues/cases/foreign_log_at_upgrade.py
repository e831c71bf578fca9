"""Three voters of the first release lose power and start this build. One has another cluster's longer log of that term.

Control: that voter has its own log.
"""

import signal
import time

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters, run_shell

LOG_PATH = "voter-1/data/replica/log"
MAX_FOUNDING_COUNT = 12


def kill_nodes(cluster: Cluster) -> None:
    for name in cluster.node_names:
        cluster.stop_node(name, signal.SIGKILL)


def create_stopped_cluster(value: str, write_count: int, expected_term: int | None) -> tuple[Cluster, int]:
    """Returns a cluster and its last term, which is expected_term unless that is None."""
    for _ in range(MAX_FOUNDING_COUNT):
        cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
        cluster.start_nodes()
        for _ in range(write_count):
            cluster.put_key("key", value)
        term = cluster.get_status(cluster.get_leader_name())["term"]
        time.sleep(1)  # in which each voter learns of the commits
        kill_nodes(cluster)
        run_shell("rm -rf /dev/shm/*")
        if expected_term in (None, term):
            return cluster, term
        run_shell("rm -r cluster")
    raise RuntimeError(f"none of {MAX_FOUNDING_COUNT} clusters ended in term {expected_term}")


def run_case(is_control: bool) -> Outcome:
    _, term = create_stopped_cluster("foreign", 8, None)
    run_shell("mv cluster foreign")
    cluster, _ = create_stopped_cluster("acknowledged", 1, term)
    if not is_control:
        run_shell(f"rm -r cluster/{LOG_PATH} && cp -a foreign/{LOG_PATH} cluster/{LOG_PATH}")
    cluster.executable = PEERLOG
    for name in cluster.node_names:
        cluster.start_node(name)
    result = cluster.run_cli("get", "key", "--retry-timeout", "15s")
    return Outcome("foreign" not in result.stdout, f"get gave {describe_result(result)}")
