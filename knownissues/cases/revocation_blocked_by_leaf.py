"""A leaf's caller grants and revokes lease 9. A voter's caller does the same, with the same request ID.

Control: the request IDs differ.
"""

import urllib.error

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_nodes()
    cluster.call_etcd("leaf-1", "lease/grant", ID=9, TTL=600)
    cluster.call_etcd("leaf-1", "lease/revoke", request_id="other" if is_control else "revoke-9", ID=9)
    cluster.call_etcd("voter-1", "lease/grant", ID=9, TTL=600)
    try:
        cluster.call_etcd("voter-1", "lease/revoke", request_id="revoke-9", ID=9)
    except urllib.error.HTTPError as error:
        if error.code != 409:  # AlreadyExists
            raise
        return Outcome(False, f"the revocation of the voter's caller gave {error.code}")
    return Outcome(True, "the revocation of the voter's caller applied")
