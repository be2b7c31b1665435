"""A host checks its flags, its version and its address against the run before it stands for election."""

import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.simulation.test_findings import CoordinatorHarness
from tests.support.clusters import cluster
from tests.support.fault_trial import DEADLINE, JOB, Trial, boss, pids, reference, settled
from tests.support.harness import sets
from tests.support.loopback import KEYS, network_of
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent import startup_checks as checks
from unbroken.agent.addresses import Unreachable, check_addresses
from unbroken.agent.host import retry_until_available
from unbroken.checkpoint.records.run import Status, stored_run, write_status
from unbroken.checkpoint.store import open_store
from unbroken.cli import flags
from unbroken.cli.main import command_line
from unbroken.comm import messages as m
from unbroken.comm.settings import Settings
from unbroken.comm.shared_flags import SharedFlags, shared_flags
from unbroken.comm.sockets import Codec, encode
from unbroken.coordinator.dispatcher import Dispatcher
from unbroken.coordinator.election import Claim, Leadership
from unbroken.errors import Refused


def _settings(*words: str) -> Settings:
    return flags.host_settings(command_line().parse_args(["join", "job.py", "--dir", "d", "--etcd", "e:1", *words]), 1)


_OWN = shared_flags(_settings(), 9)
_OTHERS = {
    "--deadline 6": shared_flags(_settings("--deadline", "6"), 9),
    "--exchange torch": shared_flags(_settings("--exchange", "torch"), 9),
    "steps is 8": shared_flags(_settings(), 8),
    "another version": SharedFlags("", 9),
}


def _status(of: SharedFlags, written: float = 1.0, state: Any = "training") -> Status:
    return Status(written, state, "", 1, of.steps, None, 0, None, {}, {}, "there", "there:1", "e:1,f:1", job=of.job)


def _election(claim: Callable[[], Claim | None] = lambda: None) -> Any:
    return MagicMock(look=lambda: Leadership(claim(), 1))


# Flags and versions.


