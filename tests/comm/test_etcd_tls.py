"""A real etcd that wants TLS, a client's certificate and a login, set up as docs/cluster.md says."""

import os
import re
import secrets
import signal
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB, assert_exact, start, step_on
from tests.support.harness import PATIENCE, Command
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.etcd_server import etcd_binary
from unbroken.comm.etcd import Etcd, EtcdAway, EtcdDenies
from unbroken.errors import Refused

PASSWORD = secrets.token_hex(12)
KEY = "/unbroken/key"


def certify(folder: Path, name: str, subject: str, *words: str) -> None:
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.pem", *words]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)


class GuardedCluster(EtcdCluster):
    def _command(self, index: int, peers: list[str]) -> list[str]:
        words = [word.replace("client-urls=http:", "client-urls=https:") for word in super()._command(index, peers)]
        words += ["--cert-file=../etcd.pem", "--key-file=../etcd.key", "--trusted-ca-file=../ca.pem"]
        return [*words, "--client-cert-auth", "--bcrypt-cost=4"]

    def _answers(self, member: int) -> bool:
        try:
            return self._programs[member].running() and Etcd(f"https://{self.members[member]}").get(KEY) is None
        except EtcdDenies:
            return True


@dataclass(frozen=True)
class Guarded:
    url: str
    folder: Path

    def etcdctl(self, *words: str) -> None:
        command = [Path(etcd_binary()).with_name("etcdctl"), f"--endpoints={self.url}", "--command-timeout=60s"]
        as_root = os.environ | {"ETCDCTL_USER": "root", "ETCDCTL_PASSWORD": "root", "ETCDCTL_DIAL_TIMEOUT": "60s"}
        subprocess.run([*command, *words], env=as_root, check=True)


@pytest.fixture(scope="module")
def guarded(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Guarded]:
    folder = tmp_path_factory.mktemp("etcd")
    signed = ("-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE")
    certify(folder, "ca", "/CN=authority", "-addext", "keyUsage=keyCertSign")
    certify(folder, "stranger", "/CN=authority", "-addext", "keyUsage=keyCertSign")
    certify(folder, "etcd", "/O=etcd", *signed, "-addext", "subjectAltName=IP:127.0.0.1")
    certify(folder, "host", "/O=hosts", *signed)
    certify(folder, "named", "/CN=somebody", *signed)
    with pytest.MonkeyPatch.context() as patch:
        for name, file in {"CACERT": "ca.pem", "CERT": "host.pem", "KEY": "host.key"}.items():
            patch.setenv(f"ETCDCTL_{name}", str(folder / file))
        with GuardedCluster(folder, size=1) as cluster:
            server = Guarded(f"https://{cluster.endpoints}", folder)
            server.etcdctl("role", "add", "unbroken")
            server.etcdctl("role", "grant-permission", "unbroken", "--prefix", "readwrite", "/unbroken/")
            for user in ("root:root", f"unbroken:{PASSWORD}", f"idle:{PASSWORD}"):
                server.etcdctl("user", "add", user)
            server.etcdctl("user", "grant-role", "unbroken", "unbroken")
            server.etcdctl("auth", "enable")
            patch.setenv("ETCDCTL_USER", "unbroken")
            patch.setenv("ETCDCTL_PASSWORD", PASSWORD)
            yield server


def test_a_login_that_has_lapsed_is_made_again(guarded: Guarded) -> None:
    etcd = Etcd(guarded.url, PATIENCE)
    lease = etcd.grant(600)
    guarded.etcdctl("auth", "disable")  # etcd forgets every login.
    guarded.etcdctl("auth", "enable")
    assert etcd.swap(KEY, 0, b"value", lease) and etcd.renew(lease)
    assert [entry.value for entry in etcd.under(KEY)] == [b"value"]
    etcd.revoke(lease)
    assert etcd.get(KEY) is None


