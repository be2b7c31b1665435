"""A fixed sample of `make simulate`, and the proof that its checks can fail."""

import multiprocessing
import os
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import get_args

import pytest

from tests.simulation.checks.promise import PromiseCheck
from tests.simulation.faults import OFFLOAD_POINTS
from tests.simulation.planted import BUGS
from tests.simulation.run import simulate
from tests.simulation.scenario import (
    DEEP_TWO_WAY,
    EVALUATING,
    FAILED_CHECKS,
    FINDINGS,
    GOING_BACK,
    HUNG_REQUESTS,
    KINDS,
    LATE_REPORTS,
    OFFLOADS,
    TARGETED,
    TIES,
    TWO_WAY,
    UNTRUSTED_STORE,
    VARYING_SPEEDS,
    scenario_for,
    workers_for,
)
from tests.simulation.test_aborted_uploads import BUG as SCRIPTED_BUG
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.timeouts import RepeatingStore
from unbroken.coordinator.membership import Membership
from unbroken.plan.schedule import Schedule

_PATHS = (
    *("restored", "paused", "step reported again", "two coordinators at once", "damaged checkpoint refused"),
    *("rolled forward by a quiesce", "rolled forward by another coordinator", "command of an old generation refused"),
    *("evicted: silent", "evicted: stuck", "evicted: cut off", "evicted: corrupt", "evicted: hashes differ"),
    *(
        "evicted: no command reaches",
        "resigned on waking",
        "resigned for a worker's generation",
        "write failed after happening",
    ),
    *("repair of a repair", "repair of another coordinator's step", "repair of an interleaved layout"),
    *("repair with some work dropped", "repair offered work of two generations", "second half carried into a repair"),
    *("kept tensor sent again", "checksum off: tensors of a corrupt state", "suspected", "suspected worker back"),
    *("learner applied an update", "learner joined with no transfer", "corruption found in catchup"),
    *(
        "suspected worker back within the quiesce",
        "layer state caught up by updates: 1",
        "layer state caught up by updates: 2",
    ),
    *("layout with quotas by speed", "layout settled with everyone in it"),
    *("layer state of a checkpoint forwarded", "start from remembered speeds", "restore with more readers"),
    "voters called back",
    *(f"failpoint: {point}" for point in ("pass", "all-reduce", "repair", "repaired")),
    *(f"failpoint: {point}" for point in ("catching up", "sending state", "sending to a learner")),
    *(f"fault: {kind}" for kind in KINDS),
)
_GOING_BACK_PATHS = (
    *("went back to the same step again", "crashed while going back", "a spent --from-save was given again"),
    *("a coordinator that was left behind went on", "a host that was left behind started again"),
    *(f"fault: {kind}" for kind in TARGETED[GOING_BACK]),
)
_CHUNK_PATHS = [
    f"offload in {name}, {chunk} chunk" for name in get_args(Schedule) for chunk in ("first", "inner", "last")
]
_TWO_WAY_PATHS = tuple(path for path in _CHUNK_PATHS if "two-way" in path)
_OFFLOAD_PATHS = (
    "offload finished in a quiesce",
    *(f"fault: {kind}" for kind in OFFLOADS),
    *(f"failpoint: {point}" for point in OFFLOAD_POINTS),
    *(path for path in _CHUNK_PATHS if path not in _TWO_WAY_PATHS),
    *("offload in 1f1b, only chunk", "offload in a repair", "quotas changed with no quiesce", "repair of a repair"),
    *("repair of another coordinator's step", "checksum off: tensors of a corrupt state"),
)


@pytest.mark.parametrize(
    ("seeds", "required"),
    [
        (range(1000), _PATHS),
        (VARYING_SPEEDS[:300], _OFFLOAD_PATHS),
        (TWO_WAY[:100], _TWO_WAY_PATHS),
        (DEEP_TWO_WAY[70:100], ("layout: two-way", "repair")),
        (range(GOING_BACK, GOING_BACK + 90), _GOING_BACK_PATHS),
    ],
    ids=["steady", "varying speeds", "two-way", "deep-two-way", "going back"],
)
def test_the_invariants_hold_in_a_sample_that_reaches_the_required_paths(
    seeds: range, required: tuple[str, ...]
) -> None:
    paths = Counter[str]()
    # In one process, the largest sample needs most of a test's time even on an idle machine.
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        for result in pool.imap(simulate, seeds):
            assert not result.check, str(result)
            paths += result.paths
    assert [path for path in required if not paths[path]] == []


