"""Every read of the history segments fails on every voter. Control: the reads succeed."""

import glob
import os
import shutil
import subprocess
from pathlib import Path

from harness import Cluster, Outcome, describe_result, make_voters, require_condition


def is_traced(process_id: int) -> bool:
    return all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status"))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    cluster.require_cli("log", "append", "orders", "first-order")
    cluster.put_key("later", "write")
    for name in cluster.node_names:  # A voter with a new disk copies the older log into history segments.
        cluster.stop_node(name)
        shutil.rmtree(f"cluster/{name}/data")
        cluster.start_node(name)
        cluster.require_cli("wait", "--timeout", "30s")
    for name, process in [] if is_control else cluster.processes.items():
        paths = glob.glob(os.path.abspath(f"cluster/{name}/data/replica/log/*.history"))
        path_flags = [argument for path in paths for argument in ("-P", path)]
        subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-e", "inject=read,pread64:error=EIO",
                          *path_flags, "-p", str(process.pid)])
        require_condition(lambda: is_traced(process.pid), f"the tracing of {name}")
    results = [cluster.run_cli("log", "read", "--node", name) for name in cluster.node_names * 2]
    wrong = [result for result in results if result.returncode == 0 and "first-order" not in result.stdout]
    return Outcome(not wrong, f"log read gave {describe_result((wrong or results)[-1])}")
