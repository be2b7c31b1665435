"""A store that is slow, away or full costs only time.

For every combination, which takes hours, run this file with EVERY_STORE=1 and `--timeout 0`.
"""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.simulation.store import Files
from tests.support.checkpoint_runs import assert_exact, last, start, step_on
from tests.support.fault_trial import boss
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from tests.support.troubled_stores import Trouble, TroubledDirectory, TroubledS3, troubled_s3
from unbroken.agent.joining.beacon import Beacon
from unbroken.agent.joining.startup_checks import claim_directory
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.run import Status, read_status, write_status
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.errors import Refused
from unbroken.events import Saved
from unbroken.observe.history import history
from unbroken.observe.status import status as status_of

EVERY_CASE = "EVERY_STORE" in os.environ
Troubled = TroubledDirectory | TroubledS3
TROUBLES = {
    "0.5 s": Trouble(latency=0.5),
    "2 s": Trouble(latency=2),
    "5 s": Trouble(latency=5),
    "400 KiB/s": Trouble(upload_rate=400 << 10),
    "away": Trouble(is_away=True),
}
_KINDS, _COORDINATORS = ("directory", "s3"), ("lives", "dies")
_OUTAGE_SECONDS = 60 if EVERY_CASE else 3


@pytest.fixture
def store(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Troubled]:
    if EVERY_CASE:
        monkeypatch.setattr("tests.support.harness.PATIENCE", 3600.0)
    if request.param == "directory":
        yield TroubledDirectory(tmp_path, monkeypatch)
    else:
        with troubled_s3(tmp_path, monkeypatch) as gateway:
            yield gateway


class Pair:
    """Two hosts, each with one of two stages."""

    def __init__(self, store: Troubled, folder: Path, stack: ExitStack) -> None:
        self.hosts: list[Command] = []
        self._store, self._folder, self._stack = store, folder, stack
        self._etcd = stack.enter_context(EtcdCluster(folder / "etcd", size=1))

    def start(self, *flags: object, **arguments: object) -> Command:
        self._etcd.start()
        flags = ("--etcd", self._etcd.endpoints, "--workers", 1, "--stages", 2, *flags)
        hosts = [start(self._store.location, *flags, command="join", **arguments) for _ in range(2)]
        self.hosts = list(map(self._stack.enter_context, hosts))
        return self.hosts[0]

    def stop(self, coordinator: str) -> None:
        assert len(set(map(boss, self.hosts[0].all("layout")))) == 1 and not self.hosts[0].all("evicted")
        if coordinator == "dies":
            self._etcd.stop()
            os.kill(boss(self.hosts[0].all("layout")[-1]), signal.SIGKILL)
        for host in self.hosts:
            host.process.terminate()

    def saved_steps(self) -> list[int]:
        """Waits for the hosts to exit, and checks that their last step is saved."""
        reached = max(last(host.wait(128 + signal.SIGTERM), "step") for host in self.hosts)
        self._store.set(Trouble())
        steps = saved_steps(open_store(self._store.location))
        assert steps and steps[-1] >= reached, "\n".join(host.story() for host in self.hosts)
        return steps


@pytest.fixture
def pair(store: Troubled, tmp_path: Path) -> Iterator[Pair]:
    with ExitStack() as stack:
        yield Pair(store, tmp_path, stack)


def _outlast(store: Troubled, trouble: Trouble) -> None:
    if trouble.is_away:
        time.sleep(_OUTAGE_SECONDS)
        store.set(Trouble())


_QUICK = [("s3", "0.5 s", "dies"), ("directory", "0.5 s", "lives"), ("s3", "away", "lives")]


@pytest.mark.parametrize(
    ("store", "name", "coordinator"),
    list(product(_KINDS, TROUBLES, _COORDINATORS)) if EVERY_CASE else _QUICK,
    indirect=["store"],
)
def test_a_run_saves_stops_and_resumes(
    store: Troubled, pair: Pair, name: str, coordinator: str, tmp_path: Path
) -> None:
    """The quick cases start on a sound store, and may take any time to stop."""
    trouble = TROUBLES[name]
    at_a_start = trouble if EVERY_CASE else Trouble()
    flags = ("--stop-timeout", 200) if name in ("5 s", "away") or not EVERY_CASE else ()
    job = {"ballast": 200_000}

    store.set(at_a_start)
    host = pair.start(*flags, **job)
    _outlast(store, at_a_start)
    host.wait_for("saved" if EVERY_CASE else "step")
    store.set(trouble)
    pair.stop(coordinator)
    _outlast(store, trouble)
    saved = pair.saved_steps()[-1]
    assert read_status(open_store(store.location)).state == "stopped"
    assert status_of(store.location).state == "stopped"
    assert [event.step for event in history(store.location, False) if isinstance(event, Saved)][-1] == saved

    store.set(at_a_start)
    host = pair.start(*flags, **job, steps=saved + 3)
    _outlast(store, at_a_start)
    assert all(one.wait().all("finished") for one in pair.hosts) and host.all("started")[0]["from_step"] == saved
    store.set(Trouble())
    assert_exact(store.location, tmp_path, *pair.hosts, **job)


_QUICK_AND_FULL = [("directory", False, "dies"), ("s3", True, "lives")]


