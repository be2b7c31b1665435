"""What the first runs on 64 hosts and with 1,000 workers found, each as a small case."""

import math
import random
from collections import Counter

import msgspec
import pytest
import torch

from tests.loopback import KEYS, network_of
from tests.servers import eventually
from unbroken.coordinator.effects import Emit
from unbroken.coordinator.machine import Charter, Coordinator
from unbroken.coordinator.muster import Muster
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.speeds import Speeds
from unbroken.events import Evicted, Process, Stepped
from unbroken.exact.digests import Digests
from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.exact.verdict import Tally
from unbroken.host.manners import Manners, manners
from unbroken.plan.layout import Layout, Span
from unbroken.plan.wishes import Wishes
from unbroken.saves.shards import share_of
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.settings import Cadence
from unbroken.wire.sockets import encode
from unbroken.worker.mail import Mail

_LAYER = LayerFacts("Block", Cost(3 << 20, 1 << 20, 2 << 20), 1 << 20, 1 << 10, 0.1, 0.2)
_FACTS = Facts((_LAYER,), (), DataOrder(10**4, 256, 1, 0, False), 100, None, {}, 100 << 20)
_STATE = m.Holding(3, {"0": Digests("a", "b")})


class Room:
    """A coordinator whose two workers are at the start of a step of 38 s."""

    def __init__(self) -> None:
        charter = Charter(_FACTS, Wishes(), Cadence(50), 5, 1 << 30, m.first_generation(2, 0), Process("host", 1))
        self.machine, self._serial = Coordinator(charter), 0
        self.machine.found(None)
        layout = Layout((Span(0, 1, 0, 1),), (("a", "b"),), ((128, 128),), "1f1b")
        for answer in (m.Inventory(None, None, m.News(), layout), m.Done()):
            for worker in "ab":
                self.say(worker, answer, _STATE)
        assert isinstance(self.machine.order, m.Work)

    def say(self, worker: str, answer: m.Inventory | m.Vote | m.Done | None, holding: m.Holding) -> None:
        self._serial += 1
        course, peer = self.machine.placement.school.courses.get(worker), m.Peer(worker, worker, 1, worker, 1 << 30)
        turn = course.order.turn if course else self.machine.order.turn
        self.machine.hear(m.Report(peer, self._serial, turn, answer, holding, None, None, (), (), "", False))

    def tick(self) -> None:
        for reading in (0.0, 0.1):
            self.machine.tick(reading, reading)


def test_a_long_step_is_begun_again_when_a_crowd_comes() -> None:
    room = Room()
    for worker in "cdefgh":
        room.say(worker, None, m.Holding())
    room.tick()
    assert isinstance(room.machine.order, m.Halt)


def test_a_ready_newcomer_joins_when_a_long_step_ends() -> None:
    room = Room()
    room.say("c", None, m.Holding())
    room.tick()
    assert isinstance(room.machine.order, m.Work) and room.machine.placement.school.courses["c"].order.activations
    room.say("c", m.Done(), m.Holding())
    tally = Tally({}, {}, {"0": 1.0}, True, True, None)
    for worker, batches in (("a", range(128)), ("b", range(128, 256))):
        own = {"losses": dict.fromkeys(batches, (1.0, 1.0)), "examples": {batch: (batch,) for batch in batches}}
        room.say(worker, m.Vote(msgspec.structs.replace(tally, **own), 38.0), _STATE)
    assert isinstance(room.machine.order, m.Halt) and "c" in room.machine.team.members


@pytest.mark.parametrize(("workers", "seconds"), [(2, 0.5), (18, 1.42), (64, 0.5)])
def test_a_start_waits_for_more_hosts_only_as_long_as_one_more_pays(workers: int, seconds: float) -> None:
    roster = Roster(5)
    muster = Muster(Charter(_FACTS, Wishes(), Cadence(50), 5, 1 << 30, 0, Process("host", 1), settle=0.5), roster)
    for roster.now in (seconds - 0.05, seconds + 0.05):
        assert muster.should_wait(set(map(str, range(workers))), None, whole=False) == (roster.now < seconds)


