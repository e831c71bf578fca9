#!/usr/bin/env python3
"""docs/deployment.md says that another data_dir "needs `ReadWritePaths=` in the unit", so a deploy must keep that line.

install.sh runs with DESTDIR, and stubs for systemctl and the user. With --control the line is in a drop-in file instead.
"""
from __future__ import annotations

from harness import *

UNIT_DIRECTORY = Path("host/etc/systemd/system")


def check_unit() -> tuple[bool, str]:
    cluster = Cluster([*make_voters(3), make_node("depot-1", "follower")])
    data_path = os.path.abspath("large-disk")
    os.mkdir(data_path)
    config_path = Path(cluster.get_config_path("depot-1"))
    config_path.write_text(config_path.read_text().replace("data_dir = 'data'", f"data_dir = '{data_path}'"))
    create_release(cluster)
    if (first := install_node()).returncode != 0:
        raise HarnessError(describe_result(first))
    line = f"ReadWritePaths={data_path}"
    if IS_CONTROL:
        (UNIT_DIRECTORY / "peerlog@.service.d").mkdir()
        (UNIT_DIRECTORY / "peerlog@.service.d/data.conf").write_text(f"[Service]\n{line}\n")
    else:
        unit_path = UNIT_DIRECTORY / "peerlog@.service"
        unit_path.write_text(unit_path.read_text().replace("[Service]\n", f"[Service]\n{line}\n"))
    second = install_node()
    is_kept = any(line in path.read_text() for path in UNIT_DIRECTORY.rglob("*") if path.is_file())
    names_drop_in = re.search(r"drop-in|systemctl edit", (CHECKOUT / "docs/deployment.md").read_text())
    return is_kept or second.returncode != 0 or bool(names_drop_in), (
        f"expected a second deploy to keep ReadWritePaths or to refuse; it gave {describe_result(second)}, and kept it: {is_kept}")


run_case(check_unit)
