"""A deploy runs before the target of a linked data_dir exists, and again after. Control: only the second deploy."""

import os
from pathlib import Path

from harness import PEERLOG, Cluster, Outcome, make_voters, run_shell

PACKAGING_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging"
SERVICE_USER_ID = 64999


def run_case(is_control: bool) -> Outcome:
    Cluster(make_voters(1))
    # The bind mount adds the service user only within the mount namespace of this case.
    run_shell(f"""set -e
        (grep -v ^peerlog: /etc/passwd; echo peerlog:x:{SERVICE_USER_ID}:{SERVICE_USER_ID}::/:/bin/false) > passwd
        mount --bind passwd /etc/passwd
        mkdir -p release stubs root/var/lib/peerlog/voter-1
        cp {PACKAGING_DIRECTORY}/install.sh {PACKAGING_DIRECTORY}/peerlog@.service release/
        cp {PEERLOG} release/peerlog
        ln -s /bin/true stubs/systemctl
        ln -s "$PWD/target" root/var/lib/peerlog/voter-1/data""")
    deploy_command = 'PATH="$PWD/stubs:$PATH" DESTDIR="$PWD/root" sh release/install.sh cluster/voter-1'
    if not is_control:
        run_shell(deploy_command)
    os.mkdir("target")
    run_shell(deploy_command)
    owner_id = os.stat("target").st_uid
    return Outcome(owner_id == SERVICE_USER_ID, f"the target has the owner {owner_id}, expected {SERVICE_USER_ID}")