@pytest.mark.parametrize(
    ("kind", "path", "share"),
    [
        ("deafen", "evicted: no command reaches", 0.5),
        ("lose_store", "warning: cannot write", 0.2),
        ("lose_store", "resigned because it lacks the store", 0.05),
        ("hang_store", "warning: cannot write", 0.2),
        ("hang_store", "resigned because it lacks the store", 0.05),
        ("hold_commit", "a lost coordinator's checkpoint aborted", 0.1),
        ("raise_once", "a transient error in a layer", 0.2),
        ("lose_mount", "evicted: errors keep recurring", 0.4),
        ("plant_bug", "failed for the job's own bug", 0.4),
        ("empty_etcd", "two coordinators at once", 0.2),
        ("freeze_before_failover", "eviction left to a successor", 0.1),
    ],
)
def test_a_targeted_scenario_often_reaches_its_path(kind: str, path: str, share: float) -> None:
    results = [simulate(seed) for seed in _targeted_at(kind)]
    assert [str(result) for result in results if result.check] == []
    assert sum(path in result.paths for result in results) >= share * len(results)


def test_the_invariants_hold_in_a_store_that_cannot_be_taken_at_its_word() -> None:
    results = [simulate(seed) for seed in range(UNTRUSTED_STORE, UNTRUSTED_STORE + 90)]
    assert [str(result) for result in results if result.check] == []
    required = ("a listing was short", "a write arrived late", "frozen just before a write", "fault: late_mount")
    assert [path for path in required if sum(path in result.paths for result in results) < 10] == []


def test_runs_end_with_the_right_bits_although_single_requests_to_the_store_hang() -> None:
    results = [simulate(seed) for seed in HUNG_REQUESTS[:60]]
    assert [str(result) for result in results if result.check] == []
    required = ("a request hung", "a hung request went on")
    assert [path for path in required if sum(path in result.paths for result in results) < 10] == []


def test_waiting_for_a_hung_request_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(RepeatingStore, "ask", lambda _, verb, path, request, size=0: (request(), False))
    assert "liveness" in (simulate(seed).check for seed in HUNG_REQUESTS[:60])


def _newest_listed(store: Store) -> Manifest | None:
    listed = [save for save in ledger.read(store).checkpoints if save.manifest in store.list("saves")]
    return catalog.read_checkpoint(store, listed[-1]) if listed else None


