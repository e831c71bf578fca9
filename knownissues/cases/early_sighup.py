"""A node gets SIGHUP just after its exec. Control: it gets it once it is ready."""

import signal

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_node("voter-1")
    process = cluster.processes["voter-1"]
    if is_control:
        cluster.wait_for_readiness()
    process.send_signal(signal.SIGHUP)
    cluster.wait_for_exit_or_readiness("voter-1")
    return Outcome(process.poll() != -signal.SIGHUP, f"the node's exit code is {process.poll()}")
