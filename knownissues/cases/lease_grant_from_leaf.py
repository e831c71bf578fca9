"""An etcd caller without TLS repeats on a voter a LeaseGrant that it sent to a leaf. Control: it uses only the leaf."""

import json
import urllib.error
import urllib.request

from harness import Cluster, Outcome, make_voters


def run_case(is_control: bool) -> Outcome:
    cluster = Cluster([*make_voters(1), {"name": "leaf-1", "role": "leaf", "read": ["a"], "write": ["a"]}])
    cluster.start_nodes()

    def grant_lease(name: str) -> str:
        url = f"http://127.0.0.1:{cluster.get_etcd_port(name)}/v3/lease/grant"
        request = urllib.request.Request(url, b'{"TTL": 60}', {"Grpc-Metadata-request-id": "grant-1"})
        with urllib.request.urlopen(request, timeout=10) as response:
            return str(json.load(response)["ID"])

    first_id = grant_lease("leaf-1")
    try:
        second_id = grant_lease("leaf-1" if is_control else "voter-1")
    except urllib.error.HTTPError as error:
        return Outcome(True, f"the retry gave {error.code}")
    return Outcome(first_id == second_id, f"the attempts got the leases {first_id} and {second_id}")
