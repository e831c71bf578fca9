"""Equal disks limit the logs. One voter is down, and the others lose free space. Control: they keep it."""

import os
import time

from harness import Cluster, Outcome, describe_result, make_voters, require_condition, run_shell


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    for name in cluster.node_names:
        directory = f"cluster/{name}/data"
        run_shell(f"mkdir -p {directory} && mount -t tmpfs -o size=100m,mode=700 tmpfs {directory}")
    cluster.start_nodes()

    def drop_log_through(log_index: int) -> bool:
        cluster.run_cli("put", "filler", stdin=os.urandom(700_000).hex())  # it is refused until retention has made room
        return all(cluster.get_status(name).get("oldest_log_index", 0) > log_index for name in cluster.processes)

    require_condition(lambda: drop_log_through(2), "the first compaction")  # the limits fall until the logs are full
    time.sleep(3)  # the voters record each other's logs every second
    oldest_index = cluster.get_status("voter-3")["oldest_log_index"]
    cluster.stop_node("voter-3")
    if not is_control:
        for name in cluster.processes:  # the file stands for live data that has grown
            run_shell(f"fallocate -l 15M cluster/{name}/data/filler")
    require_condition(lambda: drop_log_through(oldest_index), "the compaction on voter-1 and voter-2")
    result = cluster.run_cli("backup", "file.backup")
    return Outcome(result.returncode == 0, f"backup gave {describe_result(result)}")
