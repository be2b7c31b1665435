"""The connection to one member of an etcd cluster: its address, TLS and login.

With `https://`, the credentials come from the variables that etcdctl reads. Without it, none is ever sent.
With `token://`, both ends prove that they have the run's token.
"""

import http.client
import os
import re
import select
import socket
import ssl
import time
import weakref
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec

from unbroken import strict_json
from unbroken.comm import token_certificate
from unbroken.comm.optional_work import Late, begin, in_background
from unbroken.errors import Refused

_ANSWER_LIMIT = 16 << 20
_IDLE_SECONDS = 8.0  # After longer, a firewall may have forgotten a connection, or its member may have moved.
_LOGIN_SECONDS = 20.0
_LOGIN_LAPSED = re.compile(rb"etcdserver: (invalid auth token|revision of auth store is old)")
_LOGIN = "set ETCDCTL_USER and ETCDCTL_PASSWORD to a user who may read and write under /unbroken/"
_REMEDIES = {
    b"etcdserver: user name is empty": f"it wants a login, so use https:// and {_LOGIN}",
    b"etcdserver: authentication failed": f"the user or the password is wrong, so {_LOGIN}",
    b"etcdserver: permission denied": f"permission is denied, so {_LOGIN}",
    b"etcdserver: authentication is not enabled": "it has no logins, so unset ETCDCTL_USER",
    b"CommonName of client": "with logins, it takes no certificate that has a common name, so change ETCDCTL_CERT",
}


class Denied(ValueError):
    """The member is reachable, but authentication failed in one direction or the other. Retrying will not help."""


class Full(ValueError):
    """etcd has reached its quota. It still answers reads."""


class _Login(msgspec.Struct):
    token: str


class _Idle(NamedTuple):
    stream: "_TimedSocket"
    process: int
    since: float


def _close_all(connections: list[_Idle]) -> None:
    for idle in connections:
        idle.stream.close()


class Member:
    def __init__(self, endpoint: str, run_token: str) -> None:
        found = re.fullmatch(r"(https://|token://)?([\w-]{1,63}(?:\.[\w-]{1,63})*\.?):(\d{1,5})", endpoint, re.ASCII)
        if not found or not 0 < int(found[3]) < 65536:
            shown = endpoint.rpartition("@")[2]  # What comes before is a password.
            raise Refused(f"{shown!r} is not an address of etcd: give each as HOST:PORT or https://HOST:PORT.")
        self.address = found[2], int(found[3])
        self._is_private = found[1] == token_certificate.SCHEME
        self._tls: ssl.SSLContext | None = None
        if found[1]:
            self._tls = token_certificate.client_context(run_token) if self._is_private else _tls_context()
        self._credentials = _credentials() if found[1] == "https://" else None
        self.login = ""
        """What etcd has given for the password, and takes in its place."""
        self._pending_logins: dict[int, Future[str]] = {}  # By process, since a fork has none of the threads.
        self._idle: list[_Idle] = []
        weakref.finalize(self, _close_all, self._idle)

    def __str__(self) -> str:
        return "{}:{}".format(*self.address)

    def post(self, path: str, body: bytes, timeout: float) -> bytes:
        """Logs in first if need be. etcd acts on no request whose login has lapsed, so it is safe to repeat."""
        if not self._credentials:
            return self._post(path, body, timeout)
        if login := self.login:
            try:
                if not _LOGIN_LAPSED.search(answer := self._post(path, body, timeout, login)):
                    return answer
            except TimeoutError:
                if not self._refuses_promptly(timeout / 4):
                    raise
            self.login = "" if self.login == login else self.login
        return self._post(path, body, timeout, self.login or self._log_in().result(timeout))

    def _refuses_promptly(self, timeout: float) -> bool:
        """If so, the login was at fault: an etcd that has come back empty never answers one from before."""
        try:
            self._post("kv/range", b'{"key":"AA=="}', timeout)
        except (OSError, Denied) as error:
            return isinstance(error, Denied)
        return False

    def _log_in(self) -> Future[str]:
        """Checking a password keeps etcd busy for long. So one login serves all requests, and outlasts their limits."""
        own, process = Future[str](), os.getpid()

        def log_in() -> None:
            try:
                answer = self._post("auth/authenticate", self._credentials or b"", _LOGIN_SECONDS)
                if not (login := strict_json.decode_or_none(answer, _Login)):
                    raise ValueError("the login got no proper answer")  # A proxy's answer may quote the request.
                self.login = login.token
                settle = partial(own.set_result, login.token)
            except Exception as error:
                settle = partial(own.set_exception, error)
            del self._pending_logins[process]
            settle()

        if (pending := self._pending_logins.setdefault(process, own)) is own:
            in_background("etcd-login", log_in, or_here=True)
        return pending

    def _post(self, path: str, body: bytes, timeout: float, token: str = "") -> bytes:
        # With the first header, a member that is cut off from the leader says so at once.
        headers = {"Grpc-Metadata-Hasleader": "true"} | ({"Authorization": token} if token else {})
        try:
            with self._reloading_certificates(), self._connection(timeout) as stream:
                connection = http.client.HTTPConnection(*self.address)
                connection.sock = stream
                connection.request("POST", f"/v3/{path}", body, headers)
                with connection.getresponse() as response:
                    answer = response.read(_ANSWER_LIMIT + 1)
                    if not response.isclosed():  # The rest of the answer would be taken for the next.
                        stream.close()
        except ssl.SSLCertVerificationError as error:
            if self._is_private:
                raise Denied("it belongs to a run with another token, so set UNBROKEN_TOKEN to that run's") from None
            reason = error.verify_message.rstrip(".")
            raise Denied(f"its certificate is not trusted ({reason}), so check its name and ETCDCTL_CACERT") from None
        except ssl.SSLError as error:
            if re.search("ALERT_.*(CERTIFICATE|UNKNOWN_CA)", str(error)):
                raise Denied("it wants a certificate that it trusts, so set ETCDCTL_CERT and ETCDCTL_KEY") from None
            raise
        if len(answer) > _ANSWER_LIMIT:
            raise ValueError("the answer is too long")
        if b"database space exceeded" in answer:
            raise Full
        for said, remedy in _REMEDIES.items():
            if said in answer:  # Keys and values come in base64, so they cannot say this.
                raise Denied(remedy)
        return answer

    @contextmanager
    def _reloading_certificates(self) -> Iterator[None]:
        """A run can outlast a certificate. So after a connection is turned down, the files are read again."""
        try:
            yield
        except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
            if self._tls and not self._is_private:
                with suppress(Refused):  # They may be half renewed.
                    self._tls = _tls_context()
            raise

    @contextmanager
    def _connection(self, timeout: float) -> Iterator[socket.socket]:
        """Keeps a sound connection for the next request, since a new one takes three times the packets."""
        deadline = time.monotonic() + timeout
        stream = self._take_idle() or self._connect(timeout)
        stream.deadline, stream.received = deadline, 0
        try:
            yield stream
        except BaseException:
            stream.close()
            raise
        if self._idle or stream.fileno() < 0:
            stream.close()
        else:
            self._idle.append(_Idle(stream, os.getpid(), time.monotonic()))

    def _take_idle(self) -> "_TimedSocket | None":
        with suppress(IndexError):
            stream, process, since = self._idle.pop()
            (closing := select.poll()).register(stream, select.POLLIN)
            if process == os.getpid() and time.monotonic() - since < _IDLE_SECONDS and not closing.poll(0):
                return stream
            stream.close()
        return None

    def _connect(self, timeout: float) -> "_TimedSocket":
        stream: Any = _TimedSocket(socket.AF_INET)
        try:
            stream.settimeout(timeout)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream.connect((_resolve(self.address[0], timeout), self.address[1]))
            if tls := self._tls:
                tls.sslsocket_class = _TimedTlsSocket
                stream = tls.wrap_socket(stream, server_hostname=self.address[0].rstrip("."))
        except BaseException:
            stream.close()
            raise
        return stream  # type: ignore[no-any-return]


