"""A fork knows its sources again, also with more shards, or else asks. A plain count is the judge."""

import random
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec
import numpy
import pytest
from safetensors.torch import load_file
from torch.utils.data import ConcatDataset

from tests.data.test_mixture_counts import assert_whole_epochs, forked, trained_on
from tests.forks.forking import contents
from tests.jobs.counted_mixture import BATCH, Numbers, counting
from tests.support.harness import JOBS, sets, unbroken
from unbroken import Job
from unbroken.data import Mixture, TokenShards
from unbroken.data.sources import MixtureRecord, inherit, record_of
from unbroken.errors import Refused
from unbroken.numerics.batch_hashes import example_digest
from unbroken.numerics.data_order import Source
from unbroken.numerics.fork_start import ForkStart, with_fork_start
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.dataset import sample_examples

OTHER = Numbers(range(60_000, 60_037))


def write_shard(folder: Path, name: object, numbers: range) -> None:
    """Each window of one token is one of the `numbers`."""
    numpy.array([*numbers, 0], "uint16").tofile(folder / f"{name}.bin")


def on_shards(folder: Path, steps: int, mixed: bool = False, **fields: Any) -> Job:
    def collate(examples: list[Any]) -> tuple[Any, Any]:
        numbers = numpy.array([int(tokens) for tokens, _ in examples])
        return numbers, numbers

    shards = TokenShards(folder / "*.bin", 1, "uint16")
    return counting(Mixture([OTHER, shards], (1, 1)) if mixed else shards, steps=steps, collate=collate, **fields)


def test_the_same_shards_in_longer_windows_are_new_only_on_an_order(tmp_path: Path) -> None:
    write_shard(tmp_path, 0, range(400))
    longer = counting(TokenShards(tmp_path / "*.bin", 2, "uint16"), steps=8)
    with pytest.raises(Refused, match="--sources new"):
        forked(on_shards(tmp_path, 4), longer, 4)


@pytest.mark.parametrize("seed", range(60))
def test_no_example_comes_again_while_a_source_with_more_shards_has_an_unused_one(seed: int, tmp_path: Path) -> None:
    """The new shards sort anywhere, and the forks may shuffle and mix otherwise."""
    rng, uses, job, step = random.Random(seed), Counter[int](), None, 0
    names = iter(rng.sample(range(200), 12))
    for fork in range(4):
        for _ in range(added := rng.randint(fork == 0, 3)):
            numbers = range(len(uses), len(uses) + rng.choice([20, 20, 1, 47]))
            write_shard(tmp_path, next(names), numbers)
            uses.update(dict.fromkeys(numbers, 0))
        steps = step + (rng.randint(1, 4) if fork < 3 else 80)
        own = on_shards(tmp_path, steps, mixed=rng.random() < 0.5, shuffle=rng.random() < 0.7 or not added)
        job = forked(job, own, step) if job else own
        used = [number for number in trained_on(job, step) if number not in OTHER.numbers]
        for number in used:
            assert not uses[number] or all(uses.values())
            uses[number] += 1
        step = steps
    turns = used[len(uses) :]  # Whole epochs follow the one in which the source has grown.
    assert max(map(turns.count, uses)) - min(map(turns.count, uses)) <= 2


def test_new_shards_are_shuffled_in_with_the_rest_of_the_first_epoch(tmp_path: Path) -> None:
    write_shard(tmp_path, "a", range(500))
    parent = on_shards(tmp_path, 2)
    write_shard(tmp_path, "b", range(500, 1000))
    used = trained_on(forked(parent, on_shards(tmp_path, 12), 2), 2)
    assert 0.35 < sum(number >= 500 for number in used) / len(used) < 0.65


