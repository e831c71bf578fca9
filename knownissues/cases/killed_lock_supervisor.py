"""A lock and its supervisor are killed just after a worker has begun its own session. Control: a second after that."""

import os
import signal
import subprocess
from pathlib import Path

from harness import PEERLOG, Cluster, Outcome, make_voters, wait_until

WORKER = "sleep $1; echo $0; until [ -e released ]; do sleep 0.1; done; touch survived"


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    script = f'sleep 0.1; setsid sh -c "$0" $PPID {1 if is_control else 0} & wait'
    command = [PEERLOG, "lock", "dock", "--ttl", "5s", "--", "sh", "-c", script, WORKER]
    holder = subprocess.Popen(command, env=os.environ | {"PEERLOG_CONFIG": "cluster/admin/client.toml"},
                              stdout=subprocess.PIPE)
    assert holder.stdout is not None
    supervisor_id = int(holder.stdout.readline())
    holder.send_signal(signal.SIGSTOP)
    os.kill(supervisor_id, signal.SIGKILL)
    holder.kill()
    cluster.require_cli("lock", "dock", "--wait", "30s", "--", "touch", "released")
    has_survived = wait_until(Path("survived").exists, 2)
    return Outcome(not has_survived, f"the worker outlived the lock: {has_survived}")
