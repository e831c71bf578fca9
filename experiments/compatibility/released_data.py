"""A release writes data and a backup, and the signal of the argument stops its nodes. This release must open all whole."""

import base64
import json
import os
import signal
import sys
from typing import Any

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, make_voters, require_condition, run_shell

VOTER_NAMES = ["voter-1", "voter-2", "voter-3"]
PREFIXES = dict.fromkeys([*VOTER_NAMES, "depot-1"], "") | {"truck-7": "truck/"}
REPEATED_WRITE = ("log", "append", "truck/payment", "120", "--request-id", "payment-9", "--json")

Row = dict[str, Any]


def read_rows(cluster: Cluster, *arguments: str) -> list[Row]:
    return [json.loads(line) for line in cluster.require_cli(*arguments, "--json").splitlines()]


def read_keys(cluster: Cluster, name: str) -> list[Row]:
    return read_rows(cluster, "get", "--prefix", PREFIXES[name], "--node", name, "--local")[0]["keys"]


def read_events(cluster: Cluster, name: str) -> list[Row]:
    rows = read_rows(cluster, "log", "read", PREFIXES[name], "--node", name)
    return [row for row in rows if row["type"] != "member"]


def require_equal_rows(description: str, rows: list[Row], expected_rows: list[Row], ignored_field: str = "") -> None:
    """Compares the fields that the release printed. A later release may print more."""
    assert len(rows) == len(expected_rows), f"{description}: {len(rows)} rows, expected {len(expected_rows)}"
    for row, expected_row in zip(rows, expected_rows):
        for field in expected_row.keys() - {ignored_field}:
            assert row.get(field) == expected_row[field], (
                f"{description}: {field} of {row!s:.300}, expected {expected_row!s:.300}")


def write_data(cluster: Cluster) -> None:
    cluster.require_cli("bench", "--rate", "2000", "--duration", "3s", "--keys", "20000", "--preload", "--keep-keys",
                        "--puts-only", "--prefix", "truck/")
    lease_id = cluster.require_cli("lease", "grant", "1h")
    cluster.require_cli("put", "truck/online", "yes", "--lease", lease_id)
    cluster.require_cli("member", "add", "dispatch", "--role", "client", "--read", "truck/", "--dir", "cluster")
    for index in range(8):
        cluster.put_key(f"truck/map/{index % 5}", base64.b64encode(os.urandom(750_000)).decode())
        operations = [{"op": "append", "key": f"{prefix}/event", "value": f"{index}.{sequence}"}
                      for prefix in ("truck", "dock") for sequence in range(50)]
        binary_key = base64.b64encode(b"truck/\xff\x00" + bytes([index])).decode()
        operations.append({"op": "put", "key_base64": binary_key, "value_base64": "/wD+"})
        operations.append({"op": "put", "key": f"dock/empty/{index}", "value": ""})
        cluster.require_cli("txn", stdin=json.dumps({"then": operations}))
    cluster.require_cli("del", "truck/map/0")
    cluster.require_cli("del", "--prefix", "truck/11/")


def stop_nodes(cluster: Cluster, signal_number: int = signal.SIGTERM) -> None:
    for process in cluster.processes.values():
        process.send_signal(signal_number)
    for process in cluster.processes.values():
        process.wait()
    cluster.processes.clear()


def check_restore(cluster: Cluster, arguments: list[str], expected_keys: list[Row], expected_events: list[Row]) -> None:
    """Restores into the directory cluster, and runs the voters of the result."""
    run_shell("rm -rf cluster")
    cluster.require_cli("restore", *arguments, "--dir", "cluster", "--members", "members.toml", "--ignore-other-survivors")
    cluster.start_nodes(VOTER_NAMES)
    cluster.require_cli("wait")
    # A restore puts each leased key again, with new indexes and its next version.
    restored_keys = [
        {"key": row["key"], "value": row["value"], "lease": row["lease"], "version": row["version"] + 1}
        if "lease" in row else row for row in expected_keys]
    require_equal_rows(f"keys of {arguments}", read_keys(cluster, "voter-2"), restored_keys)
    events = read_rows(cluster, "log", "read", "", "--events-only")
    require_equal_rows(f"events of {arguments}", events, expected_events, "cursor")
    stop_nodes(cluster)


def main() -> None:
    run_shell("ip link set lo up && mount -t tmpfs tmpfs /dev/shm")
    cluster = Cluster([
        *make_voters(3),
        {"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7201"]},
        {"name": "depot-1", "role": "follower", "addresses": ["127.0.0.1:7301"]},
        {"name": "truck-7", "role": "leaf", "read": ["truck/"], "addresses": ["127.0.0.1:7302"]},
    ], RELEASED_PEERLOG)
    cluster.start_nodes()
    write_data(cluster)
    first_result = read_rows(cluster, *REPEATED_WRITE)[0]
    cluster.require_cli("wait", *PREFIXES)
    keys = {name: read_keys(cluster, name) for name in PREFIXES}
    events = {name: read_events(cluster, name) for name in PREFIXES}
    leases = cluster.require_cli("lease", "list")
    members = read_rows(cluster, "member", "list")[0]["members"]
    assert all(len(rows) > 10_000 for rows in (*keys.values(), *events.values())), "the release has too little data"
    has_event_backups = cluster.get_status("voter-1").get("cluster_version") == 2  # a backup of version 1 has no events
    cluster.require_cli("backup", "released.backup")
    stop_nodes(cluster, signal.Signals[sys.argv[1]])
    run_shell("cp -a cluster released")

    cluster.executable = PEERLOG
    # With no voter running, the follower and the leaf can serve only what their own disks hold.
    for name in ("depot-1", "truck-7"):
        member = next(member for member in members if member["name"] == name)
        with open("cluster/admin/client.toml", "a") as config_file:
            print(f"\n[nodes.{name}]", file=config_file)
            for field in ("key", "role", "addresses"):
                print(field, "=", json.dumps(member[field]), file=config_file)
        cluster.start_node(name)
        require_condition(lambda: cluster.get_status(name).get("log_index"), f"the state of {name}")
        require_equal_rows(f"offline keys of {name}", read_keys(cluster, name), keys[name])
    cluster.start_nodes([*VOTER_NAMES, "relay-1"])
    cluster.require_cli("wait", *PREFIXES)
    require_condition(lambda: cluster.get_status("voter-1").get("cluster_version") == 3, "cluster version 3")
    for name in PREFIXES:
        require_equal_rows(f"keys of {name}", read_keys(cluster, name), keys[name])
        require_equal_rows(f"log of {name}", read_events(cluster, name), events[name])
    require_equal_rows("members", read_rows(cluster, "member", "list")[0]["members"], members)
    assert cluster.require_cli("lease", "list") == leases, "the leases differ"
    require_equal_rows("repeated write", read_rows(cluster, *REPEATED_WRITE), [first_result], "is_replay")
    cluster.require_cli("verify")
    cluster.require_cli("backup", "upgraded.backup")
    stop_nodes(cluster)

    appended_events = [event for event in events["voter-1"] if event["type"] == "append"]
    cluster.require_cli("backup", "--verify", "released.backup")
    check_restore(cluster, ["--from", "released.backup"], keys["voter-1"], appended_events if has_event_backups else [])
    for arguments in (["--from", "upgraded.backup"],
                      ["--from-node", "released/voter-1/node.toml", "--accept-uncompared"],
                      ["--from-node", "released/depot-1/node.toml", "--accept-uncompared"]):
        check_restore(cluster, arguments, keys["voter-1"], appended_events)
    print(f"passed with {len(keys['voter-1'])} keys and {len(events['voter-1'])} events")


main()