@pytest.mark.parametrize(
    ("store", "takes_nothing", "coordinator"),
    list(product(_KINDS, (False, True), _COORDINATORS)) if EVERY_CASE else _QUICK_AND_FULL,
    indirect=["store"],
)
def test_a_stop_makes_room_in_a_store_that_is_full_of_checkpoints(
    store: Troubled, pair: Pair, takes_nothing: bool, coordinator: str, tmp_path: Path
) -> None:
    job = {"ballast": 2_000_000}
    host = pair.start("--save-every", 10, "--keep-saves", 5, "--keep-every", 35, "--stop-timeout", 200, **job)
    host.wait_for("saved", lambda _: len(host.all("saved")) > 8 and len(saved_steps(open_store(store.location))) > 6)
    store.set(Trouble(quota=1))
    host.wait_for("warning", since=len(host.events))
    before = saved_steps(open_store(store.location))
    files = open_store(store.location)
    size = sum(len(files.get(path) or b"") for path in files.list(f"saves/step-{before[-1]:09}"))
    store.set(Trouble(quota=int((len(before) + (0 if takes_nothing else 0.5)) * size)))
    pair.stop(coordinator)
    after = pair.saved_steps()
    assert {before[-1], *(step for step in before if step % 35 == 0)} <= set(after)
    assert_exact(store.location, tmp_path, *pair.hosts, **job)


@pytest.mark.parametrize("store", ["s3"], indirect=True)
@pytest.mark.parametrize("command", ["run", "reference"])
def test_a_command_outlasts_outages_at_its_start_and_later(store: TroubledS3, command: str) -> None:
    def outlast() -> None:
        goal = store.refusals + 20
        eventually(lambda: store.refusals > goal or host.process.poll() is not None, "some retries")
        store.set(Trouble())

    store.set(TROUBLES["away"])
    with start(store.location, command=command, steps=600) as host:
        host.wait_for("warning", lambda event: "Waiting to start" in event["message"])
        outlast()
        host.wait_for("step")
        store.set(TROUBLES["away"])
        outlast()
        assert host.wait().all("finished")


@pytest.mark.parametrize("store", ["s3"], indirect=True)
def test_a_run_outlasts_a_server_of_its_token_shards_that_fails_or_hangs(store: TroubledS3, tmp_path: Path) -> None:
    open_store(store.location).put("0.bin", bytes([1, 0, 2, 0, 3, 0]) * 1000)
    shards = dict.fromkeys(("first", "second"), f"{store.location}/*.bin")
    words = (JOBS / "mixed.py", "--json", *sets(**shards, steps=40, pause=0.05))
    with Command("run", *words, "--dir", tmp_path / "run", "--workers", 1) as host:
        for trouble, failures in (TROUBLES["away"], 5), (Trouble(latency=60), 1):
            step_on(host, 2)
            store.set(trouble)
            for _ in range(failures):
                host.wait_for("warning", lambda event: "store of the data" in event["message"], len(host.events))
            store.set(Trouble())
        assert host.wait().bits() == unbroken("reference", *words, "--dir", tmp_path / "reference").bits()
        assert not host.all("evicted") and not host.all("restored")


@pytest.mark.parametrize("store", ["s3"], indirect=True)
@pytest.mark.parametrize("command", ["run", "reference"])
def test_an_outage_of_the_token_shards_is_reported_and_holds_up_no_stop(
    store: TroubledS3, command: str, tmp_path: Path
) -> None:
    open_store(store.location).put("0.bin", bytes([1, 0, 2, 0, 3, 0]) * 1000)
    shards = dict.fromkeys(("first", "second"), f"{store.location}/*.bin")
    words = (JOBS / "mixed.py", "--json", "--dir", tmp_path / "run", *sets(**shards, steps=5000))
    flags = ("--workers", 1, "--stop-timeout", "1h") if command == "run" else ()
    with Command(command, *words, *flags) as host:
        step_on(host, 12)
        store.set(TROUBLES["away"])
        host.wait_for("warning", lambda event: "store of the data" in event["message"])
        if command == "run":
            host.process.terminate()
            assert last(host.wait(128 + signal.SIGTERM), "saved") == last(host, "step")


@pytest.mark.parametrize("sign", ["status", "beacon"])
def test_a_second_run_is_refused_although_a_slow_store_delays_the_signs_of_life(
    sign: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    files, clock = Files(), SimpleNamespace(now=0.0)
    write_status(files, status := Status(0.0, "training", "", 1, 9, None, 0, None, {}, {}, "elsewhere", "", ""))
    files.put("run.json", b"{}")

    def sleep(seconds: float) -> None:
        clock.now += seconds
        if sign == "status":
            write_status(files, replace(status, time=clock.now // 60))
        elif clock.now > 60:
            Beacon(files, status.launch).signal()

    files.changed = lambda path: sleep(6) if path.startswith("probe") else None
    clock.sleep, clock.monotonic = sleep, lambda: clock.now
    for module in ("agent.joining.startup_checks", "checkpoint.store.probe"):
        monkeypatch.setattr(f"unbroken.{module}.time", clock)
    with ExitStack() as stack, pytest.raises(Refused, match="A run is using"):
        claim_directory(files, str(tmp_path), stack, alone=True)


@pytest.mark.parametrize("store", ["s3"], indirect=True)
def test_a_timeout_of_s3_doubles_after_it_has_struck(store: TroubledS3) -> None:
    impatient, answers = S3Store(store.location, silence_seconds=1), []
    store.set(Trouble(latency=1.5))
    for _ in range(5):
        with suppress(StoreError):
            answers.append(impatient.get("absent"))
    assert answers


@pytest.mark.parametrize("store", ["directory"], indirect=True)
def test_every_reader_of_the_status_learns_of_a_stop(store: Troubled, pair: Pair) -> None:
    pair.start("--stop-timeout", 200).wait_for("step")
    pair.stop("dies")
    pair.saved_steps()
    if not (status := read_status(open_store(store.location))) or status.state != "stopped":
        pytest.fail("the record lacks the stop")