def _error_after(steps: int, spread: float) -> float:
    """Of the beliefs about 64 workers whose steps vary by 7%."""
    draw, speeds = random.Random(0), Speeds(_FACTS, 5)
    truth = {str(worker): draw.gauss(0, spread) for worker in range(64)}
    layout = Layout((Span(0, 1, 0, 1),), (tuple(truth),), ((4,) * 64,), "1f1b")
    for step in range(steps):
        speeds.observe(layout, {w: math.exp(draw.gauss(-speed, 0.07)) for w, speed in truth.items()}, step)
    return math.sqrt(sum((math.log(speeds.of(w)) - speed) ** 2 for w, speed in truth.items()) / 64)


def test_two_steps_show_the_speeds_of_many_workers() -> None:
    assert _error_after(2, spread=0.18) < 0.07


def test_noise_alone_is_not_taken_for_their_speeds() -> None:
    assert _error_after(30, spread=0) < 0.03


def test_a_decision_travels_without_the_examples_and_the_history_has_them() -> None:
    room, loaded = Room(), tuple(range(256, 0, -1))
    for worker, batches in (("a", range(128)), ("b", range(128, 256))):
        tally = Tally(
            dict.fromkeys(batches, (1.0, 1.0)), {b: (loaded[b],) for b in batches}, {"0": 1.0}, True, True, None
        )
        room.say(worker, m.Vote(tally, 38.0), _STATE)
    for worker in "ab":
        room.say(worker, None, m.Holding(4, _STATE.digests))
    room.machine.halt()
    emitted = [effect.event for effect in room.machine.effects() if isinstance(effect, Emit)]
    assert [event.examples for event in emitted if isinstance(event, Stepped)] == [loaded]
    assert room.machine.order.news.steps and len(encode(room.machine.order)) < 500


def test_a_large_pool_saves_a_small_stage_in_few_shards() -> None:
    states = {"0": {f"0.{number}": torch.zeros(1000) for number in range(200)}}
    shares = [share_of(states, place, 125) for place in range(125)]
    assert sum(map(bool, shares)) == 16 and sum(len(share["0"]) for share in shares if share) == 200


def test_in_a_crowd_a_new_peer_has_longer_to_answer_than_one_that_has_answered() -> None:
    with network_of(KEYS) as network:
        mail, peer = Mail(network, "a", 5), Mail(network, "b", 5)
        mail.slack = timings.slack(1000)
        for _ in range(2):
            mail.connect(0, {}, ())
            mail.connect(0, {"b": peer.address, "c": "127.0.0.1:1"}, "bc")
        eventually(lambda: mail.ping() or peer.receive(0) or mail.receive(0) or mail._heard["b"] == 0, "an answer")
        mail.inbox.close()
        mail._inboxes = []
        for now, unheard in ((2.9, ()), (3.1, ("b",)), (3.6, ("b", "c"))):
            mail.receive(now)
            assert (mail.unheard(), mail.hears()) == (unheard, () if unheard else ("b",))


def test_few_of_a_crowd_stand_for_election_and_the_rest_ask_etcd_in_turns() -> None:
    crowd = [manners(1000, host / 1000, True, 5) for host in range(1000)]
    assert sum(one.turn < 5 for one in crowd) == 8 and sum(1 / one.between_looks for one in crowd) < 500
    assert max(Counter(int(one.first_look * 10) for one in crowd).values()) <= 41
    assert manners(1000, 0.5, False, 5) == manners(64, 0.5, True, 5) == Manners()


@pytest.mark.parametrize(("here", "seconds"), [(300, 5), (990, 1.25)])
def test_a_successor_waits_out_gaps_in_a_crowd(here: int, seconds: float) -> None:
    roster, workers = Roster(5), tuple(map(str, range(1000)))
    muster = Muster(Charter(_FACTS, Wishes(), Cadence(50), 5, 1 << 30, 0, Process("host", 1), vacancy=2), roster)
    roster.crowd, layout = 1000, Layout((Span(0, 1, 0, 1),), (workers,), ((1,) * 1000,), "1f1b")
    for roster.now in (seconds - 0.05, seconds + 0.05):
        assert muster.should_wait(set(workers[:here]), layout, whole=True) == (roster.now < seconds)


