"""A cluster of peerlog processes on loopback, for the scripts in this directory.

run_case executes a check in new network, mount and PID namespaces if the kernel permits that, and in a temporary
directory. Exit code 0 means correct behaviour, 1 that the bug showed, and 2 that the harness failed.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any
import base64
import contextlib
import http.client
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

CHECKOUT = Path(os.getcwd())
IS_CONTROL = "--control" in sys.argv
SETUP_TIMEOUT_SECONDS = 40
clusters = []
executables = {}


class HarnessError(Exception):
    """A step before the check has failed."""


def get_executable(variable: str = "PEERLOG") -> str:
    if variable not in executables:
        raise HarnessError(f"${variable} must name an executable")
    return executables[variable]


def allocate_port(used_ports: set[int] = set()) -> int:
    for port in range(20000 + os.getpid() % 100 * 100, 32000):
        with socket.socket() as probe:
            if port not in used_ports and probe.connect_ex(("127.0.0.1", port)) != 0:
                used_ports.add(port)
                return port
    raise HarnessError("no port is free")


def make_node(name: str, role: str, **fields: Any) -> dict[str, Any]:
    return {"name": name, "role": role, "addresses": [f"127.0.0.1:{allocate_port()}"], **fields}


def make_client(name: str, **fields: Any) -> dict[str, Any]:
    return {"name": name, "role": "client", "read": [""], "write": [""], **fields}


def get_port(member: dict[str, Any]) -> int:
    return int(member["addresses"][0].split(":")[1])


def make_voters(count: int, first_number: int = 1) -> list[dict[str, Any]]:
    return [make_node(f"voter-{number}", "voter") for number in range(first_number, first_number + count)]


def write_members(path: str, members: list[dict[str, Any]]) -> None:
    with open(path, "w") as members_file:
        for member in members:
            print("[[members]]", file=members_file)
            for key, value in member.items():
                print(key, "=", json.dumps(value), file=members_file)


def wait_until(condition: Callable[..., Any], timeout_seconds: float) -> bool:
    """Reports whether condition became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def require_condition(condition: Callable[..., Any], description: str, timeout_seconds: float = SETUP_TIMEOUT_SECONDS) -> None:
    if not wait_until(condition, timeout_seconds):
        raise HarnessError(f"timeout after {timeout_seconds} s waiting for {description}")


def describe_result(result: subprocess.CompletedProcess[Any]) -> str:
    text = " ".join((result.stderr.strip() or result.stdout.strip()).split())
    return f"exit code {result.returncode}: {text[-400:]}"


