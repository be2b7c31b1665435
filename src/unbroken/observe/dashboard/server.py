"""The dashboard's HTTP server. It answers GET for five fixed paths, and nothing else."""

import hmac
import ipaddress
import os
import re
import socket
import sys
import threading
import time
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any

import msgspec

from unbroken.agent.processes.linux import die_with_parent
from unbroken.comm.strangers import Strangers
from unbroken.observe.dashboard.metrics import metrics
from unbroken.observe.dashboard.reader import StoreReader
from unbroken.observe.sidecars import ROOT_VARIABLE

_FILES = {
    "/": ("page.html", "text/html"),
    "/page.css": ("page.css", "text/css"),
    "/page.js": ("page.js", "text/javascript"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_MAX_THREADS, _MAX_STRANGERS = 128, 64
_IDLE_SECONDS = 600.0  # As a sidecar, the server exits after this long without a request.


class DashboardServer(ThreadingHTTPServer):
    """Serves the run in `directory` on a socket that is already listening, at the paths that begin with `root`."""

    timeout = 10

    def __init__(self, listener: socket.socket, directory: str, root: str) -> None:
        super().__init__(listener.getsockname(), _Handler, bind_and_activate=False)
        self.socket.close()
        self.socket, self.reader, self.last_request = listener, StoreReader(directory), time.monotonic()
        self.root, self.requests = root, set[socket.socket]()
        self._lock, self._strangers = threading.Lock(), Strangers(_hang_up, _MAX_STRANGERS)
        self.loopback_only = ipaddress.ip_address(listener.getsockname()[0]).is_loopback

    def verify_request(self, request: Any, *_: Any) -> bool:
        """Drops connections in a flood, which could exhaust the machine's thread limit and starve the workers."""
        with self._lock:
            self._strangers.add(request)
        self.requests.add(request)
        return len(self.requests) <= _MAX_THREADS

    def spare(self, request: socket.socket) -> None:
        with self._lock:
            self._strangers.discard(request)

    def shutdown_request(self, request: Any) -> None:
        self.spare(request)
        self.requests.discard(request)
        super().shutdown_request(request)

    def handle_error(self, *arguments: Any) -> None:
        if not isinstance(sys.exception(), OSError):  # A client may disconnect at any time.
            super().handle_error(*arguments)


def _hang_up(request: socket.socket) -> None:
    with suppress(OSError):
        request.shutdown(socket.SHUT_RDWR)


class _Handler(BaseHTTPRequestHandler):
    server: DashboardServer
    timeout = 10

    def do_GET(self) -> None:
        root, host = self.server.root, self.headers.get("Host", "")
        path = self.path.partition("?")[0][len(root) - 1 :]
        self.server.last_request = time.monotonic()
        # Guards against DNS rebinding, in which a web site points its own name at loopback to read this server.
        if self.server.loopback_only and not re.fullmatch(r"(localhost|127\.[\d.]+|\[::1\])(:\d+)?", host):
            self._send("text/plain", b"Open this as localhost, or give --dashboard another address.\n", 403)
        elif not hmac.compare_digest(self.path[: len(root)].encode(), root.encode()):
            self._send("text/plain", b"Open the whole URL that the command has printed.\n", 404)
        else:
            self.server.spare(self.request)
            self._serve(path)

    def _serve(self, path: str) -> None:
        if path in _FILES:
            name, content_type = _FILES[path]
            self._send(content_type, files("unbroken.observe.dashboard").joinpath(name).read_bytes())
        elif path == "/view.json":
            self._send("application/json", self.server.reader.respond(msgspec.json.encode))
        elif path == "/metrics":
            self._send("text/plain; version=0.0.4", self.server.reader.respond(metrics))
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _send(self, content_type: str, body: bytes, status: int = 200) -> None:
        self.send_response(status)
        headers = _HEADERS | {"Content-Type": f"{content_type}; charset=utf-8", "Content-Length": str(len(body))}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def version_string(self) -> str:
        return "unbroken"

    def log_message(self, *_: Any) -> None:
        """Logs nothing, since standard error is shared with the run."""


if __name__ == "__main__":  # Started by sidecars.py, with the agent's pid, the run's directory and a socket.
    die_with_parent(int(sys.argv[1]))
    with DashboardServer(socket.socket(fileno=int(sys.argv[3])), sys.argv[2], os.environ[ROOT_VARIABLE]) as server:
        while time.monotonic() - server.last_request < _IDLE_SECONDS or server.requests:
            server.handle_request()
