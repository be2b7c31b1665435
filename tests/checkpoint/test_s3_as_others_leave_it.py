"""Buckets, certificates and AWS_* variables as other tools leave them."""

import os
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from tests.comm.test_etcd_tls import certify
from tests.support.open_bugs import open_bug
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.base import Denied, StoreError
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.comm.secret import given_token
from unbroken.errors import Refused

LOCATION, SECRET = "s3://bucket/run", "the/secret+key"
OBJECTS = {
    "run/": b"",
    "run/pins/": b"",
    "run/pins/0/": b"",
    "run/pins/0/a": b"a",
    "run/pins/1/": b"",
    "run/empty": b"",
}
Serve = Callable[..., str]


class _Bucket(BaseHTTPRequestHandler):
    """Has flat keys, as AWS has. The tests' real server makes a folder of a key that ends in a slash."""

    allowed = ""
    """As under a policy for one folder, keys and listings that begin otherwise are denied."""

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        key = unquote(url.path).removeprefix("/bucket").lstrip("/")
        status, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if self.headers.get("x-amz-security-token") == "":
            status, body = 400, b"<Error><Code>InvalidToken</Code></Error>"
        elif not (key or parse_qs(url.query)["prefix"][0]).startswith(self.allowed):
            status, body = 403, b"<Error><Code>AccessDenied</Code></Error>"
        elif not key:
            status, body = 200, self._listing(parse_qs(url.query)["prefix"][0])
        elif key in OBJECTS:
            status, body = 200, OBJECTS[key]
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _listing(self, prefix: str) -> bytes:
        row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        rows = [row.format(key, len(data)) for key, data in OBJECTS.items() if key.startswith(prefix)]
        return f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()


@pytest.fixture
def serve(monkeypatch: pytest.MonkeyPatch) -> Iterator[Serve]:
    """Starts the bucket's server, with TLS if given its context, and points the variables at it."""

    def start(tls: ssl.SSLContext | None = None) -> str:
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), _Bucket))
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        stack.callback(server.shutdown)
        url = f"http{'s' if tls else ''}://127.0.0.1:{server.server_port}"
        monkeypatch.setenv("AWS_ENDPOINT_URL", url)
        return url

    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "the-id")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    with ExitStack() as stack:
        yield start


def test_the_marker_of_a_folder_is_no_file_but_an_empty_file_is(serve: Serve) -> None:
    serve()
    store = S3Store(LOCATION)
    assert store.list("") == ["empty", "pins/0/a"]
    assert store.list("pins") == ["pins/0/a"]
    assert [path for path, _, _ in store.list_versions("pins")] == ["pins/0/a"]


def expect_the_listing(folder: str, path: str) -> None:
    try:
        assert path in S3Store(LOCATION).list(folder)
    except StoreError as error:
        pytest.fail(str(error))


@pytest.mark.parametrize("folder", ["pins/2", "pins/0"])
def test_keys_for_one_folder_can_list_it_even_if_it_has_a_marker(
    serve: Serve, monkeypatch: pytest.MonkeyPatch, folder: str
) -> None:
    monkeypatch.setitem(OBJECTS, "run/pins/2/a", b"a")
    monkeypatch.setattr(_Bucket, "allowed", f"run/{folder}/")
    serve()
    expect_the_listing(folder, f"{folder}/a")


@open_bug("listing-fails-for-one-key")
@pytest.mark.parametrize("odd", ["run/pins//b", "run/pins/./b", "run/pins/a\tb"])
def test_one_odd_key_does_not_hide_the_others(serve: Serve, monkeypatch: pytest.MonkeyPatch, odd: str) -> None:
    monkeypatch.setitem(OBJECTS, odd, b"b")
    serve()
    expect_the_listing("pins", "pins/0/a")


def test_a_private_authority_is_trusted_once_it_is_named(
    serve: Serve, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certify(tmp_path, "ca", "/CN=ca")
    for_loopback = "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"
    certify(tmp_path, "server", "/CN=server", "-CA", "ca.pem", "-CAkey", "ca.key", *for_loopback)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    serve(context)
    with pytest.raises(Denied, match=r"certificate is not trusted.*AWS_CA_BUNDLE"):
        open_store(LOCATION).get("pins/0/a")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "ca.key"))
    with pytest.raises(Refused, match=r"AWS_CA_BUNDLE.*no certificate"):
        open_store(LOCATION)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("AWS_CA_BUNDLE", "~/ca.pem")
    assert open_store(LOCATION).get("pins/0/a") == b"a"


@pytest.mark.parametrize("name", ["AWS_SESSION_TOKEN", "AWS_CA_BUNDLE", "AWS_ENDPOINT_URL_S3", "AWS_SKIP_SIGNATURE"])
def test_an_empty_variable_counts_as_unset(serve: Serve, monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    serve()
    monkeypatch.setenv(name, "")
    assert open_store(LOCATION).get("pins/0/a") == b"a"


@pytest.mark.parametrize(
    ("name", "value", "flaw"),
    [
        ("AWS_SECRET_ACCESS_KEY", f'"{SECRET}"', "in quotes"),
        ("AWS_SECRET_ACCESS_KEY", f"{SECRET} ", "a space"),
        ("AWS_SECRET_ACCESS_KEY", f"\N{BYTE ORDER MARK}{SECRET}", "byte order mark"),
        ("AWS_SECRET_ACCESS_KEY", "", "AWS_ACCESS_KEY_ID is set"),
        ("AWS_SESSION_TOKEN", f"{SECRET}\r", "line break"),
        ("AWS_ENDPOINT_URL", "127.0.0.1:{port}", "not a URL"),
        ("AWS_ENDPOINT_URL", "s3://127.0.0.1:{port}", "not a URL"),
        ("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:{port},", "not a URL"),
        ("AWS_ENDPOINT_URL", "https://127.0.0.1:{port}", "does not speak TLS"),
        ("AWS_DEFAULT_REGION", "US East (N. Virginia)", "code of a region"),
        ("AWS_CA_BUNDLE", "/nowhere.pem", "cannot be read"),
        ("AWS_SKIP_SIGNATURE", "nope", "boolean"),
    ],
)
def test_a_misspelt_variable_is_named_with_its_flaw(
    serve: Serve, monkeypatch: pytest.MonkeyPatch, name: str, value: str, flaw: str
) -> None:
    port = urlsplit(serve()).port
    monkeypatch.setenv(name, value.format(port=port))
    with pytest.raises((Refused, Denied)) as refusal:
        open_store(LOCATION).get("pins/0/a")
    assert name in str(refusal.value) and flaw in str(refusal.value) and SECRET not in str(refusal.value)


@pytest.mark.parametrize("spelling", ["{}\n", "{}\r\n", " {} ", '"{}"', "'{}'\r", "\N{BYTE ORDER MARK}{}"])
def test_the_token_is_the_same_however_a_tool_has_read_its_file(monkeypatch: pytest.MonkeyPatch, spelling: str) -> None:
    monkeypatch.setenv("UNBROKEN_TOKEN", spelling.format("a token's text"))
    assert given_token() == "a token's text"
