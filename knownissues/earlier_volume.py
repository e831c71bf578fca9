"""A voter that starts on an earlier copy of its volume."""

from pathlib import Path

from harness import Cluster, make_voters, require_condition, run_shell

NAME = "voter-1"
DATA_PATH = Path(f"cluster/{NAME}/data")


def list_generation_records() -> set[Path]:
    return set(DATA_PATH.glob("generation-*[0-9]"))


def start_on_earlier_copy(voter_count: int, restore_command: str) -> Cluster:
    """Copies a voter's `volume` to `copy`, overwrites a key, runs restore_command, and starts the voter as after a reboot."""
    cluster = Cluster(make_voters(voter_count))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"mkdir volume && mv {DATA_PATH}/replica/* volume && mount --bind volume {DATA_PATH}/replica")
    for value, command in (("old", "cp -a volume copy"), ("new", restore_command)):
        earlier_records = list_generation_records()
        cluster.start_nodes([NAME])
        require_condition(lambda: list_generation_records() - earlier_records, "a new generation")
        cluster.put_key("key", value)
        cluster.stop_node(NAME)
        run_shell(command)
    run_shell("find /dev/shm -name '*.marker' -delete")
    cluster.start_node(NAME)
    require_condition(lambda: cluster.get_status(NAME).get("ready") or is_waiting_for_volume(), "readiness or a refusal")
    return cluster


def is_waiting_for_volume() -> bool:
    return "earlier copy" in Path(f"{NAME}.log").read_text()
