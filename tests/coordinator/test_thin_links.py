"""The real balancer and planner, on a model of a network in which some hosts' links are thin."""

import dataclasses
import math
import random
from collections import Counter
from collections.abc import Mapping

import pytest
from msgspec.structs import replace

from tests.plan.modelled_run import gpt
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import Membership
from unbroken.events import Process
from unbroken.plan.layout import Layout, LayoutConfig

FAST, THIN = 1e9, 5e6 / 8
_SUM_BYTES = 3_000_000
"""What a worker sends in a step's all-reduce."""
_DELAYED_ACK, _TICK, _DEADLINE = 0.04, 0.25, 5.0
Pair = tuple[str, str]


class Run:
    """Each host has one worker. A flow gets an equal share of the thinner of its two links."""

    def __init__(self, hosts: int, stages: int = 2, noise: float = 0.0) -> None:
        self.profile = gpt(8, 256, 8, 4 * hosts, (0.01, 0.02, 0.0))
        self.names = [f"h{number:04}-0-0" for number in range(hosts)]
        self.out, self.into = dict.fromkeys(self.names, FAST), dict.fromkeys(self.names, FAST)
        self.seconds: list[float] = []
        self.layouts = self.rounds = 0
        self.blamed: set[str] = set()
        self.membership, self._noise, self._draw = Membership(_DEADLINE), noise, random.Random(0)
        self._results: list[tuple[float, str, m.SpeedTestResult]] = []
        for name in self.names:
            peer = m.Peer(name, name, 0, f"{name}:1", 1 << 34)
            report = m.Report(peer, 1, m.SequenceNumber(0, 0), None, m.StateHashes(), None, None, (), (), "", False)
            self.membership.hear(report, False)
        flags = LayoutConfig(stages, stages, "1f1b"), Cadence(50), _DEADLINE, 1 << 34
        self._config = CoordinatorConfig(self.profile, *flags, 0, Process("", 1))
        self.balancer = Balancer(self._config, self.membership)
        self.balancer.layout = self.balancer.plan(dict.fromkeys(self.names, frozenset()))
        self.train(5)

    @property
    def layout(self) -> Layout:
        assert self.balancer.layout
        return self.balancer.layout

    @property
    def left_out(self) -> set[str]:
        return set(self.names) - set(self.layout.workers)

    def set_links(self, hosts: list[str], rate: float, ways: str = "out in") -> None:
        for way in ways.split():
            (self.out if way == "out" else self.into).update(dict.fromkeys(hosts, rate))

    def fail_over(self) -> None:
        decision = m.Decision(m.SequenceNumber(0, 1), None, 1.0, costs=self.balancer.measured_costs)
        layout, self.balancer = self.layout, Balancer(dataclasses.replace(self._config, generation=1), self.membership)
        self.balancer.inherit(layout, decision)

    def train(self, steps: int = 0, seconds: float = 0.0) -> None:
        last, end = len(self.seconds) + steps, self.membership.now + seconds
        while len(self.seconds) < last or self.membership.now < end:
            self._step()

    def _flows(self, sizes: Mapping[Pair, int]) -> dict[Pair, m.Flow]:
        sending, receiving = Counter(one for one, _ in sizes), Counter(other for _, other in sizes)
        flows = {}
        for (one, other), size in sizes.items():
            rate = min(self.out[one] / sending[one], self.into[other] / receiving[other])
            flows[one, other] = m.Flow(size, size / rate * (1 + self._noise * self._draw.random()) + _DELAYED_ACK)
        return flows

    def _step(self) -> None:
        layout, balancer, sizes = self.layout, self.balancer, {}
        for group in layout.dp_groups:
            for first in range(0, max(len(group) - 4, 1), 5):  # Rows of five to nine.
                row = group[first : first + 5 if first + 10 <= len(group) else None]
                sizes |= {(a, b): _SUM_BYTES // (len(row) - 1) for a in row for b in row if a != b}
        flows, busy = self._flows(sizes), layout.loads([layer.seconds for layer in self.profile.layers])
        slowness = 1 + self._noise * self._draw.random()
        self.seconds.append(slowness * max(busy.values()) + max((flow.seconds for flow in flows.values()), default=0))
        ticks = math.ceil(self.seconds[-1] / _TICK)
        for _ in range(ticks):
            self._tick(self.seconds[-1] / ticks)
        held: dict[str, dict[str, m.Flow]] = {worker: {} for worker in busy}
        for (one, other), flow in flows.items():
            held[one] |= {other: flow} if flow.seconds > 0.15 * self.seconds[-1] else {}
        balancer.observe({w: m.Vote(None, slowness * busy[w], held_flows=held[w]) for w in busy})
        if balancer.proposal and (proposal := balancer.take_proposal(self.names, len(self.seconds), False)):
            balancer.layout, self.layouts = proposal, self.layouts + (set(proposal.workers) != set(layout.workers))

    def _tick(self, seconds: float) -> None:
        balancer, live = self.balancer, self.membership.live
        self.membership.now += seconds
        for due, worker, result in self._results:
            if due <= self.membership.now:
                live[worker] = replace(live[worker], speed_test=result)
        if balancer.judge_links():
            self.blamed |= balancer.thin_links.workers().keys()
        if tests := balancer.thin_links.start_tests():
            flows = self._flows(
                {(w, peer): size for w, test in tests.items() for peer, (_, size) in test.peers.items()}
            )
            self._results, self.rounds = [], self.rounds + 1
            for worker, test in tests.items():
                own = {peer: flows[worker, peer] for peer in test.peers}
                due = self.membership.now + max(flow.seconds for flow in own.values())
                self._results.append((due, worker, m.SpeedTestResult(test.seq, own)))
        if not balancer.has_planned_for(set(self.names)):
            held = dict.fromkeys(self.names, frozenset[str]())
            for stage, group in enumerate(self.layout.dp_groups):
                held |= dict.fromkeys(group, frozenset(self.profile.layer_states(self.layout.layers_of(stage))))
            balancer.propose(held, set(self.layout.workers), len(self.seconds), has_learners=False)


@pytest.mark.parametrize("ways", ["out in", "out", "in"])
@pytest.mark.parametrize(("hosts", "stages"), [(3, 1), (4, 2), (6, 1), (6, 2), (9, 3)])
def test_a_thin_host_in_any_place_is_named_and_left_out_until_it_is_well(hosts: int, stages: int, ways: str) -> None:
    for place in range(hosts):
        run = Run(hosts, stages)
        victim = run.layout.workers[place]
        run.set_links([victim], THIN, ways)
        run.train(5)
        assert run.left_out == run.balancer.slow().keys() == {victim} and run.balancer.slow()[victim] <= 0.25
        run.train(seconds=40)
        run.set_links([victim], FAST)
        run.train(seconds=3 * _DEADLINE)
        assert (run.left_out, run.balancer.slow(), run.blamed, run.layouts) == (set(), {}, {victim}, 2)


@pytest.mark.parametrize(("hosts", "thin"), [(6, 2), (6, 3), (16, 5), (200, 1), (200, 20), (1000, 3)])
def test_several_thin_hosts_are_all_left_out_within_ten_steps(hosts: int, thin: int) -> None:
    run, draw = Run(hosts), random.Random(thin)
    victims = draw.sample(run.names, thin)
    for victim in victims:
        run.set_links([victim], THIN * draw.choice([1, 2]))
    run.train(10)
    assert run.left_out == run.blamed == set(victims)


@pytest.mark.parametrize(("hosts", "thin_in_a_group"), [(4, 1), (6, 2)])
def test_the_sound_hosts_are_found_even_if_every_flow_has_a_thin_end(hosts: int, thin_in_a_group: int) -> None:
    run = Run(hosts)
    victims = [worker for group in run.layout.dp_groups for worker in group[:thin_in_a_group]]
    run.set_links(victims, THIN)
    run.train(10)
    assert run.blamed == run.left_out == set(victims)


@pytest.mark.parametrize("rate", [THIN, 20 * THIN, FAST])
@pytest.mark.parametrize("hosts", [4, 6, 40])
def test_nobody_is_blamed_and_tests_are_rare_if_all_links_are_alike(hosts: int, rate: float) -> None:
    run = Run(hosts, noise=0.3)
    run.set_links(run.names, rate)
    run.train(seconds=600)
    assert not run.blamed and not run.left_out and run.rounds <= 20


def test_a_thin_host_that_the_run_needs_is_named_and_keeps_its_place() -> None:
    run = Run(6, stages=3)
    run.balancer.planner.usable = lambda workers: list(workers) if len(workers) == 6 else []
    run.set_links(run.names[:1], THIN)
    run.train(seconds=300)
    assert run.balancer.slow().keys() == set(run.names[:1]) and not run.left_out and run.rounds <= 15


def test_a_successor_keeps_the_thin_host_out_and_takes_it_back() -> None:
    run = Run(6)
    run.set_links(run.names[:1], THIN)
    run.train(10)
    run.fail_over()
    run.train(seconds=30)
    assert run.left_out == set(run.names[:1]) and run.layouts == 1
    run.set_links(run.names, FAST)
    run.train(seconds=3 * _DEADLINE)
    assert not run.left_out


def test_a_link_that_keeps_failing_is_taken_back_less_and_less_often() -> None:
    run = Run(6)
    for _ in range(40):
        run.set_links(run.names[:1], FAST if run.left_out else THIN)
        run.train(seconds=10)
    assert run.layouts <= 16