@pytest.mark.parametrize("names", ["0-of-3 1-of-3 2-of-3", "a b 0", "0-of-2 0-with 1-of-2"])
def test_shards_may_have_moved_or_have_new_names(names: str, tmp_path: Path) -> None:
    (old := tmp_path / "old").mkdir()
    parts = [range(20), range(20, 40), range(40, 64)]
    for number, part in enumerate(parts[:2]):
        write_shard(old, f"{number}-of-2", part)
    for name, part in zip(names.split(), [parts[0], parts[2], parts[1]] if "with" in names else parts, strict=True):
        write_shard(tmp_path, name, part)
    parent = on_shards(old, 2)
    assert sorted(trained_on(parent) + trained_on(forked(parent, on_shards(tmp_path, 4), 2), 2)) == list(range(64))


@pytest.mark.parametrize("mixed", [False, True])
@pytest.mark.parametrize("gets_another", [False, True])
def test_a_source_that_has_lost_a_shard_is_new_only_on_an_order(
    mixed: bool, gets_another: bool, tmp_path: Path
) -> None:
    for number in range(9):
        write_shard(tmp_path, number, range(10 * number, 10 * number + 10))
    parent = on_shards(tmp_path, 2, mixed)
    record = record_of(empty_model(parent))
    (tmp_path / "3.bin").unlink()
    if gets_another:
        write_shard(tmp_path, "4a", range(100, 110))
    fork = empty_model(on_shards(tmp_path, 4, mixed))
    with pytest.raises(Refused, match="--sources new"):
        inherit(fork, record, (), 2 * BATCH)
    assert inherit(fork, record, (), 2 * BATCH, [("", "new")]).dropped


@pytest.mark.parametrize("mixed", [False, True])
@pytest.mark.parametrize("place", [0, 20, 48])
def test_any_other_data_set_may_grow_at_either_end(place: int, mixed: bool) -> None:
    def job(numbers: list[int], steps: int) -> Job:
        examples = [(number, 0) for number in numbers]
        return counting(Mixture([examples], [1]) if mixed else examples, steps=steps)

    parent, grown = job(list(range(48)), 2), job([*range(place), *range(48, 80), *range(place, 48)], 5)
    if place == 20:
        for flag, message in (("", "--sources new"), ("same", "not all at its end")):
            with pytest.raises(Refused, match=message):
                forked(parent, grown, 2, flag)
    else:
        assert sorted(trained_on(parent) + trained_on(forked(parent, grown, 2), 2)) == list(range(80))


