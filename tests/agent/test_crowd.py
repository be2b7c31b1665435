"""Many hosts that start at once: a few go first, and the first layout waits for the others."""

import copy
import random
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.test_findings import CoordinatorHarness
from tests.support.launches import RUN, TOKEN, host_of
from tests.support.servers import eventually
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.host import Host
from unbroken.agent.joining import turns
from unbroken.comm import messages as m
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.coordinator.crowd import Crowd
from unbroken.coordinator.election import Claim, Election
from unbroken.coordinator.rendezvous import FEW_HOSTS, Rendezvous


@pytest.fixture
def crowds() -> list[Crowd]:
    return []


@pytest.fixture
def last_host(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, crowds: list[Crowd]) -> Iterator[Host]:
    """The last host of the smallest crowd to have checked the job."""
    monkeypatch.setattr(random, "uniform", max)
    monkeypatch.setattr(turns, "stored_run", lambda _: RUN)
    monkeypatch.setattr(turns, "_DOUBLING_SECONDS", 3600)
    server = EtcdServer()
    try:
        host = host_of(tmp_path, server.endpoint)
        eventually(lambda: host.crowd.size() == 0, "etcd")
        crowds += [host.crowd, *(Crowd(host.etcd, TOKEN, str(tmp_path)) for _ in range(FEW_HOSTS))]
        for crowd in crowds:
            crowd.enter()
        eventually(lambda: host.crowd.size() == FEW_HOSTS + 1, "the crowd")
        assert [crowd.queue_up() for crowd in crowds[1:]] == list(range(FEW_HOSTS))
        yield host
        for crowd in crowds:
            crowd.leave()
    finally:
        server.stop()


def test_the_hosts_that_have_checked_the_job_first_go_first(last_host: Host, crowds: list[Crowd]) -> None:
    for crowd in crowds[3:]:
        crowd.leave()
    for _ in range(FEW_HOSTS):
        crowds.append(Crowd(last_host.etcd, TOKEN, last_host.settings.directory))
        crowds[-1].enter()
    eventually(lambda: last_host.crowd.size() == FEW_HOSTS + 3, "hosts that are still checking")
    turns.await_turn(last_host)
    assert 2 <= last_host.place * (FEW_HOSTS + 3) <= 3


def test_a_host_in_a_crowd_waits_until_the_run_has_a_coordinator(last_host: Host) -> None:
    (waiting := threading.Thread(target=turns.await_turn, args=(last_host,), daemon=True)).start()
    waiting.join(1)
    assert waiting.is_alive()
    assert Election(last_host.etcd, RUN, Keys(TOKEN, RUN)).take(Claim(1, "coordinator:1"), 0, 0)
    eventually(lambda: not waiting.is_alive(), "the host's turn")


def test_a_host_goes_on_if_those_before_it_never_elect_one(last_host: Host, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(turns, "_DOUBLING_SECONDS", 0.1)
    turns.await_turn(last_host)
    assert last_host.look_seconds > 0


def test_neither_a_host_without_workers_nor_one_among_few_waits(last_host: Host) -> None:
    settings, last_host.settings = last_host.settings, replace(last_host.settings, workers=0)
    turns.await_turn(last_host)
    last_host.settings = settings
    last_host.crowd.leave()
    eventually(lambda: last_host.crowd.size() == FEW_HOSTS, "one host to leave")
    turns.await_turn(last_host)
    assert last_host.look_seconds == 0
    assert Crowd(last_host.etcd, TOKEN, "another directory").size() == 0


def test_a_host_leaves_no_key_if_the_answer_to_its_first_try_was_lost(last_host: Host) -> None:
    etcd, tries = copy.copy(last_host.etcd), list[bool]()

    def swap(*arguments: Any) -> bool:
        tries.append(last_host.etcd.swap(*arguments))
        if len(tries) == 1:
            raise EtcdAway("The answer was lost.")
        return tries[-1]

    vars(etcd)["swap"] = swap
    (crowd := Crowd(etcd, TOKEN, "another directory")).enter()
    eventually(lambda: tries == [True, False] and crowd.queue_up() == 0, "the second try")
    crowd.leave()
    eventually(lambda: crowd.size() == 0 and not crowd.is_counted, "the host to leave", seconds=60)
    assert etcd.count("/unbroken/") == 2 * FEW_HOSTS + 1


def test_the_last_few_hosts_of_a_crowd_share_one_deadline_at_most(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Rendezvous, "_ideal_step", lambda *_: 100.0)
    machine = CoordinatorHarness().machine
    rendezvous, members = machine.rendezvous, {"a"}
    for machine.membership.now, starting in ((0, 500), (10, 9), (12, 8), (14, 7)):
        rendezvous.hosts_are_starting(starting, arrived=500 - starting)
        rendezvous.expect(len(members := members | {str(starting)}))
        assert rendezvous.should_wait(members, None, state_is_held=False)
    machine.membership.now = 15.1
    assert not rendezvous.should_wait(members, None, state_is_held=False)


@pytest.mark.parametrize(
    ("starting", "arrived", "step", "seconds"),
    [(100, 2, 1, 20), (1, 100, 100, 5), (1, 100, 20, 2.4), (0, 100, 1, 0), (20, 2, 1, 0)],
    ids=["most of a crowd", "its last host", "and shorter steps", "none", "no crowd"],
)
def test_the_first_layout_waits_for_hosts_that_are_starting(
    starting: int, arrived: int, step: float, seconds: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Rendezvous, "_ideal_step", lambda *_: step)
    harness, inventory = CoordinatorHarness(), m.Inventory(None, None, m.RecentHistory(), None)
    harness.machine.expect(2)
    harness.machine.rendezvous.hosts_are_starting(starting, arrived)
    for tick in range(300):
        harness.machine.tick(tick / 10, 0)
        for worker in "ab":
            harness.say(worker, inventory if harness.machine.round.is_quiesce else None, m.StateHashes())
        harness.machine.found(None)
        if isinstance(harness.machine.command, m.Assign):
            break
    assert harness.machine.membership.now == pytest.approx(seconds, abs=0.6)


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_successor_does_not_take_the_workers_of_a_finished_run_for_dead(has_finished: bool) -> None:
    machine, never = CoordinatorHarness().machine, m.SequenceNumber(0, 0)
    machine.tick(0, 0)
    table = m.Sightings(0, {"a-0-0": m.Sighting(0, False, 0)})
    machine.hear_host(m.HostHeartbeat("b", 0, never, pulse=m.Pulse("b"), sightings=table))
    machine.hear_host(m.HostHeartbeat("a", 0, never, pulse=m.Pulse("a"), has_finished=has_finished))
    machine.tick(0.1, 0.1)
    evictions = machine.membership.evictions
    assert {*evictions.announced, *evictions.withheld} == (set() if has_finished else {"a-0-0"})
