"""A voter whose log directory is a mount point finds a damaged value. Control: the directory is no mount point."""

import os
from pathlib import Path

from harness import Cluster, Outcome, make_voters, run_shell, wait_until

LOG_DIRECTORY = Path("cluster/voter-3/data/replica/log")


def run_case(is_control: bool) -> Outcome:
    cluster, value = Cluster(make_voters(3)), os.urandom(16).hex()
    cluster.start_nodes()
    cluster.put_key("damaged", value)
    for number in range(10):
        cluster.put_key(f"later/{number}", os.urandom(8000).hex())
    cluster.require_cli("wait", "--timeout", "30s")
    cluster.stop_node("voter-3")
    if not is_control:
        run_shell(f"mount --bind {LOG_DIRECTORY} {LOG_DIRECTORY}")
    path = next(path for path in LOG_DIRECTORY.iterdir() if path.is_file() and value.encode() in path.read_bytes())
    path.write_bytes(path.read_bytes().replace(value.encode(), b"x" * len(value)))

    cluster.start_node("voter-3")
    arguments = ["get", "damaged", "--local", "--node", "voter-3", "--retry-timeout", "1s"]
    is_repaired = wait_until(lambda: cluster.run_cli(*arguments).stdout.strip() == value, 15)
    return Outcome(is_repaired, f"the voter's last log line: {cluster.get_last_log_line('voter-3')}")
