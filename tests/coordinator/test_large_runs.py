"""Regression tests for problems found on 64 hosts and with 1,000 workers, each reduced to a small case."""

import dataclasses
import math
import queue
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from unittest.mock import MagicMock, Mock

import msgspec
import pytest
import torch

from tests.support.loopback import KEYS, network_of
from tests.support.servers import eventually
from unbroken.agent.following.election_backoff import ElectionBackoff, backoff
from unbroken.checkpoint.shards import cut
from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.settings import Cadence
from unbroken.comm.sockets import Codec, encode
from unbroken.comm.transport import Transport
from unbroken.coordinator.balancer.speeds import Speeds
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.dispatcher import Dispatcher
from unbroken.coordinator.effects import Emit
from unbroken.coordinator.liveness import Liveness
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.events import Evicted, Process, Stepped
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import Digests
from unbroken.numerics.step_result import StepStats
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.protocol import WorkerProtocol

_LAYER = LayerProfile("Block", Cost(3 << 20, 1 << 20, 2 << 20), 1 << 20, 1 << 10, 0.1, 0.2)
_PROFILE = JobProfile((_LAYER,), (), DataOrder(10**4, 256, 1, 0, False), 100, None, {}, 100 << 20)
_STATE = m.StateHashes(3, {"0": Digests("a", "b")})


class LongStep:
    """A coordinator whose two workers are at the start of a step of 38 s."""

    def __init__(self) -> None:
        config = CoordinatorConfig(
            _PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, m.first_generation(2, 0), Process("host", 1)
        )
        self.coordinator, self._serial = Coordinator(config), 0
        self.coordinator.found(None)
        layout = Layout((Chunk(0, 1, 0, 1),), (("a", "b"),), ((128, 128),), "1f1b")
        for answer in (m.Inventory(None, None, m.RecentHistory(), layout), m.Done()):
            for worker in "ab":
                self.report(worker, answer, _STATE)
        assert isinstance(self.coordinator.command, m.Work)

    def report(self, worker: str, answer: m.Inventory | m.Vote | m.Done | None, state_hashes: m.StateHashes) -> None:
        self._serial += 1
        learner, peer = self.coordinator.catch_up.learners.get(worker), m.Peer(worker, worker, 1, worker, 1 << 30)
        seq = learner.command.seq if learner else self.coordinator.command.seq
        self.coordinator.hear(m.Report(peer, self._serial, seq, answer, state_hashes, None, None, (), (), "", False))

    def tick(self) -> None:
        for reading in (0.0, 0.1):
            self.coordinator.tick(reading, reading)


def test_a_long_step_is_restarted_when_many_workers_arrive() -> None:
    run = LongStep()
    for worker in "cdefgh":
        run.report(worker, None, m.StateHashes())
    run.tick()
    assert isinstance(run.coordinator.command, m.Quiesce)


def test_a_ready_newcomer_joins_when_a_long_step_ends() -> None:
    run = LongStep()
    run.report("c", None, m.StateHashes())
    run.tick()
    assert isinstance(run.coordinator.command, m.Work) and run.coordinator.catch_up.learners["c"].command.activations
    run.report("c", m.Done(), m.StateHashes())
    stats = StepStats({}, {}, {"0": 1.0}, True, True, None)
    for worker, batches in (("a", range(128)), ("b", range(128, 256))):
        own = {"losses": dict.fromkeys(batches, (1.0, 1.0)), "examples": {batch: (batch,) for batch in batches}}
        run.report(worker, m.Vote(msgspec.structs.replace(stats, **own), 38.0), _STATE)
    assert isinstance(run.coordinator.command, m.Quiesce) and "c" in run.coordinator.round.members


@pytest.mark.parametrize(("workers", "seconds"), [(2, 0.5), (18, 1.42), (64, 0.5)])
def test_a_start_waits_for_more_hosts_only_as_long_as_one_more_pays(workers: int, seconds: float) -> None:
    membership = Membership(5)
    rendezvous = Rendezvous(
        CoordinatorConfig(_PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, 0, Process("host", 1), settle=0.5),
        membership,
    )
    for membership.now in (seconds - 0.05, seconds + 0.05):
        assert rendezvous.should_wait(set(map(str, range(workers))), None, state_is_held=False) == (
            membership.now < seconds
        )


