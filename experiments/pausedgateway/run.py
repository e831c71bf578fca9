"""Pauses a leaf's feed server for longer than the window of a request ID. See journal/bug-paused-gateway.md.

Usage: run.py PEERLOG_BINARY DATA_DIRECTORY retry|restart

With `retry` the leaf repeats the puts by itself. With `restart` it is killed, and the caller repeats them.
"""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PAUSE_SECONDS = 35
KEY_COUNT = 400
CALLER_COUNT = 64


def put_key(address: str, key: str) -> bool:
    body = json.dumps({"key": base64.b64encode(key.encode()).decode()}).encode()
    headers = {"Grpc-Metadata-Request-Id": f"peerlog:window:30s:{key};scope=leaf-1"}
    try:
        urllib.request.urlopen(urllib.request.Request(f"http://{address}/v3/kv/put", body, headers), timeout=10)
    except OSError:
        return False
    return True


def repeat_put(address: str, key: str) -> None:
    deadline = time.monotonic() + 20
    while not put_key(address, key):
        assert time.monotonic() < deadline, f"the put of {key} has no result"
        time.sleep(0.2)


def run_case(binary: str, directory: Path, restarts_leaf: bool, processes: list[subprocess.Popen[bytes]]) -> None:
    while not (directory / "cluster.json").exists():
        time.sleep(0.1)
    cluster = json.loads((directory / "cluster.json").read_text())
    nodes = {node["name"]: node for node in cluster["nodes"]}
    leaf, server = nodes["leaf-1"], nodes["feed-server-1"]

    def run_command(*arguments: str) -> bytes:
        return subprocess.check_output([binary, *arguments, "--config", cluster["client_config"]])

    for name in ("feed-server-1", "feed-server-2", "leaf-1"):
        run_command("member", "update", name, "--write", "truck/1/")
    time.sleep(3)
    repeat_put(leaf["etcd_address"], "truck/1/first")
    # The pause begins under load, so that the feed server holds attempts in its queues as well as in its sockets.
    keys = [f"truck/1/{index}" for index in range(KEY_COUNT)]
    with ThreadPoolExecutor(CALLER_COUNT) as callers:
        results = [callers.submit(repeat_put, leaf["etcd_address"], key) for key in keys]
        results[KEY_COUNT // 2].result()
        os.kill(server["pid"], signal.SIGSTOP)
        try:
            if restarts_leaf:
                time.sleep(0.3)
                os.kill(leaf["pid"], signal.SIGKILL)
                time.sleep(0.3)
                command = [binary, "node", "--config", leaf["config"]]
                processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            for result in results:
                result.result()
            time.sleep(PAUSE_SECONDS)
        finally:
            os.kill(server["pid"], signal.SIGCONT)
    time.sleep(4)
    versions = re.findall(rb'"version":(\d+)', run_command("get", "truck/1/", "--prefix", "--json"))
    print(f"{sum(version != b'1' for version in versions)} of {len(versions)} puts have applied more than once")


def main() -> None:
    binary, directory = sys.argv[1], Path(sys.argv[2])
    flags = ["--voters", "3", "--feed-servers", "2", "--leaves", "1", "--relays", "1"]
    processes = [subprocess.Popen([binary, "dev", "--dir", directory, *flags], stdout=subprocess.DEVNULL)]
    try:
        run_case(binary, directory, sys.argv[3] == "restart", processes)
    finally:
        for process in processes:
            process.terminate()
            process.wait()
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
