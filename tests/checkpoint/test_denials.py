"""A refusal that no wait can end is not taken for an outage."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.base import Denied


class _Expired(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = b"<Error><Code>ExpiredToken</Code></Error>"
        self.send_response(400)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_expired_keys_are_a_denial(monkeypatch: pytest.MonkeyPatch) -> None:
    with ThreadingHTTPServer(("127.0.0.1", 0), _Expired) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "temporary")
        with pytest.raises(Denied):
            open_store("s3://bucket/run").get("run.json")
        server.shutdown()
