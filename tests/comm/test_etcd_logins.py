"""When a client logs in again. A stand-in answers, since a real etcd shows these cases only now and then."""

import threading
from contextlib import suppress

import pytest

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.etcd_member import Denied, Member


class Server:
    def __init__(self) -> None:
        self.logins, self.valid_from, self.is_frozen = 0, 0, False
        self.checks_passwords = threading.Event()
        self.checks_passwords.set()

    def answer(self, path: str, body: bytes, timeout: float, token: str = "") -> bytes:
        self.logins += (is_login := path == "auth/authenticate")
        if self.is_frozen or (token and int(token) < self.valid_from):
            raise TimeoutError
        if is_login and not self.checks_passwords.wait(timeout):
            raise TimeoutError
        if not (token or is_login):
            raise Denied
        return b'{"token":"%d","header":{"cluster_id":"1"}}' % self.logins


@pytest.fixture
def server(monkeypatch: pytest.MonkeyPatch) -> Server:
    monkeypatch.setenv("ETCDCTL_USER", "name:password")
    monkeypatch.setattr(Member, "_post", (server := Server()).answer)
    return server


def client(timeout: float = 60) -> Etcd:
    return Etcd("https://127.0.0.1:1", timeout)


def test_a_login_that_an_emptied_etcd_never_answers_is_replaced(server: Server) -> None:
    etcd = client()
    assert etcd.get("key") is None
    server.valid_from = 2
    assert etcd.get("key") is None and server.logins == 2


def test_an_etcd_that_answers_nobody_gets_no_further_login(server: Server) -> None:
    etcd = client()
    assert etcd.get("key") is None
    server.is_frozen = True
    with pytest.raises(EtcdAway):
        etcd.get("key")
    server.is_frozen = False
    assert etcd.get("key") is None and server.logins == 1


def test_a_slow_login_is_not_repeated_and_serves_a_candidate_too(server: Server) -> None:
    server.checks_passwords.clear()
    agent, candidate = client(timeout=0.01), client()
    for _ in range(5):
        with pytest.raises(EtcdAway):
            agent.get("key")
    server.checks_passwords.set()
    agent._timeout = 60
    assert agent.get("key") is None
    candidate.logins = agent.logins
    assert candidate.get("key") is None and server.logins == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/logins-swamp-a-busy-etcd.md")
def test_a_login_gets_through_if_etcd_needs_half_a_minute_for_it(
    server: Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    def answer(_: Member, path: str, body: bytes, timeout: float, token: str = "") -> bytes:
        if path == "auth/authenticate" and timeout < 30:
            raise TimeoutError
        return server.answer(path, body, timeout, token)

    monkeypatch.setattr(Member, "_post", answer)
    etcd = client()
    for _ in range(5):
        with suppress(EtcdAway):
            etcd.get("key")
    assert server.logins == 1
