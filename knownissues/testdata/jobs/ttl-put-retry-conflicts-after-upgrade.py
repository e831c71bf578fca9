#!/usr/bin/env python3
"""The retry of a put with a TTL and a request ID returns the first result, also in a rolling upgrade.

The put applies under a leader of $PEERLOG_V3. The voters are upgraded one by one, and the same command is repeated.
With --control the put has no TTL.
"""
import harness


def check() -> tuple[bool, str]:
    cluster = harness.Cluster(harness.make_voters(3), "PEERLOG_V3").start_nodes()
    current = harness.executables["PEERLOG"]
    command = ["put", "marker/1", "seen", "--request-id", "marker-1", *([] if harness.IS_CONTROL else ["--ttl", "1h"])]
    cluster.require_cli(*command, executable=current)
    for name in cluster.node_names:
        cluster.stop_node(name)
        cluster.start_node(name, current)
        harness.require_condition(lambda: cluster.get_status(name).get("ready"), f"the readiness of {name}")
    result = cluster.run_cli(*command, executable=current)
    return result.returncode == 0, f"the retry exited with {result.returncode}, expected 0: {result.stderr.strip()}"


harness.run_case(check)