def _error_after(steps: int, spread: float) -> float:
    """The error of the speed estimates of 64 workers whose step times vary by 7%."""
    draw, speeds = random.Random(0), Speeds(_PROFILE, 5)
    truth = {str(worker): draw.gauss(0, spread) for worker in range(64)}
    layout = Layout((Chunk(0, 1, 0, 1),), (tuple(truth),), ((4,) * 64,), "1f1b")
    for step in range(steps):
        speeds.observe(layout, {w: math.exp(draw.gauss(-speed, 0.07)) for w, speed in truth.items()}, step)
    return math.sqrt(sum((math.log(speeds.of(w)) - speed) ** 2 for w, speed in truth.items()) / 64)


def test_two_steps_show_the_speeds_of_many_workers() -> None:
    assert _error_after(2, spread=0.18) < 0.07


def test_noise_alone_is_not_taken_for_their_speeds() -> None:
    assert _error_after(30, spread=0) < 0.03


def test_a_decision_travels_without_the_examples_and_the_history_has_them() -> None:
    run, loaded = LongStep(), tuple(range(256, 0, -1))
    for worker, batches in (("a", range(128)), ("b", range(128, 256))):
        stats = StepStats(
            dict.fromkeys(batches, (1.0, 1.0)), {b: (loaded[b],) for b in batches}, {"0": 1.0}, True, True, None
        )
        run.report(worker, m.Vote(stats, 38.0), _STATE)
    for worker in "ab":
        run.report(worker, None, m.StateHashes(4, _STATE.digests))
    run.coordinator.commit.quiesce()
    emitted = [effect.event for effect in run.coordinator.effects() if isinstance(effect, Emit)]
    assert [event.examples for event in emitted if isinstance(event, Stepped)] == [loaded]
    assert run.coordinator.command.history.steps and len(encode(run.coordinator.command)) < 500


def test_a_large_dp_group_checkpoints_a_small_stage_in_few_shards() -> None:
    states = {"0": {f"0.{number}": torch.zeros(1000) for number in range(200)}}
    shares = cut(states, 125)
    assert sum(map(bool, shares)) == 16 and sum(len(shard["0"]) for share in shares for shard in share) == 200


def test_in_a_large_run_a_new_peer_has_longer_to_answer_than_one_that_has_answered() -> None:
    with network_of(KEYS) as network:
        transport, peer = Transport(network, "a", 5), Transport(network, "b", 5)
        transport.timeout_scale = timings.timeout_scale(1000)
        for _ in range(2):
            transport.connect(0, {}, ())
            transport.connect(0, {"b": peer.address, "c": "127.0.0.1:1"}, "bc")
        eventually(
            lambda: transport.ping() or peer.receive(0) or transport.receive(0) or transport._heard["b"] == 0,
            "an answer",
        )
        transport._connections.receive = list  # Nothing more arrives.
        for now, unreachable in ((2.9, ()), (3.1, ("b",)), (3.6, ("b", "c"))):
            transport.receive(now)
            assert transport.unreachable() == unreachable


def test_few_hosts_of_a_large_run_stand_for_election_and_the_rest_ask_etcd_in_turns() -> None:
    backoffs = [backoff(1000, host / 1000, True, 5) for host in range(1000)]
    assert [sum(one.candidacy_delay < seconds for one in backoffs) for seconds in (1.5, 2.5, 5)] == [8, 32, 128]
    assert sum(1 / one.poll_interval for one in backoffs) < 500
    assert max(Counter(int(one.first_poll * 10) for one in backoffs).values()) <= 41
    assert backoff(1000, 0.5, False, 5) == backoff(64, 0.5, True, 5) == ElectionBackoff()
    assert backoff(1000, 0.5, True, 5, is_watcher=True).candidacy_delay < min(one.candidacy_delay for one in backoffs)


