"""A leaf uploads 1 MB over 128 kbit/s with a queue of 2 s, and then renews its first lease. Control: no upload."""

import base64
import contextlib
import os
import threading
import time

from harness import Cluster, Outcome, encode_base64, make_voters, require_condition, run_shell, wait_until

LAUNCHER = ["ip", "netns", "exec", "remote"]


def run_case(is_control: bool) -> Outcome:
    run_shell("mount -t tmpfs tmpfs /run && ip netns add remote && ip link add near type veth peer far netns remote"
              " && ip address add 10.9.0.1/24 dev near && ip link set near up && ip -n remote link set lo up"
              " && ip -n remote address add 10.9.0.2/24 dev far && ip -n remote link set far up")
    cluster = Cluster([*make_voters(3, "10.9.0.2"), {"name": "truck", "role": "leaf", "read": ["t/"], "write": ["t/"]}])
    for name in ("voter-1", "voter-2", "voter-3"):
        cluster.start_node(name, launcher=LAUNCHER)
    cluster.start_node("truck")
    require_condition(lambda: cluster.get_status("truck").get("ready"), "the leaf")
    shaper = "root tbf rate 128kbit burst 4kb latency 2s"
    run_shell(f"ip link set near gso_max_segs 1 && tc qdisc add dev near {shaper}")
    lease_id = cluster.call_etcd("truck", "lease/grant", TTL=5)["ID"]
    cluster.call_etcd("truck", "kv/put", key=encode_base64("t/owner"), lease=lease_id)

    def upload_value() -> None:
        value = base64.b64encode(os.urandom(1_000_000)).decode()
        with contextlib.suppress(OSError):
            cluster.call_etcd("truck", "kv/put", key=encode_base64("t/map"), value=value)

    def renew_lease() -> None:
        while True:
            time.sleep(1.5)
            with contextlib.suppress(OSError):
                cluster.call_etcd("truck", "lease/keepalive", ID=lease_id)

    if not is_control:
        threading.Thread(target=upload_value, daemon=True).start()
    threading.Thread(target=renew_lease, daemon=True).start()
    has_expired = wait_until(lambda: "not found" in cluster.run_cli("get", "t/owner", launcher=LAUNCHER).stderr, 9)
    return Outcome(not has_expired, f"the lease's key was deleted: {has_expired}")
