#!/usr/bin/env python3
"""For a replaced disk the runbook says "None. Deploy the node again if its files are gone".

The node has followed "Change a node's key" before. install.sh runs with DESTDIR, and stubs for systemctl and the user.
With --control the key is not rotated.
"""
from __future__ import annotations

from harness import *


def check_redeploy() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), make_node("depot-1", "follower")])
    cluster.start_nodes(cluster.node_names[:3])
    create_release(cluster)
    if (first := install_node()).returncode != 0:
        raise HarnessError(describe_result(first))
    if not IS_CONTROL:
        cluster.require_cli("key", "rotate", "--config", "host/var/lib/peerlog/depot-1/node.toml")
        os.unlink("cluster/depot-1/key.pem")
    shutil.rmtree("host/var/lib/peerlog")
    second = install_node()
    runbook_row = next(row for row in (CHECKOUT / "docs/runbook.md").read_text().splitlines() if "A disk is replaced" in row)
    names_remedy = "member update" in second.stderr or re.search(r"\bkey\b", runbook_row)
    return second.returncode == 0 or bool(names_remedy), (
        f"expected the deploy to a new disk to work, or a stated remedy; it gave {describe_result(second)}")


run_case(check_redeploy)
