"""Layer states change hands between real trainers, each on a thread of the test's own process."""

import socket
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest
import torch
from torch import nn

from tests.support.harness import PATIENCE
from tests.support.loopback import KEYS, network_of
from unbroken import Job
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.backend import ZeroMQBackend
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.transport import Transport
from unbroken.coordinator.recovery import Recovery
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.batches import data_order
from unbroken.numerics.digests import Digests
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import empty_model
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.loading import CheckpointReader
from unbroken.worker.protocol import Load, Outcome, Stop
from unbroken.worker.replica import Numerics, Replica
from unbroken.worker.spot_checks import SpotChecks
from unbroken.worker.trainer import Trainer

MIB, LAYERS = 1 << 20, 6
SIZE = 3 * MIB
"""Bytes of one layer."""


class Table(nn.Module):
    """Every build gives other values, so only a transfer can make the hashes agree."""

    def __init__(self) -> None:
        super().__init__()
        values = torch.full((SIZE // 4,), float(id(self) % 9973)) + torch.arange(SIZE // 4)
        self.flat = nn.Parameter(values[: SIZE // 8].clone(), requires_grad=False)
        self.register_buffer("turned", values[SIZE // 8 :].clone().view(3, -1).t())
        self.register_buffer("empty", torch.empty(0, 2))
        self.register_buffer("scalar", torch.tensor(id(self)))


def job_of(build: Callable[[], nn.Module]) -> Job:
    return Job(
        layers=[build] * LAYERS,
        dataset=[(torch.ones(1), torch.ones(1))] * 16,
        loss=lambda output, _: (output.sum(), 1),
        optimizer=lambda named: torch.optim.SGD([parameter for _, parameter in named]),
        global_batch=16,
        micro_batch=1,
        steps=10,
    )


PROFILE = JobProfile(
    (LayerProfile("Table", Cost(SIZE, 0, 0), 4, 4, 0.001, 0.002),) * LAYERS,
    (),
    data_order(job_of(Table)),
    10,
    None,
    {},
    0,
)
FULL = int(Costs(PROFILE).worker_memory([(0, 3, 1)]))
"""The memory of a worker that three layers fill."""


def pipeline(*groups: Sequence[str]) -> Layout:
    each = LAYERS // len(groups)
    chunks = tuple(Chunk(stage * each, (stage + 1) * each, stage, 1) for stage in range(len(groups)))
    return Layout(
        chunks, tuple(map(tuple, groups)), tuple((16 // len(group),) * len(group) for group in groups), "1f1b"
    )


def moves(old: Layout, new: Layout) -> tuple[m.Transfer, ...]:
    pairs = [(index, old.holders([index]), new.holders([index])) for index in range(LAYERS)]
    return tuple(
        m.Transfer(str(i), have[0], worker) for i, have, need in pairs for worker in need if worker not in have
    )


class Fleet:
    def __init__(self, stack: ExitStack, folder: Path) -> None:
        self._stack, self._store = stack, open_store(str(folder))
        self.trainers: dict[str, Trainer] = {}
        self.most_layers: dict[str, int] = defaultdict(int)
        """By worker, the most layers that it has had in memory at once."""
        self.on_build = lambda: None
        self.generation, self.digests = 0, dict[str, Digests]()

    def start(self, layout: Layout, others: Sequence[str] = (), memory: int = FULL) -> None:
        for name in (*layout.workers, *others):
            self._add(name, memory)
        for outcome in self.assign(layout, ()):
            self.digests |= outcome.state_hashes.digests

    def quiesce(self) -> None:
        self.generation += 1
        for trainer in self.trainers.values():
            trainer.transport.begin(self.generation)

    def assign(self, layout: Layout, transfers: tuple[m.Transfer, ...]) -> list[Outcome]:
        self.quiesce()
        seq, addresses = (
            m.SequenceNumber(self.generation, 1),
            {w: t.transport.address for w, t in self.trainers.items()},
        )
        command = m.Assign(seq, m.RecentHistory(), layout, addresses, 0, dict(self.digests), transfers)
        for trainer in self.trainers.values():
            trainer.perform(Stop(seq, discard=False))
        with ThreadPoolExecutor(len(self.trainers)) as threads:
            loads = [threads.submit(trainer.perform, Load(seq, command)) for trainer in self.trainers.values()]
            try:
                return [load.result(PATIENCE) for load in loads]
            finally:
                self.quiesce()

    def _add(self, name: str, memory: int) -> None:
        def build() -> nn.Module:
            self.on_build()
            alive.add(layer := Table())
            self.most_layers[name] = max(self.most_layers[name], len(alive))
            return layer

        alive, stack = weakref.WeakSet[nn.Module](), self._stack
        file, config = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto")
        settings = Settings(file, "", 1, config, memory, 60.0, Cadence(), "zeromq")
        transport = Transport(stack.enter_context(network_of(KEYS)), name, 60.0)
        agent, _ = map(stack.enter_context, socket.socketpair())
        stack.callback((writer := Writer(self._store, name, lambda _: None, 60.0)).close, 60.0)
        replica = Replica(empty_model(job_of(build)), PROFILE, Numerics())
        reader, checks = CheckpointReader(self._store, 60.0), SpotChecks(PROFILE, transport, agent, print)
        self.trainers[name] = Trainer(settings, replica, transport, ZeroMQBackend(transport), reader, writer, checks)


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    with ExitStack() as stack:
        yield Fleet(stack, tmp_path)


def assert_loaded(fleet: Fleet, layout: Layout, outcomes: list[Outcome]) -> None:
    assert [outcome.problem for outcome in outcomes] == [None] * len(outcomes)
    for worker in layout.workers:
        held = fleet.trainers[worker].replica.model.digests()
        assert all(held[str(i)] == fleet.digests[str(i)] for i in layout.layers_of(layout.stage_of(worker)))


@pytest.mark.parametrize("builds", range(LAYERS))
def test_a_quiesce_loses_nothing_that_full_workers_are_trading(fleet: Fleet, builds: int) -> None:
    old, new, left = pipeline("a", "b"), pipeline("b", "a"), threading.Semaphore(builds)
    fleet.start(old)
    fleet.on_build = lambda: None if left.acquire(blocking=False) else fleet.quiesce()
    outcomes = fleet.assign(new, moves(old, new))
    assert {name: held for outcome in outcomes for name, held in outcome.state_hashes.digests.items()} == fleet.digests


def test_full_workers_that_trade_in_a_ring_hold_one_more_layer_at_most(fleet: Fleet) -> None:
    old, new = pipeline("a", "b"), pipeline("b", "a")
    fleet.start(old)
    assert_loaded(fleet, new, fleet.assign(new, moves(old, new)))
    assert max(fleet.most_layers.values()) <= 4


def test_a_full_worker_in_no_ring_takes_a_layer_only_when_it_has_room(fleet: Fleet) -> None:
    old, new = pipeline("a", "b"), pipeline("b", "c")
    fleet.start(old, others="c")
    assert_loaded(fleet, new, fleet.assign(new, moves(old, new)))
    assert fleet.most_layers == dict.fromkeys("abc", 3)


def test_a_worker_with_room_keeps_what_it_has_handed_over(fleet: Fleet) -> None:
    old, new = pipeline("a", "b"), pipeline("b", "a")
    fleet.start(old, memory=1 << 30)
    assert all(outcome.state_hashes.digests == fleet.digests for outcome in fleet.assign(new, moves(old, new)))


def test_little_is_on_its_way_however_many_workers_receive(fleet: Fleet, monkeypatch: pytest.MonkeyPatch) -> None:
    """All connections share the sender's link, and a receiver hears nothing until a whole frame has arrived."""
    old, new, on_its_way = pipeline("a"), pipeline("abcdefgh"), [0]
    send, take, lock = Transport.send, Transport.take, threading.Lock()

    def count(key: Any, tensors: Any, sign: int) -> None:
        with lock:
            on_its_way.append(on_its_way[-1] + sign * (key[0] == "state") * sum(tensor.nbytes for tensor in tensors))

    def sending(
        own: Transport, generation: int, peer: str, key: Any, tensors: Any = (), *rest: Any, **named: Any
    ) -> None:
        count(key, tensors, 1)
        send(own, generation, peer, key, tensors, *rest, **named)

    def taking(own: Transport, generation: int, key: Any, device: torch.device) -> Any:
        count(key, (message := take(own, generation, key, device)).tensors, -1)
        return message

    fleet.start(old, others="bcdefgh", memory=1 << 30)
    monkeypatch.setattr(Transport, "send", sending)
    monkeypatch.setattr(Transport, "take", taking)
    assert_loaded(fleet, new, fleet.assign(new, moves(old, new)))
    assert 0 < max(on_its_way) <= 8 * MIB


@pytest.mark.parametrize(("memory", "goes_on"), [(FULL, False), (1 << 30, True)])
def test_the_run_waits_for_a_silent_worker_that_may_have_the_only_copy(memory: int, goes_on: bool) -> None:
    """Worker b reports the layers that it had before the move until it has loaded, though c may have them by now."""
    old, new, some = pipeline("a", "b"), pipeline("b", "c"), Digests("", "")
    held = {"a": "012", "b": "345", "c": ""}
    live = {
        worker: SimpleNamespace(
            state_hashes=m.StateHashes(1, dict.fromkeys(names, some)), peer=m.Peer(worker, "", 1, "", memory)
        )
        for worker, names in held.items()
    }
    command = m.Assign(m.SequenceNumber(1, 1), m.RecentHistory(), new, {}, 1, {}, moves(old, new))
    parts = Mock(profile=PROFILE, deadline=5, generation=1, live=live, decisions={}, usable=list)
    current: Any = SimpleNamespace(command=command, members=set(held))
    assert Recovery(parts, parts, parts, parts, parts).can_do_without({"c"}, current, 1) == goes_on


def test_a_holder_with_room_keeps_what_its_replica_is_to_hand_over(fleet: Fleet) -> None:
    """That replica may die before anyone has it."""
    first, old, new = pipeline("a"), pipeline("ab"), pipeline("b", "c")
    fleet.start(first, others="bc", memory=1 << 30)
    fleet.assign(old, moves(first, old))
    outcomes = fleet.assign(new, tuple(m.Transfer(name, "a", "c") for name in "345"))
    assert_loaded(fleet, new, outcomes)
    assert fleet.trainers["b"].replica.state_hashes.digests == fleet.digests
