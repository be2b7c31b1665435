"""Which checkpoints a run keeps, as it saves, loses hosts and waits for their spot checks."""

import time
from collections.abc import Callable
from itertools import accumulate
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.checkpoint.test_capacity import written
from tests.checkpoint.test_in_doubt import Storage
from tests.checkpoint.test_timelines import clean, go_back, save, seq
from tests.checkpoint.test_timelines import start as timeline_start
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.checkpoint_runs import assert_exact
from tests.support.checkpoint_runs import run as run_job
from tests.support.harness import PATIENCE
from unbroken.checkpoint import attempts, ledger
from unbroken.checkpoint.attempts import remember_keep
from unbroken.checkpoint.catalog import read_checkpoint, saved_steps
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.records.open_checks import choose_reserve
from unbroken.checkpoint.retention import reserve_for, safe_for, to_keep
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import HostChecks, OpenChecks
from unbroken.comm.settings import DOUBT_STEPS, FEWEST_KEPT, KEPT
from unbroken.coordinator import storage_thread
from unbroken.coordinator.effects import CleanUp

_GAPS = st.lists(st.integers(1, 130), min_size=1, max_size=200)
_COUNTS = st.integers(FEWEST_KEPT, 6)


@given(_GAPS, _COUNTS)
def test_a_checkpoint_from_before_the_steps_in_doubt_is_always_kept(gaps: list[int], keep: int) -> None:
    kept: list[int] = []
    for step in accumulate(gaps):
        kept = to_keep([*kept, step], keep)
        assert len(kept) <= keep and kept[-1] == step
        assert step - safe_for(kept, step) <= 2 * DOUBT_STEPS + 2 * max(gaps)


@given(_GAPS, st.integers(0, 100), _COUNTS)
def test_a_checkpoint_from_before_an_open_check_is_kept_and_so_is_a_recent_one(
    gaps: list[int], opened: int, keep: int
) -> None:
    kept: list[int] = []
    for step in (steps := list(accumulate(gaps)))[:opened]:
        kept = to_keep([*kept, step], keep)
    due = max(kept, default=0)
    safe = safe_for(kept, due)
    for step in steps[opened:]:
        kept = to_keep([*kept, step], keep, [due])
        assert len(kept) <= keep and kept[-1] == step and (safe or step) in kept
        assert len(kept) == 1 or step - kept[-2] <= max(DOUBT_STEPS, *gaps)


@pytest.mark.parametrize("keep", [FEWEST_KEPT, KEPT])
def test_the_checkpoint_before_the_newest_is_recent_although_a_lost_host_holds_old_ones(keep: int) -> None:
    kept = to_keep([1788, 2178, 2568, 19610, 20000], keep, open_checks=[2300])
    assert kept[0] == 2178 and kept[-2:] == [19610, 20000]


class Pruning:
    """A run whose steps take 10 s. It prunes as its coordinator says."""

    def __init__(self, save_every: int = 50, keep: int = KEPT) -> None:
        self.machine, self.step = CoordinatorHarness().machine, 0
        self.kept: list[int] = []
        self._save_every, self._keep, self._reserve = save_every, keep, 0

    def train(self, steps: int, each_step: Callable[[int], object] = lambda _: None) -> None:
        for _ in range(steps):
            self.step += 1
            self.machine.out.wall = 10.0 * self.step
            each_step(self.step)
            if self.step % self._save_every == 0:
                self._save()

    def lose_a_host(self, step: int) -> None:
        self.machine.open_checks.left([f"h{step}-0-0"], step)

    def _save(self) -> None:
        tracker, saved = self.machine.open_checks, [*self.kept, self.step]
        checks = [entry.step for entry in tracker.current()]
        self._reserve = reserve_for(saved, tracker.given_up, self._reserve)
        self.kept = to_keep(saved, self._keep, checks, self._reserve)


def test_the_kept_checkpoints_move_on_although_a_checker_is_always_late() -> None:
    (run := Pruning()).train(5000, lambda step: run.machine.hear_checks("a", HostChecks(step + 8, late=True), 0))
    assert safe_for(run.kept, run.step) >= run.step - 3 * DOUBT_STEPS


def test_the_kept_checkpoints_move_on_although_hosts_are_lost_all_the_time() -> None:
    run = Pruning(keep=KEPT + 1)
    run.train(5000, run.lose_a_host)
    assert safe_for(run.kept, run.step - 350) >= run.step - 3 * 360 and len(run.machine.open_checks.current()) == 360


@pytest.mark.parametrize("save_every", [6, 50, 300])
def test_with_one_place_fewer_they_move_on_and_every_lost_host_has_a_safe_one(save_every: int) -> None:
    (run := Pruning(save_every)).train(1000)
    for _ in range(40):
        run.train(100, run.lose_a_host)
        assert safe_for(run.kept, run.step) >= run.step - 3 * 360 - 2 * save_every
        assert run.kept[-1] - run.kept[-2] <= max(DOUBT_STEPS, save_every)
        assert safe_for(run.kept, 1001)


