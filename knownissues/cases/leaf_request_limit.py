"""A put of 2 MB goes through a leaf, and only the voter has a raised max_request_bytes. Control: both have."""

import urllib.error

from harness import Cluster, Outcome, encode_base64, make_voters

LIMIT_FLAGS = ["--max-request-bytes", "4000000"]


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["map"], "write": ["map"]}])
    cluster.start_node("voter-1", *LIMIT_FLAGS)
    cluster.start_node("leaf-1", *(LIMIT_FLAGS if is_control else []))
    cluster.wait_for_readiness()
    try:
        cluster.call_etcd("leaf-1", "kv/put", key=encode_base64("map"), value=encode_base64("x" * 2_000_000))
    except urllib.error.HTTPError as error:
        return Outcome(False, f"the put gave {error.code}: {error.read().decode()}")
    return Outcome(True, "the put succeeded")
