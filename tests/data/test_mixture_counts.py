"""Wherever a mixture stands, each example of a source comes once before any comes twice. A plain count is the judge."""

import random
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import msgspec
import pytest
from safetensors.torch import load_file
from torch.utils.data import ConcatDataset, Subset

from tests.jobs.counted_mixture import BATCH, BOOKS, CODE, WEB, Numbers, counting
from tests.support.harness import JOBS, sets, unbroken
from unbroken import Job
from unbroken.agent.init_from.mixtures import read_mixture, record_mixture
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import open_store
from unbroken.data import Mixture, TokenShards
from unbroken.data.memory import DataInMemory
from unbroken.data.sources import MixtureRecord, check_weights, inherit, record_of
from unbroken.errors import Refused
from unbroken.numerics.batches import load_batch, load_held_out
from unbroken.numerics.digests import digest
from unbroken.numerics.fork_start import ForkStart, with_fork_start
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.dataset import sample_examples

JOB = JOBS / "counted_mixture.py"
SEEDS = range(25)


class Transformed:
    def __init__(self, inner: Any) -> None:
        self.inner = inner

    def __len__(self) -> int:
        return len(self.inner)

    def __getitem__(self, index: int) -> tuple[int, int]:
        return self.inner[index][0], 1


class InAThread(Transformed):
    def __getitem__(self, index: int) -> tuple[int, int]:
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(super().__getitem__, index).result()


WRAPPERS: list[Callable[[Any], Any]] = [
    Transformed,
    InAThread,
    lambda inner: Subset(inner, range(len(inner))[::-1]),
    lambda inner: ConcatDataset([inner]),
    lambda inner: Mixture([Transformed(inner)], [1]),
    lambda inner: Transformed(counting(inner).dataset),
]


def random_sources(rng: random.Random) -> list[range]:
    return [range(*ends) for ends in pairwise(accumulate(rng.sample(range(1, 60), rng.randint(3, 6)), initial=0))]


def random_tree(rng: random.Random, sources: Sequence[range]) -> tuple[Any, dict[range, float]]:
    """Mixtures within mixtures, and each source's share."""
    if len(sources) == 1:
        return Numbers(sources[0]), {sources[0]: 1.0}
    cuts = sorted(rng.sample(range(1, len(sources)), rng.randint(1, max(len(sources) - 2, 1))))
    parts = [random_tree(rng, sources[start:stop]) for start, stop in pairwise([0, *cuts, len(sources)])]
    weights = [rng.randint(1, 9) for _ in parts]
    shares = {
        source: share * weight / sum(weights)
        for (_, inner), weight in zip(parts, weights, strict=True)
        for source, share in inner.items()
    }
    return Mixture([dataset for dataset, _ in parts], weights), shares


def trained_on(job: Job, after: int = 0) -> list[int]:
    model = empty_model(job)
    keys = model.order.all_micro_batches(range(after + 1, job.steps + 1))
    return [number for key in keys for number in load_batch(model, model.order, *key).inputs[0].tolist()]


def evaluated(held_out: Any) -> list[int]:
    model = empty_model(counting(Numbers(WEB), eval_dataset=held_out, eval_every=1, micro_batch=len(held_out)))
    return list(load_held_out(model, 0, "").inputs[0].tolist())


def assert_whole_epochs(used: Sequence[int], sources: Sequence[range]) -> None:
    for source in sources:
        own = [number for number in used if number in source]
        for start in range(0, len(own), len(source)):
            epoch = own[start : start + len(source)]
            assert len(set(epoch)) == len(epoch), source


def forked(parent: Job, job: Job, step: int, flag: str = "") -> Job:
    """`flag` is `--sources`."""
    choices = [item.rpartition("=")[::2] for item in flag.split(",") if item]
    record = msgspec.json.decode(msgspec.json.encode(record_of(empty_model(parent))), type=MixtureRecord)
    sources, dropped = inherit(empty_model(job), record, getattr(parent, "dropped", ()), step * BATCH, choices)
    fork = with_fork_start(job, ForkStart(sources=sources))
    object.__setattr__(fork, "dropped", dropped)
    return fork


@pytest.mark.parametrize("seed", SEEDS)
def test_nested_mixtures_have_whole_epochs_and_their_shares(seed: int) -> None:
    sources = random_sources(rng := random.Random(seed))
    mixture, shares = random_tree(rng, sources)
    used = trained_on(counting(mixture, steps=60, seed=seed, shuffle=seed % 3 > 0))
    assert_whole_epochs(used, sources)
    for source, share in shares.items():
        assert abs(sum(number in source for number in used) - share * len(used)) < 3


@pytest.mark.parametrize("seed", SEEDS)
def test_an_evaluation_has_each_example_once(seed: int) -> None:
    sources = random_sources(rng := random.Random(seed))
    flat = list(map(Numbers, sources))
    changing = Mixture(flat, lambda position: [0, position, *[7] * (len(flat) - 2)])
    for mixture in (random_tree(rng, sources)[0], changing):
        for held_out in (mixture, rng.choice(WRAPPERS)(mixture)):
            assert sorted(evaluated(held_out)) == list(range(sources[-1].stop))


