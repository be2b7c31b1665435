"""A sample of the fuzzer's jobs. `make fuzz` runs 2,200, and 2,000 whole modules."""

import subprocess
import sys
from collections.abc import Iterable

import pytest

from tests.job_fuzzer import features, whole_modules
from tests.job_fuzzer.generator import generate
from tests.support.harness import ROOT


def test_the_full_run_has_every_feature_and_most_of_its_jobs_have_no_trap() -> None:
    cases = [generate(seed) for seed in range(2000)]
    harmless = [case for case in cases if case.trap is None]
    tables = features.LAYERS, features.OPTIMIZERS, features.SPARSE_OPTIMIZERS, features.SCHEDULES, features.OTHERS
    assert len(harmless) >= len(cases) / 2
    assert {name for case in harmless for name in case.features} == {name for table in tables for name in table}
    assert {case.trap for case in cases if case.trap} == {*features.TRAPS, features.GRADIENT_THROUGH_HOOK}
    assert generate(7) == cases[7]


@pytest.mark.parametrize("first", range(4))
def test_each_job_is_refused_or_stopped_or_trains_as_the_plain_loop_does(first: int) -> None:
    assert_passes(range(7 * first, 168, 28))  # Spread over the kinds of trap.


def test_the_second_series_has_all_its_features() -> None:
    names = {name for seed in range(features.SECOND_SERIES, 2200) for name in generate(seed).features}
    assert names >= {*features.SECOND_LAYERS, *features.SECOND_TRAPS}


def test_seeds_that_found_bugs_still_pass() -> None:
    failed = {736: "hook_on_alias", 807: "evaluation", 1014: "activation_hook", 2182: "identity_saves_work"}
    assert all(feature in generate(seed).features for seed, feature in failed.items()), "The seeds give other jobs now."
    assert_passes(failed)


def test_the_full_run_of_modules_has_every_feature_and_trap() -> None:
    modules = [whole_modules.generate(seed) for seed in range(2000)]
    assert {name for module in modules for name in module.features} == set(whole_modules.FEATURES)
    assert {module.trap for module in modules} == {None, *whole_modules.TRAPS}
    assert whole_modules.generate(7) == modules[7]


@pytest.mark.parametrize("seeds", [(10, 12, 387, 1060), (182, 309, 486, 1225)])
def test_modules_that_found_bugs_train_as_their_plain_loops_do_or_are_refused_for_a_trap(seeds: Iterable[int]) -> None:
    assert_passes(seeds, "--modules")


def assert_passes(seeds: Iterable[int], *flags: str) -> None:
    command = [sys.executable, "-m", "tests.job_fuzzer", *flags, "--parallel", "1", "--seeds", *map(str, seeds)]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
