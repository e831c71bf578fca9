"""voter-1 runs the first release and has the longest log, and voter-3 is killed. Control: voter-1 is upgraded too."""

import os
import signal

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, describe_result, make_voters, require_condition

RETENTION_BYTES = {"voter-1": 64 << 20, "voter-2": 16 << 20, "voter-3": 32 << 20}


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3), RELEASED_PEERLOG)
    for name, retention_bytes in RETENTION_BYTES.items():
        cluster.start_node(name, "--retention-bytes", str(retention_bytes))
    cluster.wait_for_readiness()
    for name in cluster.node_names if is_control else cluster.node_names[1:]:
        cluster.stop_node(name)
        cluster.start_node(name, "--retention-bytes", str(RETENTION_BYTES[name]), executable=PEERLOG)
        cluster.wait_for_readiness()
    cluster.executable = PEERLOG
    for _ in range(170):
        cluster.put_key("positions", os.urandom(500_000).hex())
    cluster.require_cli("log", "append", "topic", "delivered")
    silent_key = cluster.get_status("voter-3")["key"]
    require_condition(lambda: silent_key in cluster.get_status("voter-2").get("backfill", {}).get("longer_logs", []),
                      "the record of voter-3 on voter-2")
    cluster.run_cli("member", "move-leader", "voter-1")
    require_condition(lambda: cluster.get_leader_name() == "voter-1", "the leadership of voter-1")
    cluster.stop_node("voter-3", signal.SIGKILL)
    result = cluster.run_cli("log", "read", "topic")
    return Outcome(result.returncode == 0, f"log read gave {describe_result(result)}")
