#!/usr/bin/env python3
"""A removed recovery key must not replace the cluster on any node (stated as a limit in docs/recovery.md).

voter-3 and a follower are down while the key is removed. They return cut off from the other voters, and the removed key
runs `recover`. The partition then heals. With --control, both have applied the removal.
"""

from __future__ import annotations

import sys
import time

sys.dont_write_bytecode = True
from harness import (IS_CONTROL, Cluster, FilteringProxy, describe_result, get_port, make_client, make_node, make_voters,
                     require_condition, run_case)


def check_key() -> tuple[bool, str]:
    voters, depot = make_voters(3), make_node("depot-1", "follower")
    cluster = Cluster([*voters, depot, make_client("old-laptop", admin=True)])
    main_ports, site_ports = {get_port(voters[0]), get_port(voters[1])}, {get_port(voters[2]), get_port(depot)}
    main_proxy, site_proxy = FilteringProxy(main_ports | site_ports), FilteringProxy(main_ports | site_ports)
    cluster.set_client_proxy("old-laptop", site_proxy)
    proxies = {"voter-1": main_proxy, "voter-2": main_proxy, "voter-3": site_proxy, "depot-1": site_proxy}
    for name, proxy in proxies.items():
        cluster.start_node(name, "--dial-proxy", proxy.address)
    cluster.wait_for_readiness(list(proxies))
    cluster.require_cli("member", "move-leader", "voter-1")
    if IS_CONTROL:
        cluster.require_cli("member", "remove", "old-laptop")
    cluster.require_cli("wait")
    main_proxy.permitted_ports, site_proxy.permitted_ports = main_ports, site_ports
    require_condition(lambda: not cluster.get_status("voter-3").get("leader"), "the partition")
    if not IS_CONTROL:
        cluster.require_cli("member", "remove", "old-laptop")
    time.sleep(3)
    result = cluster.run_cli("recover", "--stopped", "voter-1,voter-2", "--yes", client="old-laptop")
    print(describe_result(result))
    main_proxy.permitted_ports = site_proxy.permitted_ports = main_ports | site_ports
    time.sleep(15)
    states = {name: cluster.get_status(name).get("succession", {}).get("number", 0) if process.poll() is None
              else f"exit code {process.returncode}" for name, process in cluster.processes.items()}
    print("a put by the admin gives", describe_result(cluster.run_cli("put", "route/7", "Nice")))
    write = cluster.run_cli("put", "route/7", "Lyon", client="old-laptop")
    return write.returncode != 0 and not any(states.values()), (
        f"expected no succession by the removed key; the successions are {states}, and its put gave {describe_result(write)[:80]}")


run_case(check_key)
