#!/usr/bin/env python3
"""A leaf that is upgraded before voters of version 2 refuses each unscoped request ID, also that of an applied write.

--control restarts the leaf without upgrading it.
"""

from harness import (IS_CONTROL, Cluster, encode_base64, executables, make_node, make_voters, post_json, require_condition,
                     require_post, run_case)


def check_writes() -> tuple[bool, str]:
    leaf = make_node("truck", "leaf", read=["truck/"], write=["truck/"])
    cluster = Cluster([*make_voters(3), leaf], "PEERLOG_V2").start_nodes()
    put = {"key": encode_base64("truck/state"), "value": encode_base64("loading")}
    require_post(cluster.connect_etcd("truck"), "/v3/kv/put", put, "put-1")
    cluster.stop_node("truck")
    cluster.start_node("truck", "" if IS_CONTROL else executables["PEERLOG"])
    require_condition(lambda: cluster.get_status("truck").get("ready"), "the leaf")
    replies = [post_json(cluster.connect_etcd("truck"), "/v3/kv/put", put, request_id) for request_id in ("put-1", "put-2")]
    return all(status == 200 for status, _ in replies), f"expected 200 for the retry and for a new write, got {replies}"


run_case(check_writes)
