"""`unbroken save`, `stop` and `drain` on running clusters. The reference run and `verify` are the judges."""

import os
import re
import secrets
import signal
import stat
from pathlib import Path

import pytest

from tests.support.fault_trial import JOB, Trial, boss, dp_groups, pids, reference, settled
from tests.support.harness import ROOT, Command, bits_of, sets, unbroken
from tests.support.servers import EtcdCluster, S3Server, eventually
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger.state import Forbidden, LedgerState, apply
from unbroken.checkpoint.records.orders import Order, OrderBox, order_key
from unbroken.checkpoint.records.run import read_written_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import host_of
from unbroken.comm.settings import Credentials

TOKEN = {"UNBROKEN_TOKEN": "a token that is only for the tests"}
STOPPED = 128 + signal.SIGTERM
RARELY = "--save-every", "10h"
STEPS = 500
"""The job gets ever slower towards its end, so no run finishes by itself."""


def _step(command: Command) -> int:
    (step,) = re.findall(r"\d+", command.output)
    return int(step)


def _latest(host: Command) -> int:
    return int(host.all("step")[-1]["step"])


def _refused(*words: object, env: dict[str, str] = TOKEN) -> str:
    command = unbroken(*words, env=env, status=2)
    assert not command.output and len(command.errors.splitlines()) == 1, command.errors
    return command.errors


def _judge(directory: object, *hosts: Command) -> None:
    """The run so far has the reference's bits, with no step missing, and keeps its promises."""
    history = bits_of(unbroken("history", directory).events)
    expected = reference(JOB, *sets(seed=0, steps=STEPS))
    assert history == {step: expected[step] for step in range(1, len(history) + 1)}
    assert all(host.bits().items() <= history.items() and "Traceback" not in host.errors for host in hosts)
    unbroken("verify", directory)


def test_a_run_with_its_own_token_saves_and_stops_through_failovers(tmp_path: Path) -> None:
    unset = {"UNBROKEN_TOKEN": ""}
    with Trial(tmp_path) as trial:
        directory, env = trial.directory, trial.environment | unset
        line = "run", JOB, *sets(seed=0, steps=STEPS), "--dir", directory, "--json", "--workers", 2
        with Command(*line, *RARELY, env=env) as run:
            layout = settled(run, 2)
            keys = Path(os.environ["XDG_STATE_HOME"], "unbroken", "order-keys")
            assert stat.S_IMODE(keys.stat().st_mode) == 0o700
            assert "is not this run's token" in _refused("stop", directory)
            assert "Set UNBROKEN_TOKEN" in _refused("stop", directory, env=unset | {"XDG_STATE_HOME": str(tmp_path)})

            reported = _latest(run)
            os.kill(boss(layout), signal.SIGKILL)
            kept = _step(unbroken("save", directory, "--keep", env=unset))
            assert kept >= reported and run.wait_for("saved", lambda event: event["step"] == kept)

            os.kill(boss(settled(run, 2, without=[boss(layout)])), signal.SIGKILL)
            stopped = _step(unbroken("stop", directory, env=unset))
            # The stop's order is still in the store. The resume begins at once, and does not obey it.
            assert open_store(str(directory)).list("orders")
            with Command(*line, "--save-every", 1, "--keep-saves", 3, env=env) as resume:
                assert _latest(run.wait(STOPPED)) == stopped == resume.wait_for("started")["from_step"]
                eventually(lambda: len(resume.all("saved")) > 5 or None, "older checkpoints to be pruned")
                assert _step(unbroken("save", directory, env=unset)) > stopped
                unbroken("stop", directory, env=unset)
                resume.wait(STOPPED)
    assert not list(keys.glob("*"))
    state = ledger.read(open_store(str(directory)))
    assert [save.step for save in state.checkpoints if save.is_permanent] == [kept] and len(state.checkpoints) == 4
    _judge(directory, run, resume)
    for words in (("save", directory), ("stop", directory), ("drain", directory, "host")):
        assert "No run is live" in _refused(*words)


def test_a_cluster_on_s3_drains_its_coordinator_and_stops_in_a_pause(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path / "s3") as s3, EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        s3.use(monkeypatch)
        directory = s3.location("run")
        flags = "--dir", directory, *RARELY, "--stages", 2, "--max-restarts", 0
        with Trial(tmp_path, *flags, steps=STEPS) as trial:
            first = trial.join(etcd.endpoints, 1)
            first.wait_for("paused")
            assert "no state to save" in unbroken("save", directory, env=TOKEN, status=1).errors
            others = [trial.join(etcd.endpoints, 1) for _ in range(2)]
            layout = settled(others[0], 3)
            hosts = {worker["pid"]: host_of(worker["id"]) for worker in layout["workers"]}
            message = _refused("drain", directory, "nobody")
            assert all(host in message for host in hosts.values())

            (leaver,) = (hosts[process.pid] for process in first.survivors() if process.pid in hosts)
            assert leaver in unbroken("drain", directory, leaver, env=TOKEN).output
            first.wait(STOPPED)
            layout = settled(others[0], 2, without=[boss(layout)])
            assert not others[0].all("restored") and not others[0].all("evicted")

            saved = _step(unbroken("save", directory, env=TOKEN))
            others[0].wait_for("step", lambda event: event["step"] > saved)
            since = len(others[0].events)
            os.kill(dp_groups(layout)[0][0], signal.SIGKILL)
            others[0].wait_for("paused", since=since)
            lost = f"Its newest checkpoint has step {saved}. Step"
            with Command("save", directory, env=TOKEN) as again:
                eventually(lambda: lost in again.errors or None, "a note on the lost steps")
                assert lost in unbroken("stop", directory, env=TOKEN, status=1).errors
                assert not again.wait(1).output
            for host in others:
                host.wait(STOPPED)
        _judge(directory, first, *others)


