"""A fixed sample of the runs with relays, and the proof that their checks can fail."""

import random
from collections import Counter
from typing import Any

import pytest

from tests.simulation.planted import Bug
from tests.simulation.run import simulate
from tests.simulation.scenario import ON_RELAYS, RELAYED, UNDER_RELAYS, scenario_for, workers_for
from unbroken.coordinator.audience import Audience
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.switchboard import Switchboard
from unbroken.host.ways import Ways
from unbroken.wire import messages as m

_PATHS = (
    *(f"fault: {kind}" for kind in (*ON_RELAYS, *UNDER_RELAYS)),
    *("host moved: relay to relay", "host moved: relay to straight", "host kept its relay in a failover"),
    *("a relay was elected", "two coordinators at once"),
)


def _close_orphans(real: Any, *arguments: Any) -> Any:
    closed, orphaned = real(*arguments)
    return closed | orphaned, set()


def _stay(real: Any, ways: Ways, way: m.Way, *arguments: Any) -> None:
    if ways.straight or not ways._leads_alike(way):
        real(ways, way, *arguments)


def _trust_a_new_route(real: Any, audience: Audience, route: bytes, watch: m.Watch, *arguments: Any) -> None:
    if known := audience._hosts.get(watch.host):
        known.route = route
    real(audience, route, watch, *arguments)


_HELD_UP = "a held-up report counts as fresh"
_BUGS = {
    "a dead relay's workers are taken for dead": Bug(Switchboard, "ended", _close_orphans, "healthy", "kill_relay"),
    "a host never leaves its relay": Bug(Ways, "answered", _stay, "healthy", "unplug_relay"),
    _HELD_UP: Bug(Switchboard, "_age", lambda *_: 0, "deadline", "stall_behind_relay"),
    "events in a lost relay are not repeated": Bug(Audience, "hear", _trust_a_new_route, "events", "unplug_relay"),
    "the end waits for no host": Bug(Audience, "has_been_told", lambda *_: True, "end", "unplug_relay"),
}
_TRIED_FIRST = {RELAYED[index] for index in (51, 103, 397, 753)}
"""The seeds that caught them last time. If one no longer does, the search only takes longer."""


@pytest.mark.parametrize("seeds", [RELAYED[1:54:2], RELAYED[:30:2]], ids=["one of each fault", "faults that pile up"])
def test_the_promises_hold_under_relays(seeds: range) -> None:
    results = [simulate(seed) for seed in seeds]
    assert [str(result) for result in results if result.check] == []
    paths = sum((result.paths for result in results), Counter[str]())
    assert [path for path in _PATHS if seeds[0] % 2 and not paths[path]] == []


@pytest.mark.parametrize("name", _BUGS)
def test_a_planted_bug_is_caught(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    bug = _BUGS[name]
    bug.plant(monkeypatch.setattr)
    if name == _HELD_UP:  # A report's stamp guards against it too.
        monkeypatch.setattr(Roster, "_age", lambda *_: 0)
    seeds = sorted(RELAYED[:10_000], key=lambda seed: seed not in _TRIED_FIRST)
    seeds = (s for s in seeds if workers_for(s) < 100 and scenario_for(s, random.Random(s)).kinds == (bug.needs,))
    assert bug.caught_by in (simulate(seed).check for seed in seeds)


def test_a_failover_in_a_crowd_with_the_usual_fan_in_evicts_nobody() -> None:
    result = simulate(RELAYED[2599])
    assert not result.check and result.paths["fault: elect_relay"], str(result)
    assert result.paths["host moved: straight to relay"]


def test_an_eviction_for_old_reports_is_checked(monkeypatch: pytest.MonkeyPatch) -> None:
    """In this run it is right: the worker froze behind a cut. Not so if stamps are never renewed."""
    result = simulate(RELAYED[334])
    assert not result.check, str(result)
    monkeypatch.setattr(Roster, "_age", lambda roster, _: roster.now)
    assert "had just made a new one" in simulate(RELAYED[334]).detail


def test_the_seeds_that_found_bugs_pass() -> None:
    results = [simulate(RELAYED[index]) for index in (1034, 1330, 1483, 1610, 2501)]
    assert [str(result) for result in results if result.check] == []
