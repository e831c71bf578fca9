"""The voter that the majority needs returns over 128 kbit/s, and lacks a value of 100 KB. Control: over 10 Mbit/s."""

import os

from harness import Cluster, Outcome, make_voters, require_condition, run_shell, wait_until

LAUNCHER = ["ip", "netns", "exec", "remote"]


def run_case(is_control: bool) -> Outcome:
    run_shell("mount -t tmpfs tmpfs /run && ip netns add remote && ip link add near type veth peer far netns remote"
              " && ip address add 10.9.0.1/24 dev near && ip link set near up && ip -n remote link set lo up"
              " && ip -n remote address add 10.9.0.2/24 dev far && ip -n remote link set far up")
    cluster = Cluster([*make_voters(2, "10.9.0.1"), make_voters(3, "10.9.0.2")[2]])
    cluster.start_node("voter-3", launcher=LAUNCHER)
    for name in ("voter-1", "voter-2"):
        cluster.start_node(name)
    require_condition(lambda: cluster.run_cli("wait").returncode == 0, "the three voters")
    cluster.stop_node("voter-3")
    cluster.put_key("photo", os.urandom(100_000).hex())
    for name in ("voter-1", "voter-2"):
        cluster.stop_node(name)
    cluster.start_node("voter-1")
    shaper = f"root tbf rate {'10mbit' if is_control else '128kbit'} burst 3000 latency 200ms"
    run_shell(f"tc qdisc add dev near {shaper} && tc -n remote qdisc add dev far {shaper}")
    cluster.start_node("voter-3", launcher=LAUNCHER)
    has_committed = wait_until(lambda: cluster.run_cli("put", "after", "value").returncode == 0, 25)
    return Outcome(has_committed, f"the last log line of voter-1: {cluster.get_last_log_line('voter-1')}")
