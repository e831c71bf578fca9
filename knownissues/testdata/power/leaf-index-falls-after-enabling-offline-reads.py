#!/usr/bin/env python3
"""A leaf loses power while it is offline, and is started with trust_disk_offline, as its error advises.

Its disk is not an old copy, so its reads must not report a lower log index than before.
With --control the leaf has that setting from its first start. It needs root, for a loop device.
"""

import fcntl
import json
import os
import struct
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, make_voters, require_condition, run_case

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def read_log_index(cluster: Cluster) -> int:
    """Returns the log index of a local read on the leaf, or 0 if it refuses the read."""
    status, text = cluster.post_json("truck-1", "/v3/kv/range", {"key": "dHJ1Y2svMS9yb3V0ZQ==", "serializable": True})
    return int(json.loads(text)["header"]["revision"]) if status == 200 else 0


def check_case(executable: str, directory: str) -> tuple[bool, str]:
    image, mount_point = f"{directory}/disk.img", f"{directory}/disk"
    os.mkdir(mount_point)
    subprocess.run(["mkfs.ext4", "-q", image, "300M"], check=True, stdout=subprocess.DEVNULL)
    mount_command = ["mount", "-o", "loop", image, mount_point]
    subprocess.run(mount_command, check=True)
    members = [*make_voters("A"), {"name": "truck-1", "role": "leaf", "site": "A", "read": ["truck/1/"]}]
    data_flags, trust_flag = ["--data-dir", f"{mount_point}/data"], "--trust-disk-offline"
    try:
        with Cluster(executable, directory, members) as cluster:
            cluster.start_node("voter-1")
            cluster.start_node("truck-1", *data_flags, *[trust_flag] * IS_CONTROL)
            cluster.require_cli("put", "truck/1/route", "Lyon", "--retry-timeout", "30s")
            cluster.require_cli("wait", "truck-1")
            for number in range(20):
                cluster.post_json("voter-1", "/v1/put", {"key": f"truck/2/{number}", "value": "x"})
            cluster.require_cli("wait", "truck-1")
            index_before = read_log_index(cluster)
            cluster.stop_node("voter-1")
            cluster.stop_node("truck-1")
            descriptor = os.open(mount_point, os.O_RDONLY)
            if not os.path.ismount(mount_point):
                raise RuntimeError(f"{mount_point} is not a mount point")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
            subprocess.run(["umount", mount_point], check=True)
            subprocess.run(mount_command, check=True)
            (cluster.directory / "truck-1.marker").unlink()
            cluster.start_node("truck-1", *data_flags, trust_flag)
            require_condition(lambda: cluster.get_status("truck-1").get("state") not in (None, "stopped"), "the start")
            index_after = read_log_index(cluster)
    finally:
        subprocess.run(["umount", mount_point], check=False)
    is_monotonic = index_after == 0 or index_after >= index_before
    return is_monotonic, f"the leaf reported log index {index_before} before the power loss, and {index_after} after it"


run_case(check_case)
