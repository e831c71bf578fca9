"""Clients that each reach the voters over their own slow link, for issues that show in only some attempts."""

import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any

from harness import Cluster, Result, describe_result, make_voters, run_shell

VOTER_HOST = "10.9.0.1"
VOTER_MAC = "02:00:00:00:00:01"


def add_slow_link(number: int, shaper: str) -> None:
    """Creates the namespace client-NUMBER behind a bridge that applies the qdisc shaper in both directions.

    A qdisc on the sender's own device would block the sender instead of dropping packets. ARP stays off the link.
    """
    client, bridge = f"client-{number}", f"bridge-{number}"
    host, mac = f"10.9.0.{10 + number}", f"02:00:00:00:01:{number:02x}"
    run_shell(f"""set -e
        ip netns add {client}; ip netns add {bridge}
        ip link add {client} master lan up type veth peer near netns {bridge}
        ip -n {client} link add uplink address {mac} up type veth peer far netns {bridge}
        ip -n {client} address add {host}/24 dev uplink
        ip -n {client} neighbor add {VOTER_HOST} lladdr {VOTER_MAC} dev uplink
        ip neighbor add {host} lladdr {mac} dev lan
        ip -n {bridge} link add hop up type bridge
        for device in near far; do
            ip -n {bridge} link set $device master hop up
            tc -n {bridge} qdisc add dev $device root {shaper}
        done""")


def start_slow_links(link_count: int, shaper: str, voter_count: int = 3) -> Cluster:
    """Creates link_count links, and starts the voters that they lead to."""
    run_shell(f"mount -t tmpfs tmpfs /run && ip link add lan address {VOTER_MAC} up type bridge"
              f" && ip address add {VOTER_HOST}/24 dev lan")
    for number in range(link_count):
        add_slow_link(number, shaper)
    cluster = Cluster(make_voters(voter_count, VOTER_HOST))
    cluster.start_nodes()
    return cluster


def run_clients(command: Sequence[str], link_count: int) -> Iterator[Result]:
    """Runs command as the client admin behind each of link_count links at once. Yields the results as they arrive."""
    executor = ThreadPoolExecutor(link_count)
    environment = os.environ | {"PEERLOG_CONFIG": "cluster/admin/client.toml"}
    futures = [executor.submit(subprocess.run, ["ip", "netns", "exec", f"client-{number}", *command],
                               env=environment, capture_output=True, text=True) for number in range(link_count)]
    return (future.result() for future in as_completed(futures))


def parse_burst_result(result: Result) -> dict[str, Any]:
    if result.returncode != 0:
        raise RuntimeError(f"the burst did not start: {describe_result(result)}")
    return dict(json.loads(result.stdout))