def test_indices_that_a_filter_has_chosen_never_give_other_examples() -> None:
    mixture = Mixture([Numbers(WEB), Numbers(CODE)], (1, 1))
    assert mixture[0] and len(evaluated(Subset(mixture, range(len(mixture))))) == len(mixture)
    chosen = [index for index in range(len(mixture)) if mixture[index][0] in CODE]
    with pytest.raises(Refused, match="Filter the data sets within it"):
        evaluated(Subset(mixture, chosen))


def test_a_start_that_loads_no_example_keeps_the_recorded_hashes(tmp_path: Path) -> None:
    model, store = empty_model(counting(Mixture([Numbers(WEB), Numbers(CODE)], (1, 1)))), open_store(str(tmp_path))
    for loads in (True, False):
        record_mixture(store, record_of(model, loads))
        assert read_mixture(store) == record_of(model)


def test_the_start_of_a_held_out_mixture_follows_its_weights() -> None:
    used = evaluated(Subset(Mixture([Numbers(WEB), Numbers(CODE)], (1, 3)), range(20)))
    assert sum(number in CODE for number in used) == 15


@pytest.mark.parametrize("seed", SEEDS)
def test_a_wrapped_mixture_has_whole_epochs_or_is_refused(seed: int) -> None:
    sources, wrap = random_sources(random.Random(seed)), WRAPPERS[seed % len(WRAPPERS)]
    flat, total = list(map(Numbers, sources)), sources[-1].stop
    job = counting(wrap(Mixture(flat, list(map(len, sources)))), global_batch=total, steps=3, shuffle=seed % 2 > 0)
    assert Counter(trained_on(job)) == dict.fromkeys(range(total), 3)
    job = replace(job, dataset=wrap(Mixture(flat, [total, *map(len, sources[1:])])))
    for read in (lambda: trained_on(replace(job, steps=1)), lambda: list(sample_examples(empty_model(job)))):
        with pytest.raises(Refused, match=r"never reach others.*--init-from"):
            read()


@pytest.mark.parametrize("seed", SEEDS)
def test_each_source_goes_on_through_forks_that_mix_it_anew(seed: int) -> None:
    sources, shuffle = random_sources(rng := random.Random(seed)), seed % 3 > 0
    first = random_tree(rng, sources[:-1])[0] if seed % 4 else Numbers(sources[0])
    job, step = counting(first, steps=40, shuffle=shuffle), rng.randint(1, 9)
    used = trained_on(job)[: step * BATCH]
    for _ in range(3):
        rng.shuffle(sources)
        mixture = random_tree(rng, sources)[0]
        if rng.random() < 0.5:
            mixture = Mixture(mixture.datasets, lambda at, m=mixture: [at, *[90] * (len(m.datasets) - 1)])
        job, more = forked(job, counting(mixture, steps=40, shuffle=shuffle), step), rng.randint(1, 9)
        own = trained_on(job, step)
        used, step = used + own[: more * BATCH], step + more
        assert trained_on(forked(job, counting(mixture, steps=40, shuffle=shuffle), step), step) == own[more * BATCH :]
    assert_whole_epochs(used, sources)


def test_a_fork_tells_sources_of_one_length_apart() -> None:
    a, b, c = (Numbers(range(start, start + 40)) for start in (0, 40, 80))
    parent = counting(Mixture([a, b], (1, 3)), steps=2)
    fork = forked(parent, counting(Mixture([c, b, a], (1, 1, 1)), steps=20), 2)
    assert_whole_epochs(trained_on(parent) + trained_on(fork, 2), [a.numbers, b.numbers, c.numbers])


def test_a_source_goes_on_after_a_transform_has_come_and_gone() -> None:
    class Shifted:
        def __init__(self, inner: Numbers) -> None:
            self.inner = inner

        def __len__(self) -> int:
            return len(self.inner)

        def __getitem__(self, index: int) -> tuple:
            return tuple(part + 40 for part in self.inner[index])

    a, b = Numbers(range(40)), Numbers(range(40, 80))
    parent = counting(Mixture([a, b], (1, 1)), steps=2)
    transformed, plain = (
        counting(Mixture([a, Shifted(b)], (1, 1)), steps=4),
        counting(Mixture([a, b], (1, 1)), steps=20),
    )
    first = forked(parent, transformed, 2, "same")
    second = forked(first, plain, 4, "1=1")
    for earlier, job, step in ((parent, transformed, 2), (first, plain, 4)):
        with pytest.raises(Refused, match=r"its source 1 .* `--sources new`.* `--sources same`"):
            forked(earlier, job, step)
    between = [number - 40 * (number >= 80) for number in trained_on(first, 2)]
    assert_whole_epochs(trained_on(parent) + between + trained_on(second, 4), [a.numbers, b.numbers])


