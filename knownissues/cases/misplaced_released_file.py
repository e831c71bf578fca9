"""A value file that the first release wrote gets the content of another of its size, and the node is upgraded.

Control: this release wrote the files.
"""

import base64
import json
import os
import shutil
import time
from collections import defaultdict
from pathlib import Path

from harness import PEERLOG, RELEASED_PEERLOG, Cluster, Outcome, make_voters

KEY_COUNT = 24000
KEYS_PER_REQUEST = 1000
VALUE_BYTES = 1024


def find_equal_sized_value_files(name: str) -> list[Path]:
    paths_by_size = defaultdict(list)
    for path in sorted(Path(f"cluster/{name}/data/replica/state").glob("*.data")):
        if path.stat().st_size > 1 << 20:
            paths_by_size[path.stat().st_size].append(path)
    return max(paths_by_size.values(), key=len)


def run_case(is_control: bool) -> Outcome:
    members = [*make_voters(1), {"name": "follower-1", "role": "follower", "addresses": ["127.0.0.1:7201"]}]
    cluster = Cluster(members, PEERLOG if is_control else RELEASED_PEERLOG)
    cluster.start_nodes(["voter-1"])
    keys_by_value = {os.urandom(VALUE_BYTES): f"job/{number:06}" for number in range(KEY_COUNT)}
    operations = [{"op": "put", "key": key, "value_base64": base64.b64encode(value).decode()}
                  for value, key in keys_by_value.items()]
    for start in range(0, KEY_COUNT, KEYS_PER_REQUEST):
        cluster.require_cli("txn", stdin=json.dumps({"then": operations[start:start + KEYS_PER_REQUEST]}))
    cluster.start_nodes(["follower-1"])  # Its snapshot goes into value files.
    cluster.require_cli("wait", "follower-1", "--timeout", "30s")
    cluster.stop_node("follower-1")

    source, target, *_ = find_equal_sized_value_files("follower-1")
    content = target.read_bytes()[1 << 19:][:8 * VALUE_BYTES]
    candidates = (content[offset:offset + VALUE_BYTES] for offset in range(len(content)))
    expected = next(value for value in candidates if value in keys_by_value)
    shutil.copyfile(source, target)
    cluster.start_node("follower-1", executable=PEERLOG)
    time.sleep(6)  # The scrub can end.
    cluster.wait_for_readiness()

    key = keys_by_value[expected]
    result = cluster.run_cli("get", key, "--json", "--node", "follower-1")
    if result.returncode != 0:
        return Outcome(True, f"the read of {key} was refused")
    owner = keys_by_value.get(base64.b64decode(json.loads(result.stdout)["value_base64"]))
    return Outcome(owner == key, f"a linearizable read of {key} returned the value of {owner}")
