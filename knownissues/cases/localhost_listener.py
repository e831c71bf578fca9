"""A voter's address is localhost:7101. Control: it is 127.0.0.1:7101."""

import subprocess

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster(make_voters(1, "127.0.0.1" if is_control else "localhost"))
    cluster.start_nodes()
    address = subprocess.check_output(["ss", "--no-header", "-ltn", "sport = 7101"], text=True).split()[3]
    return Outcome(address in ("127.0.0.1:7101", "[::1]:7101"), f"the voter listens on {address}")