class _TimedSocket(socket.socket):
    """One deadline for all reads, so that an answer that trickles in cannot hold a call for long."""

    deadline: float
    received = 0

    def recv_into(self, *arguments: Any, **named: Any) -> int:
        left = self.deadline - time.monotonic()
        if left <= 0:
            raise TimeoutError("timed out")
        self.settimeout(left)
        self.received += (count := super().recv_into(*arguments, **named))
        if self.received > 2 * _ANSWER_LIMIT:  # `http.client` reads a chunk of negative length without any limit.
            raise ValueError("the answer is too long")
        return count


class _TimedTlsSocket(_TimedSocket, ssl.SSLSocket):
    pass


def _resolve(name: str, timeout: float) -> str:
    """A socket's timeout does not cover its look-up, which a silent name server holds for many seconds."""
    if name.replace(".", "").isdecimal():
        return name
    try:
        return begin("look-up", lambda _: socket.gethostbyname(name)).outcome(timeout)
    except Late:
        raise socket.gaierror("the name server does not answer") from None


def _tls_context() -> ssl.SSLContext:
    authority, certificate, key = (os.environ.get(f"ETCDCTL_{name}") or None for name in ("CACERT", "CERT", "KEY"))
    try:
        context = ssl.create_default_context(cafile=authority)
        if certificate:
            context.load_cert_chain(certificate, key, password="")  # Else OpenSSL would ask the terminal for one.
    except OSError as error:
        raise Refused(
            f"Cannot load the certificates for etcd ({error.strerror}): "
            "ETCDCTL_CACERT, ETCDCTL_CERT and ETCDCTL_KEY must name PEM files that have no passphrase."
        ) from None
    return context


def _credentials() -> bytes | None:
    """As in etcdctl, ETCDCTL_USER may be NAME:PASSWORD."""
    name, password = (
        os.environb.get(b"ETCDCTL_" + key, b"").decode(errors="replace") for key in (b"USER", b"PASSWORD")
    )
    if not password:
        name, _, password = name.partition(":")
    return msgspec.json.encode({"name": name, "password": password}) if name else None
