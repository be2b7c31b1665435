"""A directory and an S3 server that a test can make slow, absent or full while real hosts use them."""

import http.client
import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from tests.support.servers import S3Server

_IN_EVERY_PROCESS = """
import json, os, time
from contextlib import suppress
from unbroken.checkpoint.store import DirectoryStore, StoreError
from unbroken.checkpoint.store.base import OverQuota

def used():
    total = 0
    for folder, _, names in os.walk({directory!r}):
        for name in names:
            with suppress(OSError):
                total += os.lstat(os.path.join(folder, name)).st_size
    return total

def troubled(method, writes):
    def request(store, path, *rest):
        if store._root == {directory!r}:
            trouble, size = json.loads(os.readlink({link!r})), len(rest[0]) if writes else 0
            time.sleep(trouble["latency"] + size / trouble["upload_rate"])
            if trouble["is_away"]:
                raise StoreError("The mount is away.")
            if writes and trouble["quota"] and used() + size * (not trouble["quota_lags"]) > trouble["quota"]:
                raise OverQuota("The quota is used up.")
        return method(store, path, *rest)
    return request

for name in ("get", "get_part", "put", "create", "list", "delete"):
    setattr(DirectoryStore, name, troubled(getattr(DirectoryStore, name), name in ("put", "create")))
"""


@dataclass(frozen=True)
class Trouble:
    latency: float = 0.0
    """Seconds for each request."""
    upload_rate: float = 1e12
    """Bytes a second, for each request."""
    is_away: bool = False
    quota: int = 0
    """Bytes. 0 is no limit."""
    quota_lags: bool = False
    """Whether the write that crosses the quota is still taken."""


class TroubledDirectory:
    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self.location, self._link = str(folder / "run"), folder / "trouble"
        self.set(Trouble())
        (site := folder / "site").mkdir()
        (site / "sitecustomize.py").write_text(_IN_EVERY_PROCESS.format(directory=self.location, link=str(self._link)))
        monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)

    def set(self, trouble: Trouble) -> None:
        """The text of a link can be read without opening a file, which a run would pin."""
        (draft := self._link.with_suffix(".new")).symlink_to(json.dumps(asdict(trouble)))
        draft.replace(self._link)

    def used(self) -> int:
        total = 0
        for folder, _, names in os.walk(self.location):
            for name in names:
                with suppress(OSError):
                    total += Path(folder, name).stat().st_size
        return total


class TroubledS3(ThreadingHTTPServer):
    """A gateway in front of a real server."""

    request_queue_size = 256

    def __init__(self, s3: S3Server) -> None:
        super().__init__(("127.0.0.1", 0), _Gateway)
        self.s3, self.location, self.trouble = s3, s3.location("run"), Trouble()
        self.sizes: dict[str, int] = {}
        self.refusals = 0

    def set(self, trouble: Trouble) -> None:
        self.trouble = trouble

    def used(self) -> int:
        return sum(list(self.sizes.values()))

    def handle_error(self, *_: object) -> None:
        """A client may hang up at any time."""


class _Gateway(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: TroubledS3

    def _pass_on(self) -> None:
        gateway, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        trouble, growth = gateway.trouble, 0 if gateway.trouble.quota_lags else len(body)
        time.sleep(trouble.latency + len(body) / trouble.upload_rate)
        if trouble.is_away:
            return self._refuse(503, "SlowDown")
        if self.command == "PUT" and trouble.quota and gateway.used() + growth > trouble.quota:
            return self._refuse(403, "QuotaExceeded")
        connection = http.client.HTTPConnection(gateway.s3.endpoint)
        try:
            connection.request(self.command, self.path, body, dict(self.headers))
            content = (reply := connection.getresponse()).read()
        finally:
            connection.close()
        if self.command in ("PUT", "DELETE") and reply.status < 300:
            gateway.sizes[self.path] = len(body)
        headers = {name.title(): value for name, value in reply.getheaders() if name.lower() != "transfer-encoding"}
        return self._reply(reply.status, headers, content)

    do_GET = do_HEAD = do_PUT = do_DELETE = _pass_on

    def _refuse(self, status: int, code: str) -> None:
        self.server.refusals += 1
        self._reply(status, {}, f"<Error><Code>{code}</Code></Error>".encode())

    def _reply(self, status: int, headers: dict[str, str], content: bytes) -> None:
        self.send_response_only(status)
        for header in ({"Content-Length": str(len(content))} | headers).items():
            self.send_header(*header)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)


@contextmanager
def troubled_s3(folder: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[TroubledS3]:
    with S3Server(folder / "s3") as s3, TroubledS3(s3) as gateway:
        s3.use(monkeypatch)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{gateway.server_port}")
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        try:
            yield gateway
        finally:
            gateway.shutdown()
