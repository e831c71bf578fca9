"""The files of a voter's volume are replaced by an earlier copy with a shell's `*`, which omits the dot files.

Control: the replacement includes the dot files.
"""

from earlier_volume import NAME, is_waiting_for_volume, start_on_earlier_copy
from harness import Outcome


def run_case(is_control: bool) -> Outcome:
    without_dot_files = "rm -r volume/* && cp -a copy/* volume"
    with_dot_files = "find volume -mindepth 1 -delete && cp -a copy/. volume"
    cluster = start_on_earlier_copy(1, with_dot_files if is_control else without_dot_files)
    if is_waiting_for_volume():
        return Outcome(True, cluster.get_last_log_line(NAME))
    value = cluster.require_cli("get", "key")
    return Outcome(value == "new", f"the read returned {value!r}")
