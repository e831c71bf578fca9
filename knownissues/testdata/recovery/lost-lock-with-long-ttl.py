#!/usr/bin/env python3
"""A lock must have one holder across a succession (stated as a limit in docs/guarantees.md).

A truck takes the cluster's first lock, with a TTL of 5 minutes, while voter-3 is down. The other voters are lost, and the
truck is cut off. recover has its default --lock-ttl. With --control, the lock has a TTL of 30 s.
"""

from __future__ import annotations

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, FilteringProxy, get_port, make_client, make_voters, require_condition, run_case


def check_lock() -> tuple[bool, str]:
    voters = make_voters(3)
    cluster = Cluster([*voters, make_client("truck")])
    proxy = FilteringProxy(map(get_port, voters))
    cluster.set_client_proxy("truck", proxy)
    cluster.start_nodes()
    cluster.stop_nodes("voter-3")
    holder = cluster.start_cli("lock", "dock/3", "--ttl", "30s" if IS_CONTROL else "5m", "--", "sh", "-c",
                               "for n in $(seq 1200); do date +%s.%N >> holder.log; sleep 0.1; done", client="truck")
    require_condition(Path("holder.log").exists, "the truck's lock")
    proxy.permitted_ports.clear()
    cluster.kill_nodes("voter-1", "voter-2")
    cluster.start_node("voter-3")
    cluster.run_recovery("--stopped", "voter-1,voter-2")
    start_time = time.time()
    if cluster.run_cli("lock", "dock/3", "--wait", "75s", "--", "true", timeout_seconds=90).returncode != 0:
        return True, "no lock was granted within 75 s"
    grant_time = time.time()
    time.sleep(2)
    is_shared = holder.poll() is None and float(Path("holder.log").read_text().split()[-1]) > grant_time + 1
    return not is_shared, (f"expected one holder; dock/3 was granted after {grant_time - start_time:.0f} s, "
                           f"and the truck's command {'still ran' if is_shared else 'had ended'}")


run_case(check_lock)
