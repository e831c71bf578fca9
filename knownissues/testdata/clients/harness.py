"""A cluster of peerlog processes on loopback, for the scripts in this directory.

run_case executes a check in new network, mount and PID namespaces if the kernel permits that, and in a temporary
directory. Exit code 0 means correct behaviour, 1 that the bug showed, and 2 that the harness failed.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any
import base64
import http.client
import json
import os
import queue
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
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
IS_CONTROL = "--control" in sys.argv
SETUP_TIMEOUT_SECONDS = 60
processes = []
executables = {}


class HarnessError(Exception):
    """A step before the check has failed."""


def allocate_port(used_ports: set[int] = set()) -> int:
    for port in range(20000 + os.getpid() % 100 * 100, 32000):
        with socket.socket() as probe:
            if port not in used_ports and probe.connect_ex(("127.0.0.1", port)) != 0:
                used_ports.add(port)
                return port
    raise HarnessError("no port is free")


def make_node(name: str, role: str, **fields: Any) -> dict[str, Any]:
    return {"name": name, "role": role, "addresses": [f"127.0.0.1:{allocate_port()}"], **fields}


def make_voters(count: int) -> list[dict[str, Any]]:
    return [make_node(f"voter-{number}", "voter") for number in range(1, count + 1)]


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


def start_process(command: list[str], output_path: str, **options: Any) -> subprocess.Popen[Any]:
    """Starts a process that ends with the script."""
    with open(output_path, "a") as output_file:
        process = subprocess.Popen(list(map(str, command)), **{"stdout": output_file, "stderr": output_file, **options})
    processes.append(process)
    return process


def make_truck(number: int = 7) -> list[dict[str, Any]]:
    """Returns a leaf and its application."""
    grants = {"read": [f"truck/{number}/"], "write": [f"truck/{number}/"]}
    return [{"name": f"truck-{number}", "role": "leaf", **grants}, {"name": f"truck-{number}-app", "role": "client", **grants}]


def encode_base64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def start_thread(target: Callable[..., Any], *arguments: Any) -> Any:
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


class Uplink:
    """An HTTP CONNECT proxy for dial_proxy. It forwards only to loopback, and can cut, delay or limit the link."""

    def __init__(self) -> None:
        self.listener = socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        self.listener.bind(("127.0.0.1", allocate_port()))
        self.listener.listen(64)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_online = True
        self.round_trip_seconds = 0
        self.upstream_bytes_per_second = self.downstream_bytes_per_second = 0
        self.upstream_byte_count = 0
        # A connection that sends a chunk of at least held_chunk_bytes stalls until hold_ended is set.
        self.held_chunk_bytes, self.hold_started, self.hold_ended = 0, threading.Event(), threading.Event()
        # With holds_earlier_chunks, the chunks that are still in transit before such a chunk stall too.
        self.holds_earlier_chunks, self.held_ports = False, []
        # A dial of one of blocked_ports fails. One of silent_ports waits until the port has left that set.
        self.blocked_ports, self.silent_ports = set(), set()
        self.sockets = []
        self.rate_locks = {True: threading.Lock(), False: threading.Lock()}
        start_thread(self._accept_connections)

    def disconnect(self) -> None:
        self.is_online = False
        sockets, self.sockets = self.sockets, []
        self._shut_down_sockets(*sockets)

    def connect(self) -> None:
        self.is_online = True

    @staticmethod
    def _shut_down_sockets(*sockets: socket.socket) -> None:
        for open_socket in sockets:
            try:
                open_socket.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def _accept_connections(self) -> None:
        while True:
            start_thread(self._serve_connection, self.listener.accept()[0])

    def _serve_connection(self, client: socket.socket) -> None:
        try:
            with client:
                header = b""
                while not header.endswith(b"\r\n\r\n"):
                    if not (received := client.recv(1)):
                        return
                    header += received
                host, port = header.split()[1].decode().rsplit(":", 1)
                while int(port) in self.silent_ports:
                    time.sleep(0.05)
                if not self.is_online or host != "127.0.0.1" or int(port) in self.blocked_ports:
                    return
                time.sleep(self.round_trip_seconds)  # the TCP handshake
                with socket.create_connection((host, int(port))) as server:
                    for open_socket in (client, server):
                        open_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.sockets += [client, server]
                    client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    replies = start_thread(self._copy_bytes, server, client, False)
                    self._copy_bytes(client, server, True)
                    replies.join()
        except OSError:
            pass

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_upstream: bool) -> None:
        chunks, has_large_chunk = queue.Queue(), threading.Event()
        sender = start_thread(self._send_chunks, chunks, target, is_upstream, has_large_chunk)
        try:
            while True:
                rate = self.upstream_bytes_per_second if is_upstream else self.downstream_bytes_per_second
                if not (chunk := source.recv(1400 if rate else 65536)) or not self.is_online:
                    break
                if rate:
                    with self.rate_locks[is_upstream]:
                        time.sleep(len(chunk) / rate)
                self.upstream_byte_count += len(chunk) if is_upstream else 0
                if is_upstream and 0 < self.held_chunk_bytes <= len(chunk):
                    has_large_chunk.set()
                chunks.put((time.monotonic() + self.round_trip_seconds / 2, chunk))
        except OSError:
            pass
        chunks.put((0, b""))
        sender.join()
        if is_upstream or not self.held_chunk_bytes:  # otherwise the held direction ends the connection
            self._shut_down_sockets(source, target)

    def _send_chunks(self, chunks: Any, target: socket.socket, is_upstream: bool, has_large_chunk: Any) -> None:
        while (delivery := chunks.get())[1]:
            time.sleep(max(delivery[0] - time.monotonic(), 0))
            is_held = is_upstream and 0 < self.held_chunk_bytes <= len(delivery[1])
            if is_held or self.holds_earlier_chunks and has_large_chunk.is_set() and not self.hold_ended.is_set():
                self.held_ports.append(target.getpeername()[1])
                self.hold_started.set()
                self.hold_ended.wait()
            try:
                target.sendall(delivery[1])
            except OSError:
                pass
            if is_held and not self.holds_earlier_chunks:
                time.sleep(0.2)  # the rest of the connection, and its end, arrive later


class EventSource:
    """Follows the rules of a browser's EventSource: it reconnects after the end of a stream, and closes at any status but 200."""

    def __init__(self, port: int, path: Any) -> None:
        self.values, self.failures, self.event_ids, self.closing_response, self.socket = [], [], [], None, None
        start_thread(self._run_connections, port, path)

    def _run_connections(self, port: int, path: Any) -> None:
        while not self.closing_response:
            connection = http.client.HTTPConnection("127.0.0.1", port)
            try:
                connection.request("GET", path, headers={"Last-Event-ID": self.event_ids[-1]} if self.event_ids else {})
                self.socket = connection.sock
                response = connection.getresponse()
                if response.status == 200:
                    self._read_messages(response)
                else:
                    self.closing_response = (response.status, response.read().decode().strip())
            except (OSError, http.client.HTTPException):
                pass
            connection.close()
            time.sleep(1)

    def _read_messages(self, response: Any) -> None:
        fields = {}
        for line in response:
            if line.strip():
                name, _, text = line.decode().rstrip("\n").partition(": ")
                fields[name] = text
                continue
            if "id" in fields:
                self.event_ids.append(fields["id"])
            if fields.get("event") == "failure":
                self.failures.append(fields["data"])
            elif "data" in fields and "event" not in fields:
                self.values.append(json.loads(fields["data"]).get("value"))
            fields = {}


