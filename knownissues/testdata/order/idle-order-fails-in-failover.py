#!/usr/bin/env python3
"""The first write of an Order after 11 idle minutes has an unknown outcome if it meets a failover; a plain write succeeds.

The leader is paused just before the write. --control omits that pause. It takes 12 minutes.
Run it from the project's checkout, against which it builds idle-order/.
"""

import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, HarnessError, build_program, make_voters, run_case

IDLE_SECONDS = 690
SUCCESS = "ordered: <nil>; unordered: <nil>"


def check_write_after_idle() -> tuple[bool, str]:
    executable = build_program("idle-order")
    cluster = Cluster(make_voters(3)).start_nodes()
    writer = subprocess.Popen([executable, "cluster/admin/client.toml"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert writer.stdin and writer.stdout
    if (first := writer.stdout.readline().strip()) != SUCCESS:
        raise HarnessError(f"the first writes gave {first}")
    for _ in range(IDLE_SECONDS // 5):  # the cluster clock continues from the last write after an election
        cluster.run_cli("put", "heartbeat", "1")
        time.sleep(5)
    if not IS_CONTROL:
        cluster.nodes[cluster.get_leader_name()].send_signal(signal.SIGSTOP)
    print(file=writer.stdin, flush=True)
    second = writer.stdout.readline().strip()
    return second == SUCCESS, f"expected both writes to succeed; {second}"


run_case(check_write_after_idle)