def _report(worker: str, serial: int, **fields: object) -> m.Report:
    peer = m.Peer(worker, worker, 1, worker, 1 << 30)
    report = m.Report(peer, serial, m.Turn(1, 1), None, _STATE, None, None, (), (), "", False)
    return msgspec.structs.replace(report, **fields)


@pytest.mark.parametrize("vacancy", [0.1, 2.6])
def test_a_successor_evicts_on_time_while_a_crowd_still_gathers(vacancy: float) -> None:
    """0 reports, and hears all but 1. It stops hearing 2, which stalls later. 3 never finds us. The rest trickle in."""
    generation, workers = m.first_generation(2, 0), tuple(map(str, range(1000)))
    machine = Coordinator(
        Charter(_FACTS, Wishes(), Cadence(50), 5, 1 << 30, generation, Process("", 1), vacancy=vacancy)
    )
    inventory = m.Inventory(None, None, m.News(), Layout((Span(0, 1, 0, 1),), (workers,), ((1,) * 1000,), "1f1b"))
    evicted = {}
    for tick in range(100):
        machine.tick(now := tick / 20, now)
        hears = workers[2 if now < 4.1 else 3 :]
        machine.hear(_report("0", tick + 1, turn=machine.order.turn, answer=inventory, hears=hears))
        for worker in workers[4 : 4 + 12 * tick]:
            machine.hear(_report(worker, tick + 1, turn=machine.order.turn))
        emitted = [effect.event for effect in machine.effects() if isinstance(effect, Emit)]
        evicted |= {event.worker: now for event in emitted if isinstance(event, Evicted)}
    assert list(evicted) == ["1", "2", "3"] and vacancy + evicted["1"] < 4.3 and evicted["2"] < 4.3 < evicted["3"]


@pytest.mark.parametrize("crowd", [2, 256, 512, 1000])
def test_cuts_are_found_within_the_deadline_at_any_size(crowd: int) -> None:
    """At 0, `a` stops hearing us, though its reports get through. A new link from `b` to `c` never comes up."""
    roster, beat, found = Roster(5), timings.heartbeat(5, crowd), {}
    roster.crowd = crowd
    for tick in range(96):
        roster.now = tick / 20
        if tick % math.ceil(20 * beat) == 0:
            roster.hear(_report("a", tick + 1, deaf=roster.now), needed=False)
        roster.hear(_report("b", tick + 1, unheard=("c",) if roster.now >= 3.5 else ()), needed=False)
        roster.hear(_report("c", tick + 1), needed=False)
        found = roster.stalled() | roster.cut_off("bc", lambda _: 0)
    assert found.keys() == {"a", "c"}


def test_a_report_that_lay_behind_a_cut_does_not_put_off_an_eviction() -> None:
    """At 0 `a` reports and freezes. That report arrives at 3, and looks fresh."""
    roster = Roster(5)
    for serial, roster.now in enumerate((0, 3), 1):
        roster.hear(_report("a", serial, stamp=m.Stamp(1, 0)), needed=False)
    for roster.now, evicted in ((4.5, set()), (4.9, {"a"})):
        assert roster.stalled().keys() == evicted


@pytest.mark.parametrize("hosts", [101, 512, 1000])
def test_a_crowd_can_elect_and_gather_before_the_silent_are_due(hosts: int) -> None:
    deputy, other = manners(hosts, 0, True, 5), manners(hosts, 0.3, True, 5)
    assert 2 * timings.doubt_seconds(5, hosts) + deputy.turn <= 2.5
    assert timings.doubt_seconds(5, hosts) + other.first_look < 4


@pytest.mark.parametrize(("busy", "evicted"), [(1.0, True), (0.0, False)])
def test_a_coordinators_own_work_counts_as_time_and_its_pauses_do_not(busy: float, evicted: bool) -> None:
    room = Room()
    for reading in range(6):
        room.machine.tick(reading, reading, busy)
        room.say("a", None, _STATE)
    assert room.machine.roster.live.keys() == ({"a"} if evicted else {"a", "b"})
