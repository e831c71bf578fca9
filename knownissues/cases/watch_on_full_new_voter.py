"""An erased voter's disk fills before it has copied the older log, and a watch there needs that log. Control: no filler."""

import base64
import os
import signal

from harness import Cluster, Outcome, describe_result, encode_base64, make_voters, require_condition, run_shell

NAME = "voter-3"
DATA_PATH = f"cluster/{NAME}/data"
VALUE_BYTES, VALUE_COUNT = 512 << 10, 100
EXIT_TIMEOUT = 124  # of the program timeout


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    log_index = cluster.put_key("route", "Lyon")
    for _ in range(VALUE_COUNT):
        value = base64.b64encode(os.urandom(VALUE_BYTES)).decode()
        cluster.call_etcd("voter-1", "kv/put", key=encode_base64("position"), value=value)
    cluster.stop_node(NAME)
    run_shell(f"mount -t tmpfs -o size=192m,mode=700 tmpfs {DATA_PATH}")
    cluster.start_node(NAME)
    require_condition(lambda: cluster.get_status(NAME).get("ready"), f"the readiness of {NAME}")
    if not is_control:
        cluster.processes[NAME].send_signal(signal.SIGSTOP)  # The copy must not outrun the filler.
        run_shell(f"! cat /dev/zero > {DATA_PATH}/filler")
        cluster.processes[NAME].send_signal(signal.SIGCONT)
        require_condition(
            lambda: 0 < cluster.get_status(NAME).get("backfill", {}).get("retention_limit_bytes", 0) < VALUE_BYTES * VALUE_COUNT,
            f"a retention limit of {NAME} below the size of the log")
    arguments = ["watch", "route", "--from-index", str(log_index), "--limit", "1", "--node"]
    cluster.require_cli(*arguments, "voter-1")
    result = cluster.run_cli(*arguments, NAME, launcher=["timeout", "10"])
    is_compacted = "is compacted" in result.stderr
    if not is_compacted and result.returncode not in (0, EXIT_TIMEOUT):
        raise RuntimeError(f"the watch on {NAME} gave {describe_result(result)}")
    return Outcome(not is_compacted, f"the watch on {NAME} gave {describe_result(result)}")
