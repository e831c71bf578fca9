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
    cluster.require_cli("log", "append", "topic", "delivered")
    time.sleep(3)  # the voters record each other's logs every second
    cluster.stop_node("voter-3")
    running_names = list(cluster.processes)
    if not is_control:
        for name in running_names:  # the file stands for live data that has grown
            run_shell(f"fallocate -l 20M cluster/{name}/data/filler")

    def exceed_retention() -> bool:
        cluster.put_key("filler", os.urandom(700_000).hex())
        return all(cluster.get_status(name).get("oldest_log_index", 0) > 2 for name in running_names)

    require_condition(exceed_retention, "the compaction on voter-1 and voter-2")
    result = cluster.run_cli("backup", "file.backup")
    return Outcome(result.returncode == 0, f"backup gave {describe_result(result)}")
