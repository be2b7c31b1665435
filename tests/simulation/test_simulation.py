"""A fixed sample of `make simulate`, and the proof that its checks can fail."""

import os
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import get_args

import pytest

from tests.simulation.harm import ERRAND_MOMENTS
from tests.simulation.planted import BUGS
from tests.simulation.run import simulate
from tests.simulation.scenario import (
    AIMED,
    DEEP_TWO_WAY,
    ERRANDS,
    EVALUATING,
    KINDS,
    LATE_REPORTS,
    RESTLESS,
    TWO_WAY,
    scenario_for,
    workers_for,
)
from unbroken.coordinator.roster import Roster
from unbroken.plan.layout import Schedule

_PATHS = (
    *("restored", "paused", "step reported again", "two coordinators at once", "damaged save refused"),
    *("rolled forward by a halt", "rolled forward by another coordinator", "order of an old generation refused"),
    *("evicted: silent", "evicted: stuck", "evicted: cut off", "evicted: corrupt", "evicted: hashes differ"),
    *(
        "evicted: no order reaches",
        "resigned on waking",
        "resigned for a worker's generation",
        "write failed after happening",
    ),
    *("repair of a repair", "repair of another coordinator's step", "repair of an interleaved layout"),
    *("repair with some work dropped", "repair offered work of two generations", "second half carried into a repair"),
    *("kept tensor sent again", "balance off: tensors of a corrupt state", "set aside", "back from a hiccup"),
    *("pupil applied an update", "pupil joined with no transfer", "corruption found in catchup"),
    *("back within the halt", "part brought up to date by updates: 1", "part brought up to date by updates: 2"),
    *("layout with quotas by speed", "layout settled with everyone in it"),
    *("part of a save passed on", "start from remembered speeds", "restore with more readers"),
    "voters called back",
    *(f"fault: {kind}" for kind in KINDS),
)
_SPAN_PATHS = [f"errand in {name}, {span} span" for name in get_args(Schedule) for span in ("first", "inner", "last")]
_TWO_WAY_PATHS = tuple(path for path in _SPAN_PATHS if "two-way" in path)
_ERRAND_PATHS = (
    "errand finished in a halt",
    *(f"fault: {kind}" for kind in ERRANDS),
    *(f"struck in: {moment}" for moment in ERRAND_MOMENTS),
    *(path for path in _SPAN_PATHS if path not in _TWO_WAY_PATHS),
    *("errand in 1f1b, only span", "errand in a repair", "quotas changed with no halt", "repair of a repair"),
    *("repair of another coordinator's step", "balance off: tensors of a corrupt state"),
)


@pytest.mark.parametrize(
    ("seeds", "required"),
    [
        (range(1000), _PATHS),
        (RESTLESS[:300], _ERRAND_PATHS),
        (TWO_WAY[:100], _TWO_WAY_PATHS),
        (DEEP_TWO_WAY[70:100], ("layout: two-way", "repair")),  # In the last, a repair would leave too few workers.
    ],
    ids=["steady", "restless", "two-way", "deep-two-way"],
)
def test_the_promises_hold_in_a_sample_whose_faults_bite(seeds: range, required: tuple[str, ...]) -> None:
    paths = Counter[str]()
    for seed in seeds:
        result = simulate(seed)
        assert not result.check, str(result)
        paths += result.paths
    assert [path for path in required if not paths[path]] == []


@pytest.mark.parametrize(
    ("kind", "path", "share"),
    [
        ("deafen", "evicted: no order reaches", 0.5),
        ("lose_store", "warning: cannot write", 0.2),
        ("lose_store", "resigned for want of the store", 0.05),
        ("hang_store", "warning: cannot write", 0.2),
        ("hang_store", "resigned for want of the store", 0.05),
        ("refuse_deletes", "saved in a store that cannot be tidied", 0.03),
        ("hold_seal", "a lost coordinator's save given up", 0.1),
        ("raise_once", "a transient error in a layer", 0.2),
        ("lose_mount", "evicted: errors keep recurring", 0.4),
        ("plant_bug", "failed for the job's own bug", 0.4),
        ("empty_etcd", "two coordinators at once", 0.2),
        ("freeze_before_failover", "eviction left to a successor", 0.1),
    ],
)
def test_an_aimed_scenario_often_reaches_its_path(kind: str, path: str, share: float) -> None:
    results = [simulate(seed) for seed in _aimed_at(kind)]
    assert [str(result) for result in results if result.check] == []
    assert sum(path in result.paths for result in results) >= share * len(results)


