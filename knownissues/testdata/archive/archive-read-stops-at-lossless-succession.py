#!/usr/bin/env python3
"""`log read --archive` must print the same events as `log read` after a succession that loses no write.

The archive is first written after the succession. --control omits the succession.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, describe_result, make_voters, run_case


def check_archive() -> tuple[bool, str]:
    cluster = Cluster(make_voters(1))
    cluster.start_nodes()
    cluster.require_cli("put", "route/7", "Lyon")
    if not IS_CONTROL:
        cluster.add_voters(make_voters(2, first_number=2))
    cluster.require_cli("put", "route/7", "Turin")
    url = f"file://{os.getcwd()}/archive"
    cluster.require_cli("archive", "--to", url, "--once")
    expected = cluster.require_cli("log", "read", "route/")
    result = cluster.run_cli("log", "read", "route/", "--archive", url)
    return result.returncode == 0 and result.stdout.strip() == expected, (
        f"the log has {len(expected.splitlines())} events, and the archive printed {len(result.stdout.splitlines())} "
        f"with {describe_result(result)}")


run_case(check_archive)
