"""The first release's command removes the only voter with the older log, while a voter of that release leads.

Control: the command is of this release.
"""

import shutil
import subprocess

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    cluster.start_nodes()
    cluster.require_cli("log", "append", "dock/3", "arrived")
    cluster.put_key("key", "value")
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name)
        shutil.rmtree(f"cluster/{name}/data")
        cluster.start_node(name)
        cluster.require_cli("wait", "--timeout", "30s")
    cluster.require_cli("member", "move-leader", "voter-2")
    command = [PEERLOG if is_control else RELEASED_PEERLOG, "member", "remove", "voter-3"]
    result = subprocess.run([*command, "--config", "cluster/admin/client.toml"], capture_output=True, text=True)
    if result.returncode != 0 and "could lose appended events" not in result.stderr:
        raise RuntimeError(f"member remove gave {describe_result(result)}")
    return Outcome(result.returncode != 0, f"member remove gave {describe_result(result)}")
