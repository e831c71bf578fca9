"""A voter starts on an earlier copy of its volume whose log and state were deleted. Control: the volume has no file at all."""

from earlier_volume import NAME, start_on_earlier_copy
from harness import Outcome


def run_case(is_control: bool) -> Outcome:
    command = "find volume -mindepth 1 -delete"
    if not is_control:
        command += " && cp -a copy/. volume && rm -r volume/log volume/state"
    cluster = start_on_earlier_copy(3, command)
    return cluster.check_catch_up(NAME, cluster.put_key("last", "value"), 5)