@pytest.mark.parametrize("keeps_the_other", [False, True])
def test_a_source_goes_on_after_another_of_its_length_has_replaced_it(keeps_the_other: bool) -> None:
    a, b, c = (Numbers(range(start, start + 40)) for start in (0, 40, 80))
    parent, last = counting(Mixture([a, b], (1, 1)), steps=2), [a, b, c][: 2 + keeps_the_other]
    first = forked(parent, counting(Mixture([a, c], (1, 1)), steps=4), 2, "new")
    second = forked(first, counting(Mixture(last, [1] * len(last)), steps=20), 4)
    assert_whole_epochs(trained_on(parent) + trained_on(first, 2) + trained_on(second, 4), [a.numbers, b.numbers])


@pytest.mark.parametrize(("step", "next_example"), [(1, 16), (3, 20)])
def test_a_fork_reads_on_in_a_source_that_has_grown(step: int, next_example: int) -> None:
    parent, job = (counting(Mixture([Numbers(range(size))], [1]), steps=step + 1, shuffle=False) for size in (20, 99))
    assert trained_on(forked(parent, job, step), step) == list(range(next_example, next_example + BATCH))


@pytest.mark.parametrize("weights", [lambda at: (4100 - at, at), lambda at: [(1, 2)][at // 4100]])
def test_weights_need_not_exist_beyond_the_run(weights: Callable[[int], tuple[int, int]]) -> None:
    job = counting(Mixture([Numbers(range(10**6))] * 2, weights), global_batch=4, steps=1025)
    for steps in (1025, 4099):
        job = replace(job, steps=steps, global_batch=4100 // steps)
        assert len(trained_on(job, steps - 1)) == 4100 // steps
    list(sample_examples(model := empty_model(job)))
    check_weights(model)


def test_a_plain_mixture_has_the_order_that_stored_runs_have() -> None:
    found = []
    for weights in ((0.7, 0.299, 0.001), lambda at: (at, 9000, 100 * (at < 15_001))):
        mixture = Mixture([range(97), range(1000), range(5)], weights).in_order_of_a_run(seed=3, shuffle=True)
        found += map(mixture.source_of, [*range(20_000), *range(10**7, 10**7 + 100)])
    assert digest(repr(found).encode()) == "0292e253e3a81f6e4cb37ff440f5b8a9"


def test_many_sources_have_the_pin_that_stored_runs_have(tmp_path: Path) -> None:
    (tmp_path / "a.bin").write_bytes(bytes(64))
    mixture = Mixture([TokenShards(tmp_path / "a.bin", 4, "uint16")] * 20, [1] * 20)
    in_a_checkout, installed = "4ade44a97aab46b9dbe6fcd7f0582aa5", "d521207e707e948caee4fa44502b6bd2"
    assert DataInMemory(counting(mixture)).digests["dataset.datasets"] in (in_a_checkout, installed)


def test_a_real_fork_with_other_weights_goes_on_in_each_source(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path / "parent", *sets(web=6, steps=3))
    for steps in (4, 5):
        line = "--dir", tmp_path / "fork", "--init-from", tmp_path / "parent", *sets(web=1, steps=steps)
        unbroken("run", JOB, *line, "--workers", 1, "--deadline", 60)
    line = "--dir", tmp_path / "last", "--init-from", tmp_path / "fork", *sets(web=3, steps=11)
    unbroken("reference", JOB, *line)
    unbroken("export", tmp_path / "last", tmp_path / "out")
    uses = load_file(tmp_path / "out/model.safetensors")["0.count"].round()
    assert uses.sum() == 11 * BATCH
    assert all(uses[source].max() - uses[source].min() <= 1 for source in map(list, (WEB, BOOKS, CODE)))


def test_bad_weights_within_the_run_are_refused_before_step_1(tmp_path: Path) -> None:
    run = unbroken("run", JOB, "--dir", tmp_path, "--json", "--workers", 1, *sets(steps=20), status=2)
    assert "at position 201" in run.errors + run.output and not run.all("step")


def test_a_run_with_the_earlier_order_of_a_nested_mixture_needs_a_fork(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path / "old", *sets(steps=1))
    run = read_run(open_store(str(tmp_path / "old")))
    assert run
    settings = {name: value for name, value in run.job.settings.items() if "Mixture" not in name}
    older = msgspec.structs.replace(run, job=msgspec.structs.replace(run.job, settings=settings), texts=0)
    (tmp_path / "old/run.json").write_bytes(checked_json.encode(older, indent=1))
    (tmp_path / "old/fingerprints/mixture.record").unlink()
    refused = unbroken("run", JOB, "--dir", tmp_path / "old", "--workers", 1, status=2)
    assert f"--init-from {tmp_path / 'old'}" in refused.errors
    fork = "reference", JOB, "--dir", tmp_path / "fork", "--init-from", tmp_path / "old"
    assert "did not record its Mixture" in unbroken(*fork, status=2).errors
    unbroken(*fork, "--sources", "new")