@pytest.mark.parametrize(("here", "seconds"), [(300, 5), (990, 1.25)])
def test_a_successor_waits_out_gaps_in_a_large_run(here: int, seconds: float) -> None:
    membership, workers = Membership(5), tuple(map(str, range(1000)))
    rendezvous = Rendezvous(
        CoordinatorConfig(_PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, 0, Process("host", 1), vacancy=2),
        membership,
    )
    membership.world_size, layout = 1000, Layout((Chunk(0, 1, 0, 1),), (workers,), ((1,) * 1000,), "1f1b")
    for membership.now in (seconds - 0.05, seconds + 0.05):
        assert rendezvous.should_wait(set(workers[:here]), layout, state_is_held=True) == (membership.now < seconds)


def _report(worker: str, serial: int, **fields: object) -> m.Report:
    peer = m.Peer(worker, worker, 1, worker, 1 << 30)
    report = m.Report(peer, serial, m.SequenceNumber(1, 1), None, _STATE, None, None, (), (), "", False)
    return msgspec.structs.replace(report, **fields)


@pytest.mark.parametrize("vacancy", [0.1, 2.6])
@pytest.mark.parametrize(
    ("was_watcher", "ticks"),
    [
        (True, 100),
        (False, 189),
        pytest.param(
            False,
            100,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/late-or-false-evictions.md"
            ),
        ),
    ],
)
def test_a_successor_evicts_on_time_while_a_large_run_still_gathers(
    vacancy: float, was_watcher: bool, ticks: int
) -> None:
    _expect_evictions_while_gathering(vacancy, was_watcher, ticks)


def test_so_does_one_on_the_host_of_the_last_coordinator() -> None:
    _expect_evictions_while_gathering(0.1, was_watcher=False, ticks=100, has_open_paths=True)


def test_a_host_without_workers_that_is_no_watcher_stands_after_the_watchers() -> None:
    watcher, spare = backoff(1000, 0.5, True, 5, is_watcher=True), backoff(1000, 0.5, False, 5, has_cold_paths=True)
    assert watcher.candidacy_delay < spare.candidacy_delay <= backoff(1000, 0, True, 5).candidacy_delay


def _expect_evictions_while_gathering(
    vacancy: float, was_watcher: bool, ticks: int, has_open_paths: bool = False
) -> None:
    """The watchers see all but 1, and lose 2 at the election. 3 never finds the coordinator. The rest arrive slowly."""
    generation, workers = m.first_generation(2, 0), tuple(map(str, range(1000)))
    config = CoordinatorConfig(_PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, generation, Process("", 1), agent="a")
    coordinator = Coordinator(dataclasses.replace(config, vacancy=vacancy, has_open_paths=has_open_paths))
    inventory = m.Inventory(
        None, None, m.RecentHistory(), Layout((Chunk(0, 1, 0, 1),), (workers,), ((1,) * 1000,), "1f1b")
    )
    evicted = {}
    for tick in range(ticks):
        coordinator.tick(now := tick / 20, now)
        seen = dict.fromkeys(workers, now) | {"1": -vacancy, "2": 0}
        sightings = m.Sightings(now, {worker: m.Sighting(0, False, time) for worker, time in seen.items()})
        heartbeat = m.HostHeartbeat("a", 0, m.SequenceNumber(0, 0), watcher_address="a:1", watchers={"a": "a:1"})
        if not was_watcher:
            heartbeat = m.HostHeartbeat("host", 0, m.SequenceNumber(0, 0))
        stamp = m.Stamp(generation, now) if tick or not was_watcher else None
        coordinator.hear_host(msgspec.structs.replace(heartbeat, sightings=sightings, stamp=stamp))
        coordinator.hear(_report("0", tick + 1, seq=coordinator.command.seq, answer=inventory))
        for worker in workers[4 : 4 + 12 * tick]:
            coordinator.hear(_report(worker, tick + 1, seq=coordinator.command.seq))
        emitted = [effect.event for effect in coordinator.effects() if isinstance(effect, Emit)]
        evicted |= {event.worker: now for event in emitted if isinstance(event, Evicted)}
    assert list(evicted) == ["1", "2", "3"] and vacancy + evicted["1"] < 4.3 and evicted["2"] < 4.3 < evicted["3"]


