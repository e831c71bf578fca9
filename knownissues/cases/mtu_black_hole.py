"""The path from a new leaf to the voters drops packets above 1,324 bytes, with no ICMP error. Control: it drops none."""

import os

from harness import Cluster, Outcome, make_voters, run_shell

LEAF_GROUP_ID = 4242


def run_case(is_control: bool) -> Outcome:
    run_shell("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1")
    cluster = Cluster([*make_voters(3), {"name": "leaf-1", "role": "leaf", "read": ["truck/"]}])
    cluster.start_nodes(["voter-1", "voter-2", "voter-3"])
    log_index = cluster.put_key("truck/map", os.urandom(20000).hex())

    # The group marks the leaf's connections. Its HTTP listener is exempt, so that its status stays readable.
    max_packet_bytes = 1500 if is_control else 1324
    run_shell(f"""nft -f - <<'END'
table ip fault {{
    chain output {{ type filter hook output priority 0; meta skgid {LEAF_GROUP_ID} ct mark set 1; }}
    chain input {{
        type filter hook input priority 0
        tcp sport {cluster.get_http_port("leaf-1")} accept
        ct mark 1 meta length > {max_packet_bytes} drop
    }}
}}
END""")
    cluster.start_node("leaf-1", launcher=["setpriv", "--regid", str(LEAF_GROUP_ID), "--clear-groups"])
    return cluster.check_catch_up("leaf-1", log_index, 15)