def test_a_killed_run_is_not_live_and_is_left_no_order(tmp_path: Path) -> None:
    assert "There is no run" in _refused("save", tmp_path)
    with Trial(tmp_path, steps=STEPS) as trial:
        run = trial.run(1)
        assert pids(settled(run, 1))
        run.kill()
    assert "No run is live" in _refused("stop", trial.directory)
    assert not open_store(str(trial.directory)).list("orders")


def test_an_order_counts_only_with_its_token_its_launch_and_its_name(tmp_path: Path) -> None:
    def box(launch: str, token: str = "token") -> OrderBox:
        return OrderBox(store, launch, order_key(Credentials("run", token, launch)))

    store = open_store(str(tmp_path))
    box("old").place("a", Order("stop"))
    old = store.get("orders/old/a")
    box("new").place("b", Order("drain", ("host",)))
    box("new", "guess").place("c", Order("stop"))
    signed = store.get("orders/new/b")
    forged = {"a": old, "d": signed, "e": secrets.token_bytes(100), "f": b"", "g": bytes(2 << 20)}
    for name, data in forged.items():
        store.put(f"orders/new/{name}", data)
    assert box("new").read() == {"b": Order("drain", ("host",)), "c": None} | dict.fromkeys(forged)
    assert not store.list("orders/old")


def test_a_kept_checkpoint_stays_when_a_refused_launch_withdraws_its_flags() -> None:
    state = LedgerState()
    for change in (c.Save(5, 0, "a", ""), c.Keep(3), c.KeepForGood(5), c.WithdrawKeep(), c.Save(6, 0, "b", "")):
        state = apply(state, change)
    with pytest.raises(Forbidden, match="never pruned"):
        apply(state, c.Prune((5,)))
    with pytest.raises(Forbidden, match="kept for good"):
        apply(state, c.KeepForGood(4))


def test_a_host_that_was_frozen_during_a_stop_neither_trains_nor_saves(tmp_path: Path) -> None:
    with (
        EtcdCluster(tmp_path / "etcd", size=1) as etcd,
        Trial(tmp_path, *RARELY, "--max-stages", 1, steps=STEPS, deadline=60) as trial,
    ):
        settled(coordinating := trial.join(etcd.endpoints, 1), 1)
        frozen = trial.join(etcd.endpoints, 1)
        settled(coordinating, 2)
        frozen.signal_all(signal.SIGSTOP)
        stopped = _step(unbroken("stop", trial.directory, env=TOKEN))
        assert _latest(coordinating.wait(STOPPED)) == stopped
        assert read_written_status(open_store(str(trial.directory))).state == "stopped"
        frozen.signal_all(signal.SIGCONT)
        assert _latest(frozen.wait(STOPPED)) <= stopped
    status = read_written_status(store := open_store(str(trial.directory)))
    assert status and status.state == "stopped" and ledger.read(store).newest_step == stopped


def test_a_stop_also_ends_a_host_that_is_still_starting(tmp_path: Path) -> None:
    hold, held = tmp_path / "hold", tmp_path / "held"
    (job := tmp_path / "job.py").write_text(
        "import os, time\nfrom tests.jobs.modules import job as whole\n"
        "def job():\n"
        "    while os.path.exists(hold := os.environ['HOLD']):\n"
        "        open(hold[:-4] + 'held', 'w').close(), time.sleep(0.1)\n"
        "    return whole('looped', steps=10**5)\n"
    )
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        line = "join", job, "--dir", tmp_path / "run", "--etcd", etcd.endpoints, "--json", *RARELY
        env = TOKEN | {"PYTHONPATH": str(ROOT)}
        with Command(*line, env=env | {"HOLD": str(tmp_path / "never")}) as first:
            first.wait_for("step")
            hold.touch()
            with Command(*line, env=env | {"HOLD": str(hold)}) as second:
                eventually(held.exists, "the second host's load of the job")
                unbroken("stop", tmp_path / "run", env=TOKEN)
                first.wait(STOPPED)
                hold.unlink()
                eventually(lambda: second.all("step") or second.process.poll() is not None, "a step or an exit")
                assert not second.all("step") and "has stopped the run" in second.wait(STOPPED).output