@pytest.mark.parametrize("world_size", [2, 256, 512, 1000])
def test_cuts_are_found_within_the_deadline_at_any_size(world_size: int) -> None:
    """From time 0, `a` hears no replies, though its reports arrive. A new link from `b` to `c` never comes up."""
    membership, beat, found = Membership(5), timings.heartbeat(5, world_size), {}
    membership.world_size = world_size
    for tick in range(96):
        membership.now = tick / 20
        if tick % math.ceil(20 * beat) == 0:
            membership.hear(_report("a", tick + 1, coordinator_silence=membership.now), needed=False)
        membership.hear(_report("b", tick + 1, unreachable=("c",) if membership.now >= 3.5 else ()), needed=False)
        membership.hear(_report("c", tick + 1), needed=False)
        found = membership.stalled() | membership.cut_off("bc", lambda _: 0)
    assert found.keys() == {"a", "c"}


def test_a_report_that_a_cut_delayed_does_not_postpone_an_eviction() -> None:
    """At time 0, `a` reports and freezes. That report arrives 3 s later, and looks fresh."""
    membership = Membership(5)
    for serial, membership.now in enumerate((0, 3), 1):
        membership.hear(_report("a", serial, stamp=m.Stamp(1, 0)), needed=False)
    for membership.now, evicted in ((4.5, set()), (4.9, {"a"})):
        assert membership.stalled().keys() == evicted


@pytest.mark.parametrize("hosts", [101, 512, 1000])
def test_a_large_run_can_elect_and_gather_before_the_silent_are_due(hosts: int) -> None:
    deputy, other = backoff(hosts, 0, True, 5), backoff(hosts, 0.3, True, 5)
    assert 2 * timings.doubt_seconds(5, hosts) + deputy.candidacy_delay <= 2.5
    assert timings.doubt_seconds(5, hosts) + other.first_poll < 4


@pytest.mark.parametrize(("busy", "evicted"), [(1.0, True), (0.0, False)])
def test_a_coordinators_own_work_counts_as_time_and_its_freezes_do_not(busy: float, evicted: bool) -> None:
    run = LongStep()
    for reading in range(6):
        run.coordinator.tick(reading, reading, busy)
        run.report("a", None, _STATE)
    assert run.coordinator.membership.live.keys() == ({"a"} if evicted else {"a", "b"})


@pytest.mark.parametrize(("late_hosts", "patience"), [(2, 1.75), (3, 3.5)])
def test_a_large_run_suspects_later_while_several_hosts_are_late(late_hosts: int, patience: float) -> None:
    membership, workers = Membership(5), [f"host{n}-0-0-0" for n in range(300)]
    protocols = {worker: WorkerProtocol(m.Peer(worker, worker, 1, worker, 1)) for worker in workers}
    for membership.now, heard in ((0, workers), (1.5, workers[:late_hosts])):
        for worker in heard:
            membership.hear(protocols[worker].report(), needed=False)
    for membership.now, suspects in ((patience - 0.05, set()), (patience + 0.05, {workers[-1]})):
        assert membership.unresponsive(workers[-1:]) == suspects
    membership.now = 4.05
    assert membership.stalled().keys() == set(workers[late_hosts:])


