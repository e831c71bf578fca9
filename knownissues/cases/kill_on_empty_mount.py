"""A voter is killed as it begins a repair on an empty mount, and restarts with its recorded volume.

Control: it is killed once it has moved the replica aside.
"""

import signal
from pathlib import Path

from harness import Cluster, Outcome, make_voters, run_shell, wait_until

NAME = "voter-1"
DATA_PATH = Path(f"cluster/{NAME}/data")
LOG_PATH = DATA_PATH / "replica/log"


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.stop_node(NAME)
    run_shell(f"mkdir volume empty && mv {LOG_PATH}/* volume && mount --bind volume {LOG_PATH}")
    cluster.start_nodes()
    cluster.put_key("newest", "value")
    cluster.stop_node(NAME)

    run_shell(f"mount --bind empty {LOG_PATH}")
    cluster.start_node(NAME)
    moving_path, moved_path = DATA_PATH / "damaged.moving", DATA_PATH / "damaged"
    while not (moved_path.exists() or moving_path.exists() and not is_control):
        pass  # The move lasts for only a few syncs.
    cluster.stop_node(NAME, signal.SIGKILL)
    if moved_path.exists() and not is_control:
        raise RuntimeError("the kill came after the move")
    run_shell(f"umount {LOG_PATH}")
    cluster.start_node(NAME)
    is_moved = wait_until(lambda: any(Path("volume").glob("damaged/*.segment")), 5)
    return Outcome(not is_moved, f"the log of the recorded volume was moved: {is_moved}; {cluster.get_last_log_line(NAME)}")