@pytest.mark.parametrize(
    ("wrong", "remedy"),
    [
        ({"PASSWORD": PASSWORD + "x"}, "password is wrong.*ETCDCTL_PASSWORD"),
        ({"USER": ""}, "denied.*ETCDCTL_USER"),
        ({"USER": f"idle:{PASSWORD}", "PASSWORD": ""}, "denied.*/unbroken/"),
        ({"CACERT": "stranger.pem"}, "not trusted.*ETCDCTL_CACERT"),
        ({"CACERT": "absent.pem"}, "Cannot load.*ETCDCTL_CACERT"),
        ({"CERT": ""}, "wants a certificate.*ETCDCTL_CERT"),
        ({"CERT": "named.pem", "KEY": "named.key"}, "common name.*ETCDCTL_CERT"),
    ],
    ids=lambda value: value[:9] if isinstance(value, str) else "",
)
def test_wrong_credentials_get_one_sentence(
    wrong: dict[str, str], remedy: str, guarded: Guarded, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(guarded.folder)
    for name, value in wrong.items():
        monkeypatch.setenv(f"ETCDCTL_{name}", value)

    def complaint() -> str:
        """A connection that etcd turns down may be reset before we have read why."""
        with pytest.raises((EtcdAway, Refused)) as caught:
            Etcd(guarded.url, PATIENCE).get(KEY)
        return "" if caught.type is EtcdAway else str(caught.value)

    said = eventually(complaint, "a refusal")
    assert re.search(remedy, said) and ". " not in said and PASSWORD not in said


def test_a_renewed_certificate_is_used_without_a_restart(
    guarded: Guarded, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def install(name: str) -> None:
        for variable, suffix in ("CERT", "pem"), ("KEY", "key"):
            (tmp_path / suffix).write_bytes((guarded.folder / f"{name}.{suffix}").read_bytes())
            monkeypatch.setenv(f"ETCDCTL_{variable}", str(tmp_path / suffix))

    install("stranger")
    etcd = Etcd(guarded.url, PATIENCE)
    with pytest.raises(EtcdAway):
        etcd.get(KEY)
    install("host")
    with suppress(EtcdAway):
        etcd.get(KEY)
    assert etcd.get(f"{KEY}-absent") is None


def test_the_wrong_name_or_no_tls_is_turned_down(guarded: Guarded) -> None:
    with pytest.raises(EtcdDenies, match="not valid for 'localhost'"):
        Etcd(guarded.url.replace("127.0.0.1", "localhost"), PATIENCE).get(KEY)
    with pytest.raises(EtcdAway, match="needs https://"):
        Etcd(guarded.url.removeprefix("https://"), PATIENCE).get(KEY)
    with pytest.raises(Refused) as caught:
        Etcd(f"https://unbroken:{PASSWORD}@a:1")
    assert PASSWORD not in str(caught.value)


def test_a_run_fails_over_and_shows_no_password(guarded: Guarded, tmp_path: Path) -> None:
    with start(tmp_path / "run", "--etcd", guarded.url, command="join") as host:
        step_on(host)
        first = host.all("layout")[-1]["coordinator"]
        os.kill(first["pid"], signal.SIGKILL)
        host.wait_for("layout", lambda event: event["coordinator"] != first)
        step_on(host)
        public = [word for process in host.survivors() for word in process.cmdline()]
        host.process.terminate()
        host.wait(128 + signal.SIGTERM)
    assert_exact(tmp_path / "run", tmp_path, host)
    wrong = {"UNBROKEN_TOKEN": "token", "ETCDCTL_PASSWORD": PASSWORD + "x"}
    with Command("join", JOB, "--dir", tmp_path / "run", "--etcd", guarded.url, "--deadline", "1h", env=wrong) as late:
        assert "password is wrong" in late.wait(2).errors
    public += [file.read_text(errors="replace") for file in (tmp_path / "run").rglob("*") if file.is_file()]
    assert PASSWORD not in "".join([*public, host.output, host.errors, late.output, late.errors])