@pytest.mark.parametrize("backlog", [0, 1000])
def test_a_busy_coordinator_reads_the_waiting_reports_before_it_evicts(backlog: int) -> None:
    """Each turn takes 1.5 s. Both workers' reports cross a command twice. Then `a` takes it, and `b` does not."""
    run, waiting, serials = LongStep(), list[tuple[bytes, bytes]](), count(100)
    listener = MagicMock(receive=lambda most: [waiting.pop(0) for _ in waiting[:most]])
    dispatcher = Dispatcher(Mock(routes=m.RouteTable(), hosts=1), run.coordinator, Mock(), listener, "here")
    dispatcher.tick(0.0, time.time, busy=0.0)
    old = run.coordinator.command.seq
    run.coordinator.commit.quiesce()
    for now, taken_by_a in ((1.5, old), (3.0, old), (4.5, old), (6.0, run.coordinator.command.seq)):
        waiting += [(b"c", b"junk")] * (backlog if taken_by_a != old else 0)
        for worker, seq in (("a", taken_by_a), ("b", old)):
            waiting.append((worker.encode(), encode(_report(worker, next(serials), seq=seq))))
        dispatcher.tick(now, time.time, busy=1.5)
        dispatcher.take_messages(now)
    assert len(waiting) >= backlog // 2, "a turn must be short, since no relay is answered before its end"
    for turn in range(1, 50):
        dispatcher.tick(now + turn / 100, time.time, busy=0.01)
        dispatcher.take_messages(now + turn / 100)
    assert run.coordinator.membership.live.keys() == {"a"}


def test_no_dial_gets_ahead_of_a_heartbeat() -> None:
    """The network thread wakes during the first of a new layout's dials, and must wait for only that one."""
    with network_of(KEYS) as network, ThreadPoolExecutor(1) as training:
        transport, dialled = Transport(network, "a", 5), queue.SimpleQueue[str]()
        addresses, is_first = dict.fromkeys("bcd", "127.0.0.1:1"), iter([True])

        def dial(name: str, address: str) -> None:
            if next(is_first, False):
                transport.right_of_way.acquire()
            dialled.put(name)

        transport._connections.dial = dial
        connecting = training.submit(transport.connect, 0, addresses, addresses)
        dialled.get()
        transport.receive(0)
        further_dials = dialled.qsize()
        transport.right_of_way.release()
        connecting.result()
        assert further_dials == 0 and transport.watched == set("bcd")


@pytest.mark.parametrize("starved_seconds", [3, 4.5, 6])
@pytest.mark.parametrize("turn_seconds", [0.5, 0.7, 1.1])
def test_a_starved_coordinator_blames_no_worker_for_its_own_late_answers(
    turn_seconds: float, starved_seconds: float
) -> None:
    """From second 2 on its turns are long, and reports pile up. Worker 0 stalls when that ends."""
    config = CoordinatorConfig(
        _PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, m.first_generation(2, 0), Process("host", 1)
    )
    coordinator, workers, serials = Coordinator(config), list(map(str, range(260))), count(1)
    waiting, answers = list[tuple[bytes, bytes]](), list[tuple[bytes, bytes]]()
    listener = MagicMock(receive=lambda most: [waiting.pop(0) for _ in waiting[:most]])
    listener.send, listener.__contains__ = lambda *answer: answers.append(answer), lambda *_: True
    dispatcher = Dispatcher(Mock(routes=m.RouteTable(), hosts=1), coordinator, Mock(), listener, "here")
    heard: dict[str, tuple[float, m.Stamp | None]] = dict.fromkeys(workers, (0.0, None))
    codec, turn_began, recovery = Codec[m.Ping](m.Ping), 0.0, 2 + starved_seconds
    for tick in range(round(20 * (recovery + 4.6))):
        now = tick / 20
        if not 2 < now < min(turn_began + turn_seconds - 0.01, recovery):
            heard |= {route.decode(): (now, ping.stamp) for route, data in answers if (ping := codec.decode(data))}
            answers.clear()
            for _ in range(1 if 2 <= now < recovery else 1 + len(waiting) // 16):
                dispatcher.tick(now, time.time, busy=now - turn_began)
                dispatcher.take_messages(now)
                turn_began = now
            dispatcher.flush(now, at_once=False)
        for worker in workers[tick % 10 :: 10]:
            state = {"seq": coordinator.command.seq, "coordinator_silence": now - heard[worker][0]}
            if worker != "0" or now < recovery:
                report = _report(worker, next(serials), stamp=heard[worker][1], **state)
                waiting.append((worker.encode(), encode(report)))
        assert coordinator.membership.liveness.workers(Liveness.EVICTED) <= {"0"}
    assert coordinator.membership.liveness.of("0") is Liveness.EVICTED