@pytest.fixture
def waits(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    """The start-up checks' sleeps, which take no time."""
    slept: list[float] = []
    monkeypatch.setattr(checks, "time", MagicMock(sleep=slept.append, monotonic=lambda: sum(slept)))
    return slept


@pytest.mark.parametrize("sign", ["status", "election"])
@pytest.mark.parametrize("difference", _OTHERS)
def test_a_run_that_shows_life_after_a_while_refuses_other_flags(
    difference: str, sign: str, waits: list[float]
) -> None:
    other = _OTHERS[difference]
    election = _election(lambda: Claim(2, "there:1", flags=other) if sign == "election" and sum(waits) > 8 else None)
    with pytest.raises(Refused, match=difference):
        checks.refuse_other_flags(_OWN, election, lambda: _status(other, sign == "status" and sum(waits) > 8), print)


@pytest.mark.parametrize("difference", _OTHERS)
def test_what_a_killed_run_has_left_delays_other_flags_and_a_stopped_run_does_not(
    difference: str, waits: list[float]
) -> None:
    other, warnings = _OTHERS[difference], list[str]()
    checks.refuse_other_flags(_OWN, _election(), lambda: _status(other, state="stopped"), warnings.append)
    checks.refuse_other_flags(other, _election(), lambda: _status(other), warnings.append)
    restarted = _election(lambda: Claim(2, "here:1", flags=_OWN))
    checks.refuse_other_flags(_OWN, restarted, lambda: _status(other), warnings.append)
    assert waits == warnings == []
    left = _election(lambda: Claim(1, "there:1", flags=other))
    checks.refuse_other_flags(_OWN, left, lambda: _status(other), warnings.append)
    assert len(warnings) == 1 and sum(waits) < 11


def test_a_copy_of_a_live_run_s_directory_does_not_lead_to_the_original_s_coordinator(tmp_path: Path) -> None:
    write_status(store := open_store(str(tmp_path)), status := _status(_OWN))
    assert checks.last_status(store, _settings()) == status
    assert checks.last_status(store, replace(_settings(), etcd="other:1")) is None


@pytest.mark.parametrize("name", ["HostHeartbeat", "Watch"])
def test_a_host_that_cannot_take_part_is_told_so_even_if_it_has_another_version(name: str) -> None:
    """Commit fae5830 called its heartbeat `Watch`. Without an answer, that host waits in silence for ever."""
    fields = msgspec.to_builtins(m.HostHeartbeat("host", "5.0 zeromq", _OWN.steps, 1, m.SequenceNumber(0, 0)))
    listener = MagicMock(receive=lambda _: [(b"route", encode(fields | {"type": name}))])
    listener.__contains__.return_value = True
    candidacy = MagicMock(relays=(), hosts=0, job=_OWN.job, profile=MagicMock(steps=_OWN.steps))
    Dispatcher(candidacy, CoordinatorHarness().machine, MagicMock(), listener, "address").take_messages(0, 1)
    assert (
        "this host has another version" in Codec[m.Refusal](m.Refusal).decode(listener.send.call_args.args[1]).message
    )


def test_other_flags_are_refused_between_two_coordinators_and_accepted_once_all_hosts_are_gone(tmp_path: Path) -> None:
    changed = ("--deadline", DEADLINE + 1, *sets(steps=210))
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--save-every", "1h") as trial:
        host = trial.join(etcd.endpoints, 1)
        before = settled(host, 1)
        host.process.send_signal(signal.SIGSTOP)
        os.kill(boss(before), signal.SIGKILL)
        odd = trial.join(etcd.endpoints, 1, *changed)
        odd.wait_for("started")  # It has seen no sign of life, and goes on to win.
        odd.wait_for("step")
        host.process.send_signal(signal.SIGCONT)
        assert f"--deadline {DEADLINE}" in odd.wait(2).errors
        assert pids(settled(host, 1, without=[boss(before)])) == pids(before) and host.all("restored") == []
        assert trial.join(etcd.endpoints, 1, *changed).wait(2).all("started") == []
        host.kill()
        trial.hurry()
        bits = trial.join(etcd.endpoints, 1, *changed).wait().bits()
        assert 210 in bits and bits.items() <= reference(JOB, *sets(seed=0, steps=210)).items()


_HAS_LAPSED = """
import sys
from unbroken.comm.etcd import Etcd
from unbroken.coordinator.election import has_claim
print(not has_claim(Etcd(sys.argv[1]), sys.argv[2]))
"""


def test_a_newcomer_joins_a_live_coordinator_whose_lease_has_lapsed(tmp_path: Path) -> None:
    with cluster(tmp_path, [1, 0], "--max-stages", 1) as c:
        c.hosts[1].kill()
        c.network.cut([0], [2])
        etcd, run = f"{c.network.address(2)}:2379", stored_run(open_store(str(c.trial.directory)))
        has_lapsed = [*c.network.prefix(1), sys.executable, "-c", _HAS_LAPSED, etcd, run]
        eventually(lambda: subprocess.check_output(has_lapsed, text=True) == "True\n", "the claim to lapse")
        c.hosts[1] = newcomer = c.trial.join(etcd, 1, prefix=c.network.prefix(1))
        assert c.pid(0) in pids(newcomer.wait_for("layout"))
        c.network.heal()
        settled(newcomer, 2)
        assert newcomer.all("restored") == c.hosts[0].all("evicted") == []


@pytest.mark.parametrize("wins", [False, True])
def test_a_new_host_that_starts_just_after_etcd_was_emptied_comes_to_have_the_run_s_keys(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, wins: bool
) -> None:
    """It has no note of the salt, and draws another. The run is frozen meanwhile, or it would put its entry back."""
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--save-every", "1h") as trial:
        host = trial.join(etcd.endpoints, 2)
        before = settled(host, 2)
        host.signal_all(signal.SIGSTOP)
        etcd.restart_empty()
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another home"))
        newcomer = trial.join(f"{etcd.endpoints},{etcd.endpoints}", 1)  # Its spelling is new too.
        newcomer.wait_for("step" if wins else "started")
        host.signal_all(signal.SIGCONT)
        assert set(pids(before)) < set(pids(settled(newcomer, 3))) and host.all("restored") == []
        assert len(host.all("started")) == 1
        trial.finish(host)


# Addresses.


@pytest.mark.parametrize("name", ["127.0.0.1 ", "$(POD_IP)", "http://host", "host:80", "*", "0.0.0.0", "::1", "a..b"])
def test_an_address_that_no_host_could_dial_is_refused(name: str) -> None:
    with pytest.raises(Refused, match="--advertise"):
        check_addresses(_settings("--advertise", name))


@pytest.mark.parametrize("name", ["10.0.0.1", "node-7", "pod_1.hosts.default.svc.cluster.local."])
def test_a_name_or_an_address_is_advertised_as_it_is(name: str) -> None:
    assert check_addresses(_settings("--advertise", name, "--bind", "*")) == _settings(
        "--advertise", name, "--bind", "0.0.0.0"
    )


def test_a_host_that_cannot_reach_itself_may_join_a_run_but_never_leads_one(monkeypatch: pytest.MonkeyPatch) -> None:
    warnings, led = list[str](), _election(lambda: Claim(1, "there:1"))
    with network_of(KEYS) as network:
        assert checks.can_coordinate(network, _election(), warnings.append) and not warnings
        network._settings = replace(network._settings, advertise="127.0.0.2")  # It listens on 127.0.0.1 only.
        assert not checks.can_coordinate(network, led, warnings.append) and "--advertise" in warnings[0]
        with pytest.raises(Refused, match=r"cannot reach itself at 127\.0\.0\.2"):
            retry_until_available(lambda: checks.can_coordinate(network, _election(), print), 0, print)
        monkeypatch.setattr("socket.socket.connect", MagicMock(side_effect=socket.gaierror("unknown")))
        with pytest.raises(Unreachable, match="is unknown"):
            checks.can_coordinate(network, led, print)


def test_a_host_trains_with_an_interface_in_bind_and_exits_2_with_a_malformed_advertise(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path) as trial:
        host, odd = trial.join(etcd.endpoints, 1, "--bind", "lo"), trial.join(etcd.endpoints, 0, "--advertise", "a ")
        assert odd.wait(2).errors.count("\n") == 1 and "--advertise 'a '" in odd.errors
        trial.finish(host)


def test_two_paused_hosts_with_different_keys_come_together(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """They are of one size, and neither has any state, so neither has a better right to lead."""
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--stages", 2) as trial:
        host = trial.join(etcd.endpoints, 1)
        host.wait_for("paused", lambda event: event["have"] == 1)
        host.signal_all(signal.SIGSTOP)
        etcd.restart_empty()
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another home"))
        newcomer = trial.join(etcd.endpoints, 1)
        newcomer.wait_for("paused", lambda event: event["have"] == 1)
        host.signal_all(signal.SIGCONT)
        settled(newcomer, 2)
        assert len(host.all("started") + newcomer.all("started")) == 3
        trial.finish(host)
