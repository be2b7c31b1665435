"""A fixed sample of the runs with relays, and the proof that their checks can fail."""

import random
from collections import Counter
from typing import Any

import pytest

from tests.simulation.planted import Bug
from tests.simulation.run import simulate
from tests.simulation.scenario import ON_RELAYS, RELAYED, UNDER_RELAYS, scenario_for, workers_for
from unbroken.agent.following.routes import RouteSelector
from unbroken.comm import messages as m
from unbroken.coordinator.connections import Connections
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.subscribers import Subscribers

_PATHS = (
    *(f"fault: {kind}" for kind in (*ON_RELAYS, *UNDER_RELAYS)),
    *("host moved: relay to relay", "host moved: relay to direct", "host kept its relay in a failover"),
    "two coordinators at once",
)


def _close_orphans(real: Any, *arguments: Any) -> Any:
    closed, orphaned = real(*arguments)
    return closed | orphaned, set()


def _stay(real: Any, selector: RouteSelector, route: m.Route, *arguments: Any) -> None:
    if selector.is_direct or not selector._leads_alike(route):
        real(selector, route, *arguments)


def _trust_a_new_route(
    real: Any, subscribers: Subscribers, route: bytes, watch: m.HostHeartbeat, *arguments: Any
) -> None:
    if known := subscribers._hosts.get(watch.host):
        known.route = route
    real(subscribers, route, watch, *arguments)


_HELD_UP = "a held-up report counts as fresh"
_BUGS = {
    "a dead relay's workers are taken for dead": Bug(Connections, "ended", _close_orphans, "healthy", "kill_relay"),
    "a host never leaves its relay": Bug(RouteSelector, "answered", _stay, "healthy", "unplug_relay"),
    _HELD_UP: Bug(Connections, "_age", lambda *_: 0, "deadline", "stall_behind_relay"),
    "events in a lost relay are not repeated": Bug(Subscribers, "hear", _trust_a_new_route, "events", "unplug_relay"),
    "the end waits for no host": Bug(Subscribers, "has_been_told", lambda *_: True, "end", "unplug_relay"),
}
_TRIED_FIRST = {RELAYED[index] for index in (51, 73, 103, 267)}
"""The seeds that caught these bugs last time. If one no longer does, the search only takes longer."""


@pytest.mark.parametrize("seeds", [RELAYED[1:54:2], RELAYED[:30:2]], ids=["one of each fault", "faults that pile up"])
def test_the_invariants_hold_with_relays(seeds: range) -> None:
    results = [simulate(seed) for seed in seeds]
    assert [str(result) for result in results if result.check] == []
    paths = sum((result.paths for result in results), Counter[str]())
    assert [path for path in _PATHS if seeds[0] % 2 and not paths[path]] == []


def test_the_invariants_hold_in_random_runs_in_which_a_relay_is_elected() -> None:
    """Another host often wins first, so this goes on until three runs have reached that path."""
    elected = 0
    for seed in RELAYED[:1500]:
        if elected < 3 and workers_for(seed) < 100 and "elect_relay" in scenario_for(seed, random.Random(seed)).kinds:
            result = simulate(seed)
            assert not result.check, str(result)
            elected += bool(result.paths["a relay was elected"])
    assert elected == 3


@pytest.mark.parametrize("seed", RELAYED[:8])
def test_the_short_cut_for_calm_workers_changes_nothing(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    quick = simulate(seed)
    monkeypatch.setattr(Membership, "_sounds_calm", lambda *_: False)
    slow = simulate(seed)
    assert (quick.events, quick.paths) == (slow.events, slow.paths)


@pytest.mark.parametrize("name", _BUGS)
def test_a_planted_bug_is_caught(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    bug = _BUGS[name]
    bug.plant(monkeypatch.setattr)
    if name == _HELD_UP:  # A report's stamp guards against it too.
        monkeypatch.setattr(Membership, "_age", lambda *_: 0)
    seeds = sorted(RELAYED[:10_000], key=lambda seed: seed not in _TRIED_FIRST)
    seeds = (s for s in seeds if workers_for(s) < 100 and scenario_for(s, random.Random(s)).kinds == (bug.needs,))
    assert bug.caught_by in (simulate(seed).check for seed in seeds)