@pytest.mark.parametrize("has_names", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_new_parts_are_found_without_a_record_of_names(seed: int, has_names: bool, tmp_path: Path) -> None:
    """In a `ConcatDataset`, or among the shards of a run of an earlier version."""
    rng, parts = random.Random(seed), [range(start, start + 16) for start in range(0, 112, 16)]

    def job(numbers: list[int], steps: int) -> Job:
        if not has_names:
            return counting(ConcatDataset([Numbers(parts[number]) for number in numbers]), steps=steps)
        for number in numbers:
            write_shard(tmp_path, number, parts[number])
        return on_shards(tmp_path, steps)

    parent = job(sorted(rng.sample(range(7), 4)), 2)
    model, used = empty_model(parent), trained_on(parent)
    examples = {index: example_digest(parent.dataset[index])[:8] for index in range(64)}
    record = MixtureRecord.of_one_data_set(model.order, examples) if has_names else record_of(model)
    grown = job(list(range(7)), 7)
    sources, _ = inherit(empty_model(grown), record, (), 2 * BATCH)
    assert sorted(used + trained_on(with_fork_start(grown, ForkStart(sources=sources)), 2)) == list(range(112))


class Picture:
    def __init__(self, number: int) -> None:
        self.number = number


def on_pictures(starts: list[int], weights: list[int], steps: int) -> Job:
    def collate(examples: list[Picture]) -> tuple[Any, Any]:
        return (numpy.array([picture.number for picture in examples]),) * 2

    sources = [list(map(Picture, range(start, start + 64))) for start in starts]
    return counting(Mixture(sources, weights), steps=steps, collate=collate)


def test_sources_of_objects_are_told_apart_by_their_contents() -> None:
    parent = on_pictures([0, 64], [1, 3], 4)
    used = trained_on(parent) + trained_on(forked(parent, on_pictures([64], [1], 5), 4), 4)
    assert sorted(number for number in used if number >= 64) == list(range(64, 128))


def test_an_earlier_version_s_hash_of_an_object_proves_nothing() -> None:
    record = record_of(empty_model(on_pictures([0, 64], [1, 3], 4)))
    sources = tuple(Source(source.order, first=example_digest(Picture(0))) for source in record.sources)
    with pytest.raises(Refused, match="--sources"):
        inherit(empty_model(on_pictures([64], [1], 5)), msgspec.structs.replace(record, sources=sources), (), 64)


def test_a_data_set_of_an_earlier_version_may_grow() -> None:
    parent, job = counting(Numbers(range(40)), steps=2), counting(Numbers(range(64)), steps=4)
    model = empty_model(parent)
    examples = {index: example_digest(parent.dataset[index])[:8] for index in range(40)}
    assert dict([next(sample_examples(model))]).items() <= examples.items()
    sources, _ = inherit(empty_model(job), MixtureRecord.of_one_data_set(model.order, examples), (), 2 * BATCH)
    assert sorted(trained_on(parent) + trained_on(with_fork_start(job, ForkStart(sources=sources)), 2)) == [*range(64)]


def test_a_lone_data_set_that_may_have_been_transformed_is_not_read_again() -> None:
    """The first fork need not ask, since it reads the same indices either way."""
    plain, shifted = Numbers(range(96)), Numbers(range(1000, 1096))
    parent = counting(plain, steps=2)
    first, last = forked(parent, counting(shifted, steps=4), 2), counting(plain, steps=6)
    with pytest.raises(Refused, match="--sources same"):
        forked(first, last, 4)
    used = trained_on(parent) + trained_on(first, 2) + trained_on(forked(first, last, 4, "same"), 4)
    assert sorted(number % 1000 for number in used) == list(range(96))
    assert trained_on(forked(first, last, 4, "new"), 4) == trained_on(counting(plain, steps=4), 2)


def test_a_source_may_be_named_although_it_is_transformed_and_has_grown() -> None:
    parent = counting(Mixture([Numbers(range(40)), OTHER], (1, 1)), steps=2)
    job = counting(Mixture([OTHER, Numbers(range(1000, 1064))], (1, 1)), steps=20)
    with pytest.raises(Refused, match="--sources 1=0"):
        forked(parent, job, 2)
    used = trained_on(parent) + trained_on(forked(parent, job, 2, "1=0"), 2)
    assert_whole_epochs([number % 1000 for number in used if number not in OTHER.numbers], [range(64)])


@pytest.mark.parametrize("flag", ["2=new", "0=2", "0=0,1=0", "0=new,0=new", "1=0"])
def test_a_choice_that_cannot_be_meant_is_refused(flag: str) -> None:
    job = counting(Mixture([Numbers(range(40)), OTHER], (1, 1)), steps=4)
    with pytest.raises(Refused, match="--sources"):
        forked(job, job, 2, flag)


def test_a_real_fork_with_more_examples_resumes_and_uses_each_once(tmp_path: Path) -> None:
    job, parent, fork = JOBS / "counted_mixture.py", tmp_path / "parent", tmp_path / "fork"
    unbroken("reference", job, "--dir", parent, *sets(alone=50, steps=2))
    for steps in (4, 7):
        line = "--dir", fork, "--init-from", parent, *sets(alone=7 * BATCH, steps=steps)
        unbroken("run", job, *line, "--workers", 1, "--deadline", 60)
    unbroken("verify", fork)
    unbroken("export", fork, tmp_path / "out")
    assert load_file(tmp_path / "out/model.safetensors")["0.count"].round()[: 7 * BATCH].tolist() == [1] * 7 * BATCH
    line = "reference", job, "--dir", tmp_path / "less", "--init-from", fork, *sets(alone=60, steps=8)
    assert "`--sources new`" in unbroken(*line, status=2).errors and not contents(tmp_path / "less")
    unbroken(*line, "--sources", "new")
