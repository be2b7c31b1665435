"""A host checks its flags, its version and its address against the run before it stands for election."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import MagicMock

import pytest

from tests.support.clusters import cluster
from tests.support.fault_trial import DEADLINE, JOB, Trial, boss, pids, reference, settled
from tests.support.harness import sets
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.joining.addresses import Unreachable, check_addresses, describe_unreachable
from unbroken.checkpoint.records.run import read_status, stored_run
from unbroken.checkpoint.store import open_store
from unbroken.cli import flags
from unbroken.cli.main import command_line
from unbroken.comm.settings import Settings
from unbroken.errors import Refused


def _settings(*words: str) -> Settings:
    return flags.host_settings(command_line().parse_args(["join", "job.py", "--dir", "d", "--etcd", "e:1", *words]), 1)


# Flags and versions.


def test_other_flags_are_refused_between_two_coordinators_and_accepted_once_all_hosts_are_gone(tmp_path: Path) -> None:
    """The newcomer has more workers than the run."""
    changed = ("--deadline", DEADLINE + 1, *sets(steps=210))
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--save-every", "1h") as trial:
        host = trial.join(etcd.endpoints, 1)
        before = settled(host, 1)
        await_worker_in_status(trial.directory)
        host.process.send_signal(signal.SIGSTOP)
        os.kill(boss(before), signal.SIGKILL)
        odd = trial.join(etcd.endpoints, 2, *changed)
        assert f"--deadline {DEADLINE}" in odd.wait(2).errors and odd.all("started") == []
        host.process.send_signal(signal.SIGCONT)
        assert pids(settled(host, 1, without=[boss(before)])) == pids(before) and host.all("restored") == []
        assert trial.join(etcd.endpoints, 1, *changed).wait(2).all("started") == []
        host.kill()
        trial.hurry()
        bits = trial.join(etcd.endpoints, 1, *changed).wait().bits()
        assert 210 in bits and bits.items() <= reference(JOB, *sets(seed=0, steps=210)).items()


@pytest.mark.parametrize("command", ["join", "run"])
def test_a_frozen_cluster_keeps_its_unsaved_steps_while_another_host_starts(tmp_path: Path, command: str) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--save-every", "1h") as trial:
        settled(host := trial.join(etcd.endpoints, 1), 1)
        store = open_store(str(trial.directory))
        eventually(lambda: (status := read_status(store)) and status.has_unsaved_steps, "the status")
        host.signal_all(signal.SIGSTOP)
        newcomer = trial.join(etcd.endpoints, 2) if command == "join" else trial.run(2)
        warning = f"have {12 * DEADLINE:.0f} s to show life"
        eventually(lambda: warning in f"{newcomer.events} {newcomer.errors}", "the wait")
        host.signal_all(signal.SIGCONT)
        if command == "run":
            assert "A run is using" in newcomer.wait(2).errors
        settled(host, 3 if command == "join" else 1)
        assert len(host.all("started")) == 1 and host.all("restored") == []


def await_worker_in_status(directory: Path) -> None:
    eventually(lambda: (status := read_status(open_store(str(directory)))) and status.addresses, "the status")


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
    """The run is frozen meanwhile, or it would put its entries back. If it stays so for long, it is superseded."""
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--save-every", "1h") as trial:
        host = trial.join(etcd.endpoints, 2)
        before = settled(host, 2)
        await_worker_in_status(trial.directory)
        host.signal_all(signal.SIGSTOP)
        etcd.restart_empty()
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another home"))
        newcomer = trial.join(f"{etcd.endpoints},{etcd.endpoints}", 1)  # Its spelling is new too.
        newcomer.wait_for("step" if wins else "warning")
        host.signal_all(signal.SIGCONT)
        assert (set(pids(before)) < set(pids(settled(newcomer, 3)))) != wins and host.all("restored") == []
        assert len(host.all("started")) == 1 + wins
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


def test_a_name_that_is_not_known_yet_is_waited_for(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("socket.socket.connect", MagicMock(side_effect=socket.gaierror("unknown")))
    with pytest.raises(Unreachable, match="is unknown"):
        describe_unreachable(_settings("--advertise", "new", "--bind", "127.0.0.1"))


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
