"""Real S3 and etcd servers for tests to use and to break. Each is a context manager that starts it."""

import http.client
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sysconfig
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import psutil
import pytest

from tests.support.waiting import wait_until
from unbroken.agent.etcd_server import etcd_binary, reserve_port
from unbroken.agent.processes.linux import die_with_parent
from unbroken.comm.etcd import Etcd, EtcdAway

Result = TypeVar("Result")


def eventually(probe: Callable[[], Result | None], what: str, seconds: float = 120) -> Result:
    """The first true result of `probe`. An unreachable etcd counts as a false result."""
    last = ""

    def look() -> Result | None:
        nonlocal last
        try:
            return probe()
        except EtcdAway as error:
            last = str(error)
            return None

    if result := wait_until(look, seconds):
        return result
    raise TimeoutError(f"Waited {seconds} s for {what}. {last}")


def _request(endpoint: str, method: str, path: str, body: str | None = None) -> tuple[int, bytes]:
    """The status and the body, or status 0 if there is no answer."""
    connection = http.client.HTTPConnection(endpoint, timeout=2)
    try:
        connection.request(method, path, body)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


class _Program:
    """A process that can be started again. It logs to `folder`/log and dies with the tests."""

    def __init__(self, folder: Path, command: list[str], env: dict[str, str]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder, self._command, self._env = folder, command, env
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        assert self._process, "it is not running"
        return self._process.pid

    def start(self) -> None:
        assert not self._process, "it is running already"
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(
                self._command,
                cwd=self._folder,
                env=self._env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
                preexec_fn=partial(die_with_parent, os.getpid()),
            )

    def running(self) -> bool:
        """False if the test killed the process. If it exited on its own, the test fails with its log."""
        assert not self._process or self._process.poll() is None, (self._folder / "log").read_text()[-3000:]
        return self._process is not None

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    def freeze(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)
        eventually(lambda: psutil.Process(self.pid).status() == psutil.STATUS_STOPPED, "the freeze")

    def thaw(self) -> None:
        os.kill(self.pid, signal.SIGCONT)


class _Server(ABC):
    """Started by `with`, and closed again even if it fails to start."""

    _held: ExitStack

    def __enter__(self) -> Self:
        with ExitStack() as undo:
            undo.callback(self.close)
            self.start()
            undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @abstractmethod
    def start(self) -> None: ...

    def close(self) -> None:
        self._held.close()


class S3Server(_Server):
    """SeaweedFS on loopback with one bucket. `env` holds the AWS_* variables that reach it."""

    bucket = "runs"

    def __init__(self, folder: Path) -> None:
        self._held = ExitStack()
        ports = {
            f"{service}.port{kind}": self._held.enter_context(reserve_port()).getsockname()[1]
            for service in ("master", "volume", "filer", "s3", "admin")
            for kind in ("", ".grpc")
        }
        self.endpoint = f"127.0.0.1:{ports['s3.port']}"
        self.env = {
            "AWS_ENDPOINT_URL": f"http://{self.endpoint}",
            "AWS_ACCESS_KEY_ID": secrets.token_hex(10),
            "AWS_SECRET_ACCESS_KEY": secrets.token_hex(20),
            "AWS_REGION": "us-east-1",
        }
        data = folder / "data"
        data.mkdir(parents=True)
        self._held.callback(shutil.rmtree, data, ignore_errors=True)
        command = [str(Path(sysconfig.get_path("scripts"), "weed")), "mini", f"-dir={data}"]
        command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        command += ["-webdav=false", "-admin.ui=false", "-s3.port.iceberg=0", "-s3.port.lance=0"]
        command += [f"-bucket={self.bucket}", "-s3.autoCreateBucket=false", "-volume.max=100"]
        command += [f"-{name}={port}" for name, port in ports.items()]
        self._program = _Program(folder, command, self.env)
        self._held.callback(self._remove_sockets, list(ports.values()))
        self._held.callback(self.stop)

    def use(self, monkeypatch: pytest.MonkeyPatch) -> None:
        """Points this test's AWS_* variables at the server, and at nothing else."""
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in self.env.items():
            monkeypatch.setenv(name, value)

    def location(self, prefix: str) -> str:
        return f"s3://{self.bucket}/{prefix}"

    def start(self) -> None:
        """Start on the same ports and data as before, and wait until objects can be written and read."""
        self._program.start()
        eventually(lambda: self._program.running() and self._works(), "the S3 server")

    def stop(self) -> None:
        self._program.kill()

    def freeze(self) -> None:
        self._program.freeze()

    def thaw(self) -> None:
        self._program.thaw()

    def _works(self) -> bool:
        from obstore.exceptions import BaseError
        from obstore.store import S3Store

        if not _request(self.endpoint, "GET", "/status")[0]:
            return False
        settings: dict[str, Any] = {name.lower(): value for name, value in self.env.items()}
        options: Any = {"allow_http": True, "timeout": "5s"}
        client = S3Store(self.bucket, client_options=options, retry_config={"max_retries": 0}, **settings)
        try:
            client.put(".ready", bytes(1 << 16))
            client.get(".ready").bytes()
            client.delete(".ready")
        except (BaseError, OSError):
            return False
        return True

    @staticmethod
    def _remove_sockets(ports: list[int]) -> None:
        for port in ports:
            for path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                path.unlink(missing_ok=True)


class EtcdCluster(_Server):
    """`size` members on `host`, numbered from 0. `endpoints` is what `--etcd` takes."""

    def __init__(self, folder: Path, size: int = 3, host: str = "127.0.0.1") -> None:
        self._held, self._folder = ExitStack(), folder
        self._frozen: set[int] = set()
        ports = [self._held.enter_context(reserve_port(host)).getsockname()[1] for _ in range(2 * size)]
        self.members = [f"{host}:{port}" for port in ports[:size]]
        self.endpoints = ",".join(self.members)
        peers = [f"http://{host}:{port}" for port in ports[size:]]
        self._programs = [_Program(folder / f"member{index}", self._command(index, peers), {}) for index in range(size)]
        self._held.callback(self._empty_disks)
        self._held.callback(self.stop)

    def start(self) -> None:
        """Start every member that is down, on its old disk, and wait until all but the frozen ones answer."""
        for program in self._programs:
            if not program.running():
                program.start()
        for index in self._awake():
            eventually(partial(self._answers, index), f"etcd member {index}")

    def stop(self) -> None:
        for index in range(len(self.members)):
            self.kill(index)

    def restart_empty(self) -> None:
        self.stop()
        self._empty_disks()
        self.start()

    def fill(self) -> None:
        """Raises the alarm that etcd raises at its quota. It then answers reads, and refuses writes."""
        header = json.loads(_request(self.members[0], "POST", "/v3/maintenance/status", "{}")[1])["header"]
        alarm = json.dumps({"action": "ACTIVATE", "memberID": header["member_id"], "alarm": "NOSPACE"})
        assert _request(self.members[0], "POST", "/v3/maintenance/alarm", alarm)[0] == 200

    def leader(self) -> int:
        return self.members.index(eventually(self._leading_member, "a leader of etcd"))

    def pid(self, member: int) -> int:
        return self._programs[member].pid

    def kill(self, member: int) -> None:
        self._programs[member].kill()
        self._frozen.discard(member)

    def freeze(self, member: int) -> None:
        self._programs[member].freeze()
        self._frozen.add(member)

    def thaw(self, member: int) -> None:
        self._programs[member].thaw()
        self._frozen.discard(member)

    def _command(self, index: int, peers: list[str]) -> list[str]:
        return [
            etcd_binary(),
            f"--name=member{index}",
            "--data-dir=data",
            f"--listen-client-urls=http://{self.members[index]}",
            f"--advertise-client-urls=http://{self.members[index]}",
            f"--listen-peer-urls={peers[index]}",
            f"--initial-advertise-peer-urls={peers[index]}",
            "--initial-cluster=" + ",".join(f"member{other}={url}" for other, url in enumerate(peers)),
        ]

    def _awake(self) -> list[int]:
        return [i for i, program in enumerate(self._programs) if program.running() and i not in self._frozen]

    def _answers(self, member: int) -> bool:
        return self._programs[member].running() and Etcd(self.members[member]).get("absent") is None

    def _leading_member(self) -> str | None:
        for index in self._awake():
            code, body = _request(self.members[index], "POST", "/v3/maintenance/status", "{}")
            status = json.loads(body) if code == 200 else None
            # A deposed leader still names itself for a moment, but cannot answer a read.
            if status and status.get("leader") == status["header"]["member_id"] and self._answers(index):
                return self.members[index]
        return None

    def _empty_disks(self) -> None:
        for data in self._folder.glob("member*/data"):
            shutil.rmtree(data)


def free_ports(count: int) -> range:
    """Consecutive ports, below those that the kernel hands out to the other tests."""
    taken = {connection.laddr.port for connection in psutil.net_connections("tcp")}
    ranges = (range(low, low + count) for low in random.sample(range(2400, 4000, count), 100))
    return next(filter(taken.isdisjoint, ranges))
