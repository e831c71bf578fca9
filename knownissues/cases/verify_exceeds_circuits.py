"""`verify` covers more relay-only leaves than a relay allows circuits for one key. Control: the limit is the default.

The limit is 2 instead of 256, so that six leaves stand for a large fleet.
"""

from harness import Cluster, Outcome, describe_result, make_voters

LEAF_NAMES = [f"leaf-{number}" for number in range(1, 7)]


def run_case(is_control: bool) -> Outcome:
    relay = {"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7301"]}
    cluster = Cluster([*make_voters(1), relay, *({"name": name, "role": "leaf", "read": ["a"]} for name in LEAF_NAMES)])
    cluster.start_node("relay-1", *([] if is_control else ["--relay-max-circuits-per-key", "2"]))
    cluster.start_nodes(["voter-1", *LEAF_NAMES])
    cluster.put_key("a", "1")
    for name in LEAF_NAMES:
        cluster.require_cli("wait", name, "--timeout", "30s")
    result = cluster.run_cli("verify")
    return Outcome(result.returncode == 0, f"verify gave {describe_result(result)}")
