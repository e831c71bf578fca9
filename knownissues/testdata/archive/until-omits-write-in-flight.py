#!/usr/bin/env python3
"""`log read --until TIME` must print every event with an earlier time, so that adjacent intervals cover the log.

Both followers are paused for 200 ms, which delays the commit of an append that the leader has stamped. TIME is after that
stamp and before the read begins. --control starts the read after the acknowledgement.
"""

import datetime
import json
import signal
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
from harness import IS_CONTROL, Cluster, make_voters, run_case

ATTEMPT_COUNT = 10
PAUSE_SECONDS = 0.2


def append_event(port: int, topic: str) -> None:
    body = json.dumps({"key": topic, "value": "1"}).encode()
    urllib.request.urlopen(f"http://127.0.0.1:{port}/v1/append", body, timeout=10).close()


def check_intervals() -> tuple[bool, str]:
    cluster = Cluster(make_voters(3))
    cluster.start_nodes()
    omitted_count = 0
    for attempt in range(ATTEMPT_COUNT):
        cluster.require_cli("wait")
        leader_name, topic = cluster.get_leader_name(), f"invoice/{attempt}/"
        append_event(cluster.etcd_ports[leader_name], "unrelated")
        followers = [process for name, process in cluster.processes.items() if name != leader_name]
        for process in followers:
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        writer = threading.Thread(target=append_event, args=(cluster.etcd_ports[leader_name], topic))
        writer.start()
        time.sleep(0.03)
        boundary = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
        arguments = ["log", "read", topic, "--until", boundary]
        output_path = f"read-{attempt}.txt"
        reader = None if IS_CONTROL else cluster.start_cli(*arguments, output_path=output_path)
        time.sleep(PAUSE_SECONDS - 0.04)
        for process in followers:
            process.send_signal(signal.SIGCONT)
        writer.join()
        reader = reader or cluster.start_cli(*arguments, output_path=output_path)
        is_omitted = reader.wait() == 0 and topic not in Path(output_path).read_text()
        omitted_count += is_omitted and not cluster.require_cli("log", "read", topic, "--since", boundary)
    return omitted_count == 0, (f"expected each acknowledged event in --until TIME or in --since TIME; "
                                f"{omitted_count} of {ATTEMPT_COUNT} are in neither, and both reads exited with 0")


run_case(check_intervals)
