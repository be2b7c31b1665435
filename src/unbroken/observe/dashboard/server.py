"""The dashboard's HTTP server. It answers GET for five fixed paths, and nothing else."""

import ipaddress
import re
import socket
import sys
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any

import msgspec

from unbroken.host.linux import die_with_parent
from unbroken.observe.dashboard.metrics import metrics
from unbroken.observe.dashboard.reader import Reader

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
_MOST_VISITORS = 64
_IDLE_SECONDS = 600.0


class Server(ThreadingHTTPServer):
    timeout = 10

    def __init__(self, listener: socket.socket, directory: str) -> None:
        super().__init__(listener.getsockname(), _Handler, bind_and_activate=False)
        self.socket.close()
        self.socket, self.reader, self.visited = listener, Reader(directory), time.monotonic()
        self.private = ipaddress.ip_address(listener.getsockname()[0]).is_loopback

    def verify_request(self, *_: Any) -> bool:
        """A flood must not use up the threads that the machine allows, since workers need them."""
        return threading.active_count() < _MOST_VISITORS

    def handle_error(self, *arguments: Any) -> None:
        if not isinstance(sys.exception(), OSError):  # A visitor may hang up at any time.
            super().handle_error(*arguments)


class _Handler(BaseHTTPRequestHandler):
    server: Server
    timeout = 10

    def do_GET(self) -> None:
        path, host = self.path.partition("?")[0], self.headers.get("Host", "")
        self.server.visited = time.monotonic()
        # A site on the internet can point its own name at loopback, and so have a visitor's browser read us.
        if self.server.private and not re.fullmatch(r"(localhost|127\.[\d.]+|\[::1\])(:\d+)?", host):
            self._answer("text/plain", b"Open this as localhost, or give --dashboard another address.\n", 403)
        elif path in _FILES:
            name, kind = _FILES[path]
            self._answer(kind, files("unbroken.observe.dashboard").joinpath(name).read_bytes())
        elif path == "/view.json":
            self._answer("application/json", self.server.reader.show(msgspec.json.encode))
        elif path == "/metrics":
            self._answer("text/plain; version=0.0.4", self.server.reader.show(metrics))
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _answer(self, kind: str, body: bytes, status: int = 200) -> None:
        self.send_response(status)
        for name, value in (_HEADERS | {"Content-Type": f"{kind}; charset=utf-8"}).items():
            self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def version_string(self) -> str:
        return "unbroken"

    def log_message(self, *_: Any) -> None:
        """Standard error belongs to the run."""


if __name__ == "__main__":  # As observe/sidecars.py starts it.
    die_with_parent(int(sys.argv[1]))
    with Server(socket.socket(fileno=int(sys.argv[3])), sys.argv[2]) as server:
        while time.monotonic() - server.visited < _IDLE_SECONDS or threading.active_count() > 2:
            server.handle_request()
