"""Elects a leader with Patroni's etcd client, and fails over to a second member.

Usage: patroni_failover.py HOST:PORT
"""

import sys
import time
from collections.abc import Callable

from patroni.dcs.etcd3 import Etcd3

TIMEOUT_SECONDS = 30.0


def open_member(name: str, endpoint: str) -> Etcd3:
    config = {"scope": "dispatch", "name": name, "ttl": 60, "retry_timeout": 20, "loop_wait": 10, "host": endpoint}
    member = Etcd3(config)
    member.touch_member({"conn_url": f"postgres://{name}/dispatch"})
    return member


def get_leader_name(member: Etcd3) -> str | None:
    """Reads the member's cache, which only its watch updates."""
    leader = member.get_cluster(force=True).leader
    return leader.name if leader else None


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.02)
    print(description)


def main(endpoint: str) -> None:
    first = open_member("first", endpoint)
    second = open_member("second", endpoint)
    print("initialized:", bool(first.initialize(sysid="1")), bool(second.initialize(sysid="2")))
    print("acquired:", bool(first.attempt_to_acquire_leader()), bool(second.attempt_to_acquire_leader()))
    wait_until("both see the leader first", lambda: get_leader_name(first) == get_leader_name(second) == "first")
    print("renewed:", first.update_leader(last_lsn=100))
    first.delete_leader()
    wait_until("second sees no leader", lambda: get_leader_name(second) is None)
    print("acquired:", bool(second.attempt_to_acquire_leader()))
    wait_until("first sees the leader second", lambda: get_leader_name(first) == "second")
    print("members:", sorted(member.name for member in first.get_cluster(force=True).members))


if __name__ == "__main__":
    main(sys.argv[1])
