"""A burst of overwrites reaches a non-leader voter whose disk limits its log, and whose oldest log is live.

Control: the oldest log is overwritten values too.
"""

import shutil

from harness import BURST_CLIENT, Cluster, Outcome, make_voters, run_shell

NAME = "voter-3"
DATA_PATH = f"cluster/{NAME}/data"


def put_values(key_count: int, round_count: int) -> None:
    """Puts 100 KB under each of the first key_count keys, round_count times."""
    for _ in range(round_count):
        run_shell(f"PEERLOG_CONFIG=cluster/admin/client.toml {BURST_CLIENT} -writes {key_count} -value-bytes 100000"
                  """ | grep -q '"write_error":""'""")


def run_case(is_control: bool) -> Outcome:
    run_shell("mkdir cluster && mount -t tmpfs -o size=4g tmpfs cluster")
    cluster = Cluster(make_voters(3))
    run_shell(f"mkdir -p {DATA_PATH} && mount -t tmpfs -o mode=700,size=300m tmpfs {DATA_PATH}")
    for name in cluster.node_names:
        cluster.start_node(name, "--retention-bytes", str(300 << 20))
    cluster.wait_for_readiness()
    cluster.require_cli("member", "move-leader", "voter-1")
    for _ in range(3):  # Cleaning keeps up with about half of the bursts.
        if is_control:
            put_values(key_count=100, round_count=15)
        else:
            put_values(key_count=1500, round_count=1)
        put_values(key_count=100, round_count=20)
    has_caught_up = cluster.check_catch_up(NAME, cluster.put_key("last", "value"), 15).has_passed
    free_bytes = shutil.disk_usage(DATA_PATH).free
    if not has_caught_up and free_bytes > 2 << 20:
        raise RuntimeError(f"{NAME} is behind although {free_bytes} bytes are free: {cluster.get_last_log_line(NAME)}")
    return Outcome(has_caught_up, f"{NAME} has {free_bytes} free bytes")
