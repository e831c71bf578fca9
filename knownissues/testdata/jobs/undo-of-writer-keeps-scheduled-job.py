#!/usr/bin/env python3
"""undo --writer reverts that writer's changes, or names those that it skips.

The member planner schedules a job by mistake, and the delay ends. With --control undo has no --writer.
"""
import time

import harness


def check() -> tuple[bool, str]:
    cluster = harness.Cluster([*harness.make_voters(1), harness.make_client("planner")]).start_nodes()
    cluster.require_cli("put", "other", "value")
    first_index = cluster.get_status("voter-1")["log_index"] + 1
    cluster.require_cli("schedule", "jobs/1", "bad", "--delay", "1s", client="planner")
    time.sleep(2)
    writer_flags = [] if harness.IS_CONTROL else ["--writer", "planner"]
    result = cluster.run_cli("undo", "--prefix", "jobs/", "--from-index", first_index, *writer_flags)
    value = cluster.run_cli("get", "jobs/1").stdout.strip()
    return not value or result.returncode != 0, (
        f"undo exited with {result.returncode} ({result.stdout.strip()}{result.stderr.strip()}); jobs/1 is {value!r}, expected no job")


harness.run_case(check)
