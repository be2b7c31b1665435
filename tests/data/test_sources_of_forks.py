"""Through any line of forks, a source goes on where it was left, be it alone, within a mixture, or dropped a while."""

import random
from pathlib import Path
from typing import Any

import pytest
from safetensors.torch import load_file

from tests.data.test_mixture_counts import assert_whole_epochs, forked, random_sources, random_tree, trained_on
from tests.jobs.counted_mixture import BATCH, CODE, WEB, Numbers, counting
from tests.support.harness import JOBS, sets, unbroken
from unbroken.data import Mixture
from unbroken.errors import Refused

OWN, OTHER = Numbers(range(200)), Numbers(range(200, 400))
LINES = {
    "a new source of equal length": [OWN, Mixture([OTHER, OWN], [1, 1])],
    "a source that returns": [Mixture([OWN, OTHER], [1, 1]), Mixture([OTHER], [1]), Mixture([OWN, OTHER], [1, 1])],
    "one source is left": [Mixture([OWN, OTHER], [1, 1]), OWN],
    "one source is left, and then the other": [Mixture([OWN, OTHER], [1, 1]), OTHER, OWN],
}


def used_by(line: list[Any], shuffle: bool = True, flag: str = "") -> list[int]:
    used, parent = [], None
    for number, dataset in enumerate(line):
        job, first = counting(dataset, steps=4 * number + 4, shuffle=shuffle), 4 * number
        parent = forked(parent, job, first, flag) if parent else job
        used += trained_on(parent, after=first)
    return used


@pytest.mark.parametrize("name", LINES)
def test_no_example_comes_again_within_its_epoch(name: str) -> None:
    assert_whole_epochs(used_by(LINES[name]), [OWN.numbers, OTHER.numbers])


def test_a_data_set_that_has_grown_goes_on_within_a_mixture() -> None:
    used = used_by([Numbers(range(150)), Mixture([OTHER, OWN], [1, 1])], shuffle=False)
    assert [number for number in used if number in OWN.numbers] == list(range(6 * BATCH))


@pytest.mark.parametrize("size", [50, 90, 200])
def test_a_new_data_set_is_read_from_the_parent_s_position(size: int) -> None:
    new = Numbers(range(200, 200 + size))
    assert used_by([OWN, new], flag="new")[4 * BATCH :] == trained_on(counting(new, steps=8), after=4)


@pytest.mark.parametrize("numbers", [range(30, 230), range(60, 120), range(0, 400, 3)])
def test_data_that_is_not_recognised_is_new_only_on_an_order(numbers: range) -> None:
    """Each has used examples of the parent, and none of its samples in their places."""
    with pytest.raises(Refused, match="--sources new"):
        used_by([Numbers(range(50, 200)), Numbers(numbers)])


@pytest.mark.parametrize("seed", range(40))
def test_random_lines_of_forks_have_whole_epochs(seed: int) -> None:
    sources = random_sources(rng := random.Random(seed))
    subsets = [sources, *(rng.sample(sources, rng.choice([1, 1, 2, 3])) for _ in range(6))]
    line = [random_tree(rng, subset)[0] for subset in subsets]
    assert_whole_epochs(used_by(line, shuffle=seed % 3 > 0), sources)


def test_real_forks_leave_a_mixture_and_come_back(tmp_path: Path) -> None:
    job = JOBS / "counted_mixture.py"
    unbroken("reference", job, "--dir", tmp_path / "mixed", *sets(steps=3))
    for steps in (5, 7):
        line = "--dir", tmp_path / "alone", "--init-from", tmp_path / "mixed", *sets(alone=len(WEB), steps=steps)
        unbroken("run", job, *line, "--workers", 1, "--deadline", 60)
    unbroken("verify", tmp_path / "alone")
    unbroken("reference", job, "--dir", tmp_path / "last", "--init-from", tmp_path / "alone", *sets(steps=11))
    unbroken("export", tmp_path / "last", tmp_path / "out")
    uses = load_file(tmp_path / "out/model.safetensors")["0.count"].round()
    assert uses.sum() == 11 * BATCH
    assert all(uses[source].max() - uses[source].min() <= 1 for source in map(list, (WEB, CODE)))


def test_no_fork_guesses_at_a_damaged_record_of_a_mixture(tmp_path: Path) -> None:
    job, parent = JOBS / "counted_mixture.py", tmp_path / "parent"
    unbroken("run", job, "--dir", parent, "--workers", 1, "--deadline", 60)
    record = parent / "fingerprints/mixture.record"
    for damage in (lambda: record.write_bytes(record.read_bytes()[:-1]), record.unlink):
        damage()
        assert record.name in unbroken("verify", parent, status=1).output
        assert (
            record.name
            in unbroken("reference", job, "--dir", tmp_path / "fork", "--init-from", parent, status=2).errors
        )
    unbroken("run", job, "--dir", parent, "--workers", 1, "--deadline", 60)
    unbroken("verify", parent)
