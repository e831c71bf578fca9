"""24 lock holders share a key, and reach seven voters only through one relay. Control: there are 12."""

import subprocess

from harness import PEERLOG, Cluster, Outcome, describe_result, make_voters, wait_until


def run_case(is_control: bool) -> Outcome:
    voters = make_voters(7)
    for voter in voters:
        del voter["addresses"]
    cluster = Cluster([{"name": "relay-1", "role": "relay", "addresses": ["127.0.0.1:7300"]}, *voters])
    for name in cluster.node_names:
        cluster.start_node(name, *([] if name == "relay-1" else ["--relay-only"]))
    cluster.wait_for_readiness()
    for number in range(12 if is_control else 24):
        subprocess.Popen([PEERLOG, "lock", f"dock-{number}", "--ttl", "6s", "--config", "cluster/admin/client.toml",
                          "--", "sleep", "60"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    # On a busy machine, the holders can take far longer than a third of their TTL to renew.
    wait_until(lambda: "relay limit" in cluster.run_cli("put", "key", "value").stderr, 30)
    result = cluster.run_cli("put", "key", "value")
    return Outcome(result.returncode == 0, f"put gave {describe_result(result)[:300]}")