def test_a_transient_error_between_two_of_a_bad_host_is_not_blamed_on_the_job() -> None:
    result = simulate(21000000434)
    assert not result.check and {"a missing mount in a layer", "a transient error in a layer"} <= result.paths.keys()


def test_waiting_for_the_deaf_is_caught_by_many_aimed_seeds(monkeypatch: pytest.MonkeyPatch) -> None:
    bug = BUGS["a worker that hears nothing is waited for"]
    bug.plant(monkeypatch.setattr)
    checks = [simulate(seed).check for seed in _aimed_at("deafen")]
    assert checks.count(bug.caught_by) >= len(checks) / 3


def test_a_coordinator_without_a_store_stays_while_etcd_is_away(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(AIMED, 7 * 10**9, ("lose_store", "etcd_away", "etcd_away"))
    results = [simulate(seed) for seed in (78661, *range(7 * 10**9, 7 * 10**9 + 60))]
    assert [str(result) for result in results if result.check] == []
    assert any("stayed for want of etcd" in result.paths for result in results[1:])


def test_a_coordinator_that_cannot_seal_steps_down_although_only_its_own_host_wrote() -> None:
    result = simulate(2000001421)
    assert not result.check and "resigned for want of the store" in result.paths


def test_a_report_that_comes_late_does_not_put_off_an_eviction(monkeypatch: pytest.MonkeyPatch) -> None:
    """About one run in 600 needs the stamps, and any change to the planner moves it, so the test searches for one."""
    assert not simulate(78035).check
    with monkeypatch.context() as patch:
        patch.setattr(Roster, "_age", lambda *_: 0.0)
        seeds = (seed for seed in range(LATE_REPORTS, LATE_REPORTS + 5000) if workers_for(seed) < 12)
        seed = next(seed for seed in seeds if simulate(seed).check == "unreported")
    assert not simulate(seed).check


def test_an_eviction_for_stamps_that_are_hardly_old_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.coordinator.roster._STALE", 0.4)
    assert any("had just made a new one" in simulate(seed).detail for seed in range(50))


def test_evaluations_are_right_and_whole_through_faults() -> None:
    results = [simulate(seed) for seed in range(EVALUATING, EVALUATING + 300)]
    assert [str(result) for result in results if result.check] == []
    assert sum("evaluated" in result.paths for result in results) > 270


def _aimed_at(kind: str) -> range:
    return next(range(first, first + 60) for first, kinds in AIMED.items() if kind in kinds)


def test_a_seed_gives_one_transcript_whatever_the_order_of_sets() -> None:
    script = "from tests.simulation.run import simulate\nfor s in range(40): print(simulate(s, True).transcript)"

    def transcripts(hash_seed: str) -> bytes:
        environment, root = os.environ | {"PYTHONHASHSEED": hash_seed}, Path(__file__).parents[2]
        return subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=root)

    same = transcripts("1") == transcripts("2")  # They are too long for pytest to show the difference.
    assert same


_TRIED_FIRST = {
    "new quotas ignore the memory for repairs": 9791,
    "the balance is not checked": 387,
    "no self-check between vote and update": 238,
    "a silent fall back to an older save": 1139,
}
"""The seeds that caught the rarest bugs last time. If one no longer does, the search only takes longer."""


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    bug = BUGS[name]
    bug.plant(monkeypatch.setattr)
    aimed = bug.needs in ("hold_seal", "freeze_before_failover")
    sample = RESTLESS[:3000] if bug.needs in ERRANDS else _aimed_at(bug.needs) if aimed else range(3000)
    seeds = (seed for seed in sorted(sample, key=lambda seed: seed != _TRIED_FIRST.get(name)) if workers_for(seed) < 12)
    seeds = (seed for seed in seeds if not bug.needs or bug.needs in scenario_for(seed, random.Random(seed)).kinds)
    assert bug.caught_by in (simulate(seed).check for seed in seeds)