class Cluster:
    """Has members and the client admin."""

    def __init__(self, members: list[dict[str, Any]], node_flags: tuple[Any, ...] = (), executable_variable: str = "PEERLOG") -> None:
        if executable_variable not in executables:
            raise HarnessError(f"${executable_variable} is not set")
        self.executable = executables[executable_variable]
        self.members = {member["name"]: member for member in members}
        self.node_names = [member["name"] for member in members if member["role"] != "client"]
        self.node_flags = node_flags
        self.nodes = {}
        self.http_ports = {}
        self.etcd_ports = {}
        self.extra_flags = {}
        with open("members.toml", "w") as members_file:
            for member in [*members, {"name": "admin", "role": "client", "read": [""], "write": [""], "admin": True}]:
                print("[[members]]", *(f"{key} = {json.dumps(value)}" for key, value in member.items()), sep="\n", file=members_file)
        self.require_cli("init", "--members", "members.toml", "--dir", "cluster")
        self.list_leaves_in_clients()

    def list_leaves_in_clients(self) -> None:
        """Lets each client reach each leaf through its local socket."""
        client_names = ["admin", *(name for name in self.members if name not in self.node_names)]
        for name in (name for name in self.node_names if self.members[name]["role"] == "leaf"):
            key = self.require_cli("keygen", "--show", f"cluster/{name}/key.pem")
            for client_name in client_names:
                with open(self.get_client_config(client_name), "a") as config_file:
                    print(f'\n[nodes.{name}]\nkey = "{key}"\nrole = "leaf"', file=config_file)

    def get_client_config(self, client: str = "admin") -> str:
        return os.path.abspath(f"cluster/{client}/client.toml")

    def start_node(self, name: str, *flags: str, **options: Any) -> None:
        """Starts the node called name. options are those of subprocess.Popen."""
        if name not in self.http_ports:
            self.http_ports[name], self.etcd_ports[name] = allocate_port(), allocate_port()
        command = ["node", *self.node_flags, *self.extra_flags.get(name, ())]
        if self.members.get(name, {}).get("role") != "relay":
            command += ["--etcd-address", f"127.0.0.1:{self.etcd_ports[name]}"]
        command += ["--config", f"cluster/{name}/node.toml", "--http-address", f"127.0.0.1:{self.http_ports[name]}", *flags]
        self.nodes[name] = start_process([self.executable, *command], f"{name}.log", **options)

    def start_nodes(self, names: list[str] | None = None) -> Cluster:
        """Starts the nodes called names, or all, and waits until each of them is ready."""
        for name in names or self.node_names:
            self.start_node(name)
        self.wait_for_readiness(names or self.node_names)
        if self.executable == executables["PEERLOG"]:  # the cluster version rises soon after the founding
            wait_until(lambda: self.get_status(self.get_leader_name() or self.node_names[0]).get("cluster_version", 0) >= 3, 10)
        return self

    def wait_for_readiness(self, names: list[str]) -> None:
        require_condition(lambda: all(self.get_status(name).get("ready") for name in names), f"the readiness of {names}")

    def stop_nodes(self, *names: str, signal_number: Any = signal.SIGTERM) -> None:
        for name in names:
            self.nodes[name].send_signal(signal_number)
        for name in names:
            self.nodes.pop(name).wait()

    def get_environment(self, client: str) -> dict[str, Any]:
        return os.environ | {"PEERLOG_CONFIG": self.get_client_config(client)}

    def run_cli(self, *arguments: str, client: str = "admin", stdin: str = "", timeout_seconds: float = 60, environment: dict[str, Any] | None = None) -> subprocess.CompletedProcess[Any]:
        environment = self.get_environment(client) | (environment or {})
        return subprocess.run([self.executable, *map(str, arguments)], env=environment, input=stdin,
                              text=True, errors="replace", capture_output=True, timeout=timeout_seconds)

    def require_cli(self, *arguments: str, **options: Any) -> str:
        """Returns the output of a command that must succeed."""
        result = self.run_cli(*arguments, **options)
        if result.returncode != 0:
            raise HarnessError(f"peerlog {' '.join(map(str, arguments))[:100]} exited with {result.returncode}: {result.stderr[-400:]}")
        return result.stdout.strip()

    def read_events(self, prefix: str, *flags: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.require_cli("log", "read", prefix, "--json", *flags).splitlines()]

    def post_json(self, name: str, path: str, body: dict[str, Any], headers: dict[str, Any] | None = None, timeout_seconds: float = 30) -> tuple[int, dict[str, Any]]:
        """Returns the status and the decoded body of a call of the node's etcd listener."""
        connection = http.client.HTTPConnection("127.0.0.1", self.etcd_ports[name], timeout=timeout_seconds)
        try:
            connection.request("POST", path, json.dumps(body), headers or {})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or b"{}")
        finally:
            connection.close()

    def require_post(self, name: str, path: str, body: dict[str, Any], **options: Any) -> dict[str, Any]:
        status, response = self.post_json(name, path, body, **options)
        if status // 100 != 2:
            raise HarnessError(f"{path} on {name} gave {status}: {response}")
        return response

    def attach_uplink(self, name: str) -> Uplink:
        """Makes the node called name dial through a new Uplink from its next start on."""
        uplink = Uplink()
        self.extra_flags[name] = ["--no-lan-discovery", "--dial-proxy", uplink.url]
        return uplink

    def list_outbox(self, leaf: str = "truck-7", client: str = "admin") -> list[Any]:
        return [json.loads(line) for line in self.require_cli("outbox", "list", "--json", "--node", leaf, client=client).splitlines()]

    def get_status(self, name: str) -> dict[str, Any]:
        """Returns the node's /status, or {} if it gives none within 1 s."""
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.http_ports[name]}/status", timeout=1) as response:
                return json.load(response)
        except (OSError, ValueError):
            return {}

    def get_leader_name(self) -> str:
        return next((name for name in self.nodes if self.get_status(name).get("is_leader")), "")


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
    for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[variable]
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
        for process in processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", work_directory)
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_code)