def test_a_host_that_is_briefly_away_does_not_depend_on_the_reserve() -> None:
    (run := Pruning(save_every=6)).train(1000)
    run.lose_a_host(run.step)
    run.train(2000)
    run.lose_a_host(run.step)
    run.train(350)
    assert safe_for(run.kept, 1000) and safe_for(run.kept, 3000) >= 3000 - 3 * DOUBT_STEPS


def test_an_earlier_coordinator_s_clock_does_not_prolong_the_wait_for_a_host() -> None:
    (run := Pruning()).machine.open_checks.add([OpenChecks("a", 1, since=1e9)])
    run.train(400)
    assert not run.machine.open_checks.current()


def test_a_checkpoint_is_left_for_the_finding_of_a_host_that_was_silent_for_over_an_hour() -> None:
    (run := Pruning()).train(1000)
    run.lose_a_host(run.step)
    run.train(1000)
    assert safe_for(run.kept, 1000)


def test_a_run_remembers_what_it_was_told_to_keep(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    run_job(tmp_path, "--save-every", 2, "--keep-saves", 6, steps=30)
    assert len(saved_steps(store)) == 6
    run_job(tmp_path, "--save-every", 2, steps=40)
    assert len(saved_steps(store)) == 6 and saved_steps(store)[-1] == 40
    run_job(tmp_path, "--keep-saves", FEWEST_KEPT, steps=41)
    assert len(saved_steps(store)) == FEWEST_KEPT


@pytest.mark.parametrize("told", [None, KEPT])
def test_a_store_that_stays_full_keeps_one_fewer_unless_the_run_was_told_how_many(
    told: int | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(files := Files(), 0, 1, 2, 3, 4)
    (storage := Storage(files, told)).thread.clean_up(CleanUp(seq(0, 5), 5))
    storage.thread.make_room()
    assert storage.thread.flush().wait(PATIENCE) and len(saved_steps(files)) == KEPT, "old evidence goes first"
    monkeypatch.setattr(storage_thread, "_FULL_SECONDS", 0.0)
    storage.thread.make_room()
    storage.thread.close(PATIENCE)
    assert saved_steps(files) == ([1, 2, 3, 4] if told else [2, 3, 4])


@pytest.mark.parametrize("was_full_an_hour_ago", [False, True])
def test_it_gives_up_the_reserve_only_if_it_is_full_again_after_the_hour(
    was_full_an_hour_ago: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(files := Files(), 0, 100, 1000, 1100, 1110)
    choose_reserve(files, saved_steps(files), given_up=[200])
    (storage := Storage(files, None)).thread.clean_up(CleanUp(seq(0, 1111), 1111))
    if was_full_an_hour_ago:
        storage.thread._keeps_fewer_until = time.monotonic()
    monkeypatch.setattr(storage_thread, "_FULL_SECONDS", -1.0)
    storage.thread.make_room()
    storage.thread.close(PATIENCE)
    assert saved_steps(files) == ([1000, 1100, 1110] if was_full_an_hour_ago else [100, 1000, 1110])


def test_keep_every_saves_each_nth_step_for_good_and_is_remembered(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    run_job(tmp_path, "--save-every", 1, "--keep-every", 7, "--workers", 2, steps=30)
    assert {7, 14, 21, 28} <= set(saved_steps(store)) and len(saved_steps(store)) == 4 + KEPT
    run_job(tmp_path, "--save-every", "1h", steps=45)
    assert saved_steps(store)[-3:] == [35, 42, 45]
    run_job(tmp_path, "--save-every", 5, "--keep-every", 0, steps=62)
    assert [save.step for save in ledger.read(store).checkpoints if save.is_permanent] == [7, 14, 21, 28, 35, 42]
    assert_exact(tmp_path, tmp_path)


def test_a_permanent_checkpoint_that_is_set_aside_stays_until_the_run_has_saved_as_far() -> None:
    remember_keep(files := Files(), None, every=2)
    save(files, 0, *range(1, 14))
    go_back(files, timeline_start(1, 2))
    save(files, 1, 3, 4)
    clean(files)
    state = ledger.read(files)
    assert state.saved_steps == [1, 2, 3, 4] and [one.step for one in state.set_aside] == [6, 8, 10, 11, 12, 13]
    assert all(read_checkpoint(files, one) for one in (*state.checkpoints, *state.set_aside))


def test_a_fifth_is_kept_beside_the_reserve_while_hosts_are_lost_until_the_store_lacks_room() -> None:
    files = Files()
    for step in (steps := [100, 1000, 1100, 1300, 1400]):
        attempts.commit(Ledger(files), written(files, step, seq(0, step)), seq(0, step), retention=None)
    choose_reserve(files, steps, given_up=[200])
    (storage := Storage(files, None)).thread.clean_up(CleanUp(seq(0, 1401), 1401, (OpenChecks("a", 1150, 0),)))
    assert storage.thread.flush().wait(PATIENCE) and saved_steps(files) == steps and len(steps) == KEPT + 1
    storage.thread.make_room()
    storage.thread.close(PATIENCE)
    assert saved_steps(files) == [100, 1000, 1300, 1400]