@pytest.mark.parametrize(
    ("target", "fake", "check"),
    [
        ("unbroken.agent.joining.last_entry.Memory.check", lambda *_, **__: None, "second run"),
        ("unbroken.checkpoint.catalog.newest_checkpoint", _newest_listed, "checkpoints"),
        (
            "unbroken.checkpoint.ledger.FencedStore.put",
            lambda self, *write: self._store.put(*write) and None,
            "history",
        ),
    ],
    ids=["a late mount", "a short listing", "a late write"],
)
def test_trusting_the_store_is_caught(target: str, fake: object, check: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(target, fake)
    seeds = (seed for seed in range(UNTRUSTED_STORE, UNTRUSTED_STORE + 3000) if workers_for(seed) < 12)
    assert check in (simulate(seed).check for seed in seeds)


def test_waiting_for_the_deaf_is_caught_by_many_targeted_seeds(monkeypatch: pytest.MonkeyPatch) -> None:
    bug = BUGS["a worker that hears nothing is waited for"]
    bug.plant(monkeypatch.setattr)
    checks = [simulate(seed).check for seed in _targeted_at("deafen")]
    assert checks.count(bug.caught_by) >= len(checks) / 3


def test_a_coordinator_without_a_store_stays_while_etcd_is_away(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(TARGETED, 7 * 10**9, ("lose_store", "etcd_away", "etcd_away"))
    results = [simulate(seed) for seed in range(7 * 10**9, 7 * 10**9 + 60)]
    assert [str(result) for result in results if result.check] == []
    assert any("stayed because etcd is away" in result.paths for result in results)


def test_a_report_that_comes_late_does_not_put_off_an_eviction(monkeypatch: pytest.MonkeyPatch) -> None:
    """Very few runs need the stamps, and any change to the planner moves them, so the test searches for one."""
    with monkeypatch.context() as patch:
        patch.setattr(Membership, "_age", lambda *_: 0.0)
        found_last_time = LATE_REPORTS + 164
        seeds = (s for s in (found_last_time, *range(LATE_REPORTS, LATE_REPORTS + 5000)) if workers_for(s) < 12)
        seed = next(seed for seed in seeds if simulate(seed).check in ("unreported", "deadline"))
    assert not simulate(seed).check


def test_an_eviction_for_stamps_that_are_hardly_old_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.coordinator.membership.UNSEEN", 0.33)
    assert any("had just made a new one" in simulate(seed).detail for seed in range(50))


def test_evaluations_are_correct_and_complete_despite_faults() -> None:
    results = [simulate(seed) for seed in range(EVALUATING, EVALUATING + 300)]
    assert [str(result) for result in results if result.check] == []
    assert sum("evaluated" in result.paths for result in results) > 270


def test_no_finding_of_corruption_is_forgotten() -> None:
    results = [simulate(seed) for seed in FINDINGS[:45]]
    assert [str(result) for result in results if result.check] == []
    paths = sum((result.paths for result in results), Counter[str]())
    required = (
        "a finding waited for the store",
        "a finding named a checkpoint",
        "a spot check failed for a dead worker",
    )
    assert [path for path in (*required, *(f"fault: {k}" for k in (*FAILED_CHECKS, *TIES))) if not paths[path]] == []


@pytest.mark.parametrize(
    ("target", "bug", "seeds"),
    [
        ("disputes.Referee.unconfirmed", lambda *_: (), FINDINGS[9:600:12]),
        ("open_checks.OpenCheckTracker.horizon", lambda _, step: step, FINDINGS[2:30:3]),
    ],
)
def test_forgetting_a_finding_is_caught(
    target: str, bug: object, seeds: range, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"unbroken.coordinator.{target}", bug)
    assert any(simulate(seed).check in ("exact", "replicas", "findings") for seed in seeds)


def _targeted_at(kind: str) -> range:
    return next(range(first, first + 60) for first, kinds in TARGETED.items() if kind in kinds)


def test_a_seed_gives_one_transcript_whatever_the_order_of_sets() -> None:
    script = "from tests.simulation.run import simulate\nfor s in range(40): print(simulate(s, True).transcript)"

    def transcripts(hash_seed: str) -> bytes:
        environment, root = os.environ | {"PYTHONHASHSEED": hash_seed}, Path(__file__).parents[2]
        return subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=root)

    same = transcripts("1") == transcripts("2")  # They are too long for pytest to show the difference.
    assert same


_TRIED_FIRST = {
    "keepers of two generations mixed": 253,
    "a quiesce cuts an offload short": 4193,
    "no self-check between vote and update": 255,
    "an offload ignores the peer's memory": 3503,
    "a silent fall back to an older checkpoint": 274,
    "shards of an unfinished checkpoint cleaned up": 14,
    "a worker that hears nothing is waited for": 5,
}
"""The seeds that caught the rarest bugs last time. If one no longer does, the search only takes longer."""


@pytest.mark.parametrize("name", [name for name in BUGS if name != SCRIPTED_BUG])
def test_a_planted_bug_is_caught(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    bug = BUGS[name]
    bug.plant(monkeypatch.setattr)
    if bug.caught_by == "unreported":
        monkeypatch.setattr(PromiseCheck, "_judge", lambda *_: None)  # It would catch the bug first.
    targeted = bug.needs in ("hold_commit", "freeze_before_failover", "go_back_past_a_write")
    sample = VARYING_SPEEDS[:3000] if bug.needs in OFFLOADS else _targeted_at(bug.needs) if targeted else range(3000)
    seeds = (seed for seed in sorted(sample, key=lambda seed: seed != _TRIED_FIRST.get(name)) if workers_for(seed) < 12)
    seeds = (seed for seed in seeds if not bug.needs or bug.needs in scenario_for(seed, random.Random(seed)).kinds)
    assert bug.caught_by in (simulate(seed).check for seed in seeds)
