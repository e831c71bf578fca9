"""A voter's log is moved off its volume and back with a shell's `*`, which omits the dot files.

Control: the move back includes the dot files.
"""

from pathlib import Path

from harness import Cluster, Outcome, make_voters, require_condition, run_shell, wait_until

NAME = "voter-1"
DATA_PATH = Path(f"cluster/{NAME}/data")
LOG_PATH = DATA_PATH / "replica/log"


def list_generation_records() -> set[Path]:
    return set(DATA_PATH.glob("generation-log-*[0-9]"))


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    move_to_volume = f"mv {LOG_PATH}/* volume && mount --bind volume {LOG_PATH}"
    move_off_volume = f"umount {LOG_PATH} && mv volume/* {LOG_PATH} && rm {DATA_PATH}/mounted-log"
    for command in (f"mkdir volume && {move_to_volume}", move_off_volume):
        run_shell(command)
        earlier_records = list_generation_records()
        cluster.start_nodes()
        require_condition(lambda: list_generation_records() - earlier_records, "a new generation")
        cluster.stop_node(NAME)

    if is_control:
        run_shell(f"mv {LOG_PATH}/.generation-* volume")
    run_shell(move_to_volume)
    cluster.start_node(NAME)
    is_ready = wait_until(lambda: bool(cluster.get_status(NAME).get("ready")), 5)
    return Outcome(is_ready, cluster.get_last_log_line(NAME))
