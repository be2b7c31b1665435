"""What `save`, `stop` and `drain` do about a run or a store that is silent. simulation/test_orders.py has the rest."""

import time
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.store import Files
from unbroken.agent.joining import last_stop
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger.changes import End, Launch, Save, Stop
from unbroken.checkpoint.records.logs import Evidence
from unbroken.checkpoint.records.orders import Order, OrderBox
from unbroken.checkpoint.records.run import Status, read_written_status, write_status
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm.shared_flags import PROTOCOL
from unbroken.comm.system import System
from unbroken.errors import Refused, UnbrokenError
from unbroken.events import LaidOut, Process
from unbroken.observe.operating import LiveRun

LAUNCH = Launch("launch", 0.0, "", job=f"(protocol {PROTOCOL})")
ELSEWHERE = "192.0.2.1:1"
"""Nothing connects to it."""


class Clock(System):
    """Its sleeps take no time, and call `on_sleep`."""

    def __init__(self) -> None:
        self.now, self.on_sleep = 0.0, lambda _: None

    def monotonic(self) -> float:
        return self.now

    def sleep(self, seconds: float) -> None:
        self.now += seconds
        self.on_sleep(self.now)


def _silent_run(coordinator: str = ELSEWHERE, launch: Launch = LAUNCH) -> tuple[LiveRun, Files, Clock, list[str]]:
    """It was stopped once, and then resumed. `unbroken status` takes it for dead."""
    earlier = Save(11, 0, "", ""), End("stopped", 1.0, 1, 11, 99, 11), Stop("an earlier launch", 11, 1.0)
    Ledger(files := Files()).append(*earlier, launch)
    status = Status(2.0, "training", "", 51, 99, None, 11, None, {}, {}, "another machine", coordinator, "")
    write_status(files, replace(status, launch=launch.id, generation=2, reached=51, deadline=10.0))
    clock, notes = Clock(), list[str]()
    dead: Any = SimpleNamespace(state="dead", live=False)
    return LiveRun("run", files, lambda _: b"key", lambda: dead, notes.append, clock), files, clock, notes


@pytest.mark.parametrize("coordinator", [ELSEWHERE, "127.0.0.1:1"])
def test_silence_is_no_proof_of_death_on_another_machine(coordinator: str) -> None:
    run, files, clock, notes = _silent_run(coordinator)
    with pytest.raises(UnbrokenError, match="Steps 12 to 51 are not saved") as error:
        run.stop()
    assert error.value.status == 1 and clock.now > 120 and "Waiting up to 120 s" in notes[0]
    assert not files.list("orders")


def test_an_earlier_stop_confirms_nothing() -> None:
    run, files, clock, _ = _silent_run()
    clock.on_sleep = lambda _: Ledger(files).append(replace(LAUNCH, id="a replacement"))
    with pytest.raises(UnbrokenError, match="launched anew"):
        run.stop()


def test_an_order_that_cannot_be_withdrawn_says_so() -> None:
    def interrupt(_: float) -> None:
        files.delete = refuse
        raise KeyboardInterrupt

    def refuse(path: str) -> None:
        raise StoreError("The store is away.")

    run, files, clock, notes = _silent_run()
    clock.on_sleep = interrupt
    with pytest.raises(KeyboardInterrupt):
        run.stop()
    assert "may still obey it" in notes[-1]


def test_a_drain_in_a_failover_names_all_hosts_of_the_machine() -> None:
    def arrive(now: float) -> None:
        orders.extend(OrderBox(files, LAUNCH.id, b"key").read().values())
        if orders:
            raise KeyboardInterrupt
        layout = LaidOut(now, 3, Process("b", 1), (), "1f1b") if now > 5 else None
        write_status(files, replace(status, time=now, layout=layout, hosts=("a-1", "a-2")[: 1 + (now > 4)]))

    run, files, clock, _ = _silent_run()
    status, orders = replace(read_written_status(files), state="recovering", hosts=("a-1",)), []
    write_status(files, status)
    clock.on_sleep = arrive
    with pytest.raises(KeyboardInterrupt):
        run.drain("a")
    assert orders[0].hosts == ("a-1", "a-2")


def test_a_late_order_deletes_none_of_a_later_launch() -> None:
    Ledger(files := Files()).append(LAUNCH)
    for launch in ("first", LAUNCH.id, "second"):
        OrderBox(files, launch, b"key").place("name", Order("stop"))
    assert files.list("orders") == [f"orders/{LAUNCH.id}/name", "orders/second/name"]


def test_a_run_of_another_version_takes_no_order() -> None:
    with pytest.raises(Refused, match="another version"):
        _silent_run(launch=replace(LAUNCH, job="(protocol 10)"))


@pytest.mark.parametrize("launch", ["launch", "a launch that the backup lacks"])
def test_a_superseded_worker_writes_no_evidence(tmp_path: Path, launch: str) -> None:
    Ledger(store := open_store(str(tmp_path))).append(LAUNCH)
    writer = Writer(store, "worker", lambda _: None, 60.0, launch=launch)
    writer.record_evidence(Evidence("worker", 1, 1, {}, {}, {}, {}))
    writer.close(60.0)
    assert bool(store.list("evidence")) == (launch == LAUNCH.id)


@pytest.mark.parametrize(
    ("stopped_ago", "was_seen", "is_bound"),
    [(15, True, True), (30, True, False), (5, True, False), (-60, True, False), (-60, False, True), (30, False, True)],
)
def test_a_stop_binds_a_starting_host_by_its_first_look_or_else_by_the_clock(
    stopped_ago: float, was_seen: bool, is_bound: bool
) -> None:
    """The host began 20 s ago by its own clock, and first looked at the ledger 10 s ago."""
    now = time.time()
    state = LedgerState(stop=Stop("launch", 1, now - stopped_ago))
    with pytest.raises(last_stop.WasStopped) if is_bound else nullcontext():
        last_stop.obey(state, now - 20, state if was_seen else LedgerState(), 10)