class Cluster:
    """Has members and the client admin. With members None, directory must exist already."""

    def __init__(self, members: list[dict[str, Any]], directory: str = "cluster", executable: Any = None) -> None:
        self.executable = executable or get_executable()
        self.directory = directory
        self.processes = {}
        self.background_processes = []
        self.http_ports = {}
        self.etcd_ports = {}
        self.node_flags = []
        self.node_names = [member["name"] for member in members or [] if member["role"] != "client"]
        clusters.append(self)
        if members is not None:
            admin = {"name": "admin", "role": "client", "read": [""], "write": [""], "admin": True}
            write_members(f"{directory}.toml", [*members, admin])
            self.require_cli("init", "--members", f"{directory}.toml", "--dir", directory)

    def get_config_path(self, name: str) -> str:
        return f"{self.directory}/{name}/node.toml"

    def get_data_path(self, name: str) -> Path:
        return Path(f"{self.directory}/{name}/data")

    def start_node(self, name: str, *flags: str, executable: Any = None) -> None:
        """Starts the node called name, which is a relay if name starts with "relay"."""
        if name not in self.http_ports:
            self.http_ports[name], self.etcd_ports[name] = allocate_port(), allocate_port()
        command = [executable or self.executable]
        if name.startswith("relay"):
            command += ["relay"]
        else:
            command += ["node", "--etcd-address", f"127.0.0.1:{self.etcd_ports[name]}", *self.node_flags]
        command += ["--config", self.get_config_path(name), "--http-address", f"127.0.0.1:{self.http_ports[name]}", *flags]
        with open(f"{self.directory}-{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def start_nodes(self, names: list[str] | None = None) -> None:
        """Starts the nodes called names, or all, and waits until each of them is ready."""
        names = names or self.node_names
        for name in names:
            self.start_node(name)
        self.wait_for_readiness(names)

    def wait_for_readiness(self, names: list[str]) -> None:
        require_condition(lambda: all(self.get_status(name).get("ready") for name in names), f"the readiness of {names}")

    def stop_nodes(self, *names: str, signal_number: Any = signal.SIGTERM) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def kill_nodes(self, *names: str) -> None:
        self.stop_nodes(*names, signal_number=signal.SIGKILL)

    def get_environment(self, client: str) -> dict[str, Any]:
        return os.environ | {"PEERLOG_CONFIG": f"{self.directory}/{client}/client.toml"}

    def run_cli(self, *arguments: str, client: str = "admin", stdin: str = "", timeout_seconds: float = 60, executable: Any = None) -> subprocess.CompletedProcess[Any]:
        """Returns the exit code 124 if the command outlasts timeout_seconds."""
        command = [executable or self.executable, *map(str, arguments)]
        process = subprocess.Popen(command, env=self.get_environment(client), text=True, errors="replace",
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            stdout, stderr = process.communicate(stdin, timeout=timeout_seconds)
            return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
        except subprocess.TimeoutExpired:
            process.terminate()
            return subprocess.CompletedProcess(command, 124, *process.communicate())

    def require_cli(self, *arguments: str, **options: Any) -> str:
        """Returns the output of a command that must succeed."""
        result = self.run_cli(*arguments, **options)
        if result.returncode != 0:
            raise HarnessError(f"peerlog {' '.join(map(str, arguments))[:100]} gave {describe_result(result)}")
        return result.stdout.strip()

    def require_json(self, *arguments: str, **options: Any) -> dict[str, Any]:
        return json.loads(self.require_cli(*arguments, "--json", **options))

    def start_cli(self, *arguments: str, client: str = "admin", output_path: str = os.devnull, executable: Any = None) -> subprocess.Popen[Any]:
        with open(output_path, "a") as output_file:
            process = subprocess.Popen([executable or self.executable, *map(str, arguments)], stdin=subprocess.DEVNULL,
                                       env=self.get_environment(client), stdout=output_file, stderr=output_file)
        self.background_processes.append(process)
        return process

    def get_status(self, name: str) -> dict[str, Any]:
        """Returns the node's /status, or {} if it gives none within 2 s."""
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.http_ports[name]}/status", timeout=2) as response:
                return json.load(response)
        except (OSError, ValueError):
            return {}

    def call_http(self, name: str, path: str, fields: dict[str, Any]) -> tuple[int, dict[str, Any]]:
        """Returns the status and the body of a POST to the node's etcd listener, or status 0 without a response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.etcd_ports[name], timeout=15)
        try:
            connection.request("POST", path, json.dumps(fields))
            response = connection.getresponse()
            return response.status, json.load(response)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            connection.close()

    def run_recovery(self, *arguments: str, **options: Any) -> dict[str, Any]:
        """Runs `recover --yes` once its proposal passes. Returns the proposal."""
        results = []

        def has_proposal() -> bool:
            results.append(self.run_cli("recover", *arguments, "--dry-run", **options))
            return results[-1].returncode == 0

        if not wait_until(has_proposal, SETUP_TIMEOUT_SECONDS):
            raise HarnessError(f"recover {arguments} gave {describe_result(results[-1])}")
        return self.require_json("recover", *arguments, "--yes", **options)

    def set_client_proxy(self, client: str, proxy: FilteringProxy) -> None:
        path = Path(f"{self.directory}/{client}/client.toml")
        path.write_text(f'dial_proxy = "{proxy.address}"\n' + path.read_text())

    def close(self) -> None:
        for process in [*self.background_processes, *self.processes.values()]:
            process.kill()
            process.wait()


class FilteringProxy:
    """A SOCKS5 proxy for dial_proxy that forwards only to permitted_ports on loopback. The caller may change that set."""

    def __init__(self, permitted_ports: Any, delay_seconds_by_port: Any = None) -> None:
        self.permitted_ports = set(permitted_ports)
        self.delay_seconds_by_port = delay_seconds_by_port or {}
        self.listener = socket.create_server(("127.0.0.1", allocate_port()))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.serve_connection, args=[self.listener.accept()[0]], daemon=True).start()

    def serve_connection(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError, IndexError):
            client.recv(client.recv(2, socket.MSG_WAITALL)[1], socket.MSG_WAITALL)
            client.sendall(b"\x05\x00")
            address_type = client.recv(4, socket.MSG_WAITALL)[3]
            address_bytes = {1: 4, 4: 16}.get(address_type) or client.recv(1)[0]
            port = int.from_bytes(client.recv(address_bytes + 2, socket.MSG_WAITALL)[-2:], "big")
            if port not in self.permitted_ports:
                client.sendall(b"\x05\x04\x00\x01" + bytes(6))  # host unreachable
                return
            with socket.create_connection(("127.0.0.1", port)) as server:
                client.sendall(b"\x05\x00\x00\x01" + bytes(6))
                peers = {client: server, server: client}
                for end in peers:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while True:
                    for source in select.select(list(peers), [], [])[0]:
                        if not (data := source.recv(1 << 16)) or port not in self.permitted_ports:
                            return
                        time.sleep(self.delay_seconds_by_port.get(port, 0))
                        peers[source].sendall(data)


def enter_namespaces() -> None:
    """Runs the script again in new namespaces. Without the permission for that, it continues in the present ones."""
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.environ.get("CASE_IN_NAMESPACES"):
        subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)
    elif shutil.which("unshare") and subprocess.run([*command, "true"], capture_output=True).returncode == 0:
        os.execvpe("unshare", [*command, sys.executable, *sys.argv], os.environ | {"CASE_IN_NAMESPACES": "1"})


def run_case(check: Callable[..., Any]) -> None:
    """check returns whether the product behaved correctly, and a line with the expectation and the result."""
    enter_namespaces()
    for variable in "PEERLOG", "PEERLOG_V2", "PEERLOG_V1":
        if path := os.environ.pop(variable, ""):  # peerlog warns about each unknown PEERLOG_ variable
            executables[variable] = os.path.abspath(shutil.which(path) or path)
    work_directory = tempfile.mkdtemp(prefix="peerlog-case-")
    try:
        if "PEERLOG" not in executables:
            executables["PEERLOG"] = f"{work_directory}/peerlog"
            subprocess.run(["go", "build", "-o", executables["PEERLOG"], "./cmd/peerlog"], check=True)
        os.chdir(work_directory)
        is_correct, summary = check()
        exit_code = 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"the harness failed: {error}"
    finally:
        for cluster in clusters:
            cluster.close()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", work_directory)
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_code)
