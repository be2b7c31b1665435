"""A starting host compares every rate, and every batch that it has time for, with the run's. It says what it skips."""

import os
import random
import socket
import threading
import time
import uuid
from collections import UserDict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property, partial
from itertools import chain, count
from pathlib import Path
from typing import Any, NamedTuple

import numpy
import pytest
import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import LambdaLR

from tests.support import inprocess
from unbroken import events
from unbroken.agent.preflight_runner import batch_reader, data_check, runner
from unbroken.agent.preflight_runner.batch_reader import BatchReader
from unbroken.agent.preflight_runner.data_check import InputCheck
from unbroken.checkpoint.records import fingerprints, logs
from unbroken.checkpoint.store import Store, open_store
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.batch_hashes import BatchHasher
from unbroken.numerics.constants import Constants
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.miniatures import trial_settings
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.rate_hashes import WIDTH, RateHashes, RateShare, carried_hash, earlier_hashes
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import combine_step_stats
from unbroken.preflight.checks import all_rates
from unbroken.preflight.profiling.probe import probe_layer

X = torch.randn(2000, 2, generator=torch.Generator().manual_seed(0))
JOB = Job(
    layers=[lambda: nn.Linear(2, 2)],
    dataset=torch.utils.data.TensorDataset(X, X),
    loss=lambda output, target: ((output - target).square().sum(), len(target)),
    optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
    global_batch=20,
    micro_batch=10,
    steps=100,
    shuffle=False,
)


@dataclass
class Graph:
    features: Any
    source: object = None


@pytest.fixture
def store(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Store:
    """Nothing here depends on the machine's speed, and no alarm is set in the tests' own process."""
    for name in ("_RESUME_SECONDS", "_AHEAD_SECONDS", "_TRIAL_SECONDS"):
        monkeypatch.setattr(data_check, name, 1e6)
    monkeypatch.setattr(all_rates, "SECONDS", 1e6)
    monkeypatch.setattr(batch_reader, "_NOTE_SECONDS", 1e6)
    monkeypatch.setattr(BatchReader, "_set_alarm", lambda *_: None)
    return open_store(str(tmp_path))


def rates_of(job: Job) -> RateHashes:
    probes = inprocess.probe(job)
    schedules = [b"".join(all_rates.learning_rate_hashes(empty_model(job)))] if job.learning_rate else []
    schedules = schedules or [schedule for probe in probes for schedule in probe.schedules.values()]
    owners = tuple(name for probe in probes for name in probe.schedule_owners)
    return all_rates.running_hashes(schedules, probes[0].initial_rates.values(), owners)


def record(store: Store, *entries: events.Event) -> None:
    log = logs.history_log(store, len(store.list("history")) + 1)
    for entry in entries:
        log.append(entry)
    log.flush()


def stepped(step: int, data: int = 0, rates: int = 0) -> events.Stepped:
    return events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0, data=data, rates=rates, rates_from="table")


def train(store: Store, job: Job, steps: int, hashed: Hashed = Hashed.BATCH) -> None:
    reader = BatchReader(job, 0)
    with reader.hashing(hashed):
        record(store, *(stepped(step, reader.step(step)) for step in range(1, steps + 1)))


def start(store: Store, job: Job, from_save: int = 0) -> list[str]:
    """Checks the data as a starting host does, and returns the warnings."""
    InputCheck(store, from_save, (warnings := list[str]()).append).check_data(BatchReader(job, 0), is_new=False)
    return warnings


def edited(index: int) -> Any:
    return torch.utils.data.TensorDataset(X, X.index_fill(0, torch.tensor(index), 7.0))


def decays(at: int, scheduler: bool, steps: int = 1100) -> Job:
    def factor(step: int) -> float:
        return 1.0 if step < at else 0.1

    if scheduler:
        return replace(JOB, steps=steps, lr_scheduler=lambda optimizer: LambdaLR(optimizer, factor))
    return replace(JOB, steps=steps, learning_rate=lambda step: 0.01 * factor(step))


@pytest.mark.parametrize("scheduler", [False, True])
def test_no_rate_that_was_used_may_change(store: Store, scheduler: bool) -> None:
    rates = rates_of(decays(1010, scheduler, steps=1020))
    record(store, stepped(1020, rates=rates.after(1020)))
    check = InputCheck(store, 1020, pytest.fail)
    check.record_rates(rates, live=False)
    check.check_rates(rates_of(decays(1010, scheduler, steps=5000)), live=True)
    for other in (decays(1011, scheduler), decays(1050, scheduler), JOB):
        with pytest.raises(Refused, match="the learning rates up to step 1020"):
            check.check_rates(rates_of(other), live=False)


def test_later_rates_may_change_only_while_no_other_host_trains(store: Store) -> None:
    record(store, stepped(1000, rates=rates_of(JOB).after(1000)))
    check, later = InputCheck(store, 1000, pytest.fail), rates_of(decays(1010, scheduler=False))
    check.record_rates(rates_of(JOB), live=False)
    check.check_rates(later, live=False)
    with pytest.raises(Refused, match="the learning rate of step 1011"):
        check.check_rates(later, live=True)


def test_rates_that_an_older_version_did_not_record_get_a_warning(store: Store) -> None:
    record(store, stepped(1000))
    InputCheck(store, 1000, (warnings := list[str]()).append).check_rates(rates_of(decays(5, False)), live=False)
    assert "Only samples of the learning rates" in warnings[0]


def test_one_other_example_is_refused_before_the_run_has_used_it(store: Store) -> None:
    assert start(store, replace(JOB, steps=10)) == [] and start(store, JOB) == []
    for index, step in ((0, 1), (1981, 100)):
        with pytest.raises(Refused, match=f"the batch of step {step} is not"):
            start(store, replace(JOB, dataset=edited(index)))


def test_one_other_held_out_example_is_refused(store: Store) -> None:
    start(store, replace(JOB, eval_dataset=JOB.dataset, eval_every=5))
    with pytest.raises(Refused, match="the held-out set differs"):
        start(store, replace(JOB, eval_dataset=edited(1234), eval_every=5))


def test_an_example_may_be_mended_after_the_job_has_failed_on_it(store: Store) -> None:
    start(store, JOB)
    train(store, JOB, 4)
    record(store, events.Failed(0, "not finite", 1))
    with pytest.raises(Refused, match="the batch of step 4 is not"):
        start(store, replace(JOB, dataset=edited(79)))
    mended = replace(JOB, dataset=edited(80))
    assert "goes on with this host's data" in start(store, mended)[0]
    train(store, mended, 5)
    with pytest.raises(Refused, match="the batch of step 5 is not"):
        start(store, JOB)


def test_after_a_failure_only_a_copy_that_mends_it_is_taken_and_the_old_one_cannot_return(store: Store) -> None:
    start(store, JOB)
    train(store, JOB, 4)
    record(store, events.Failed(0, "not finite", 1))
    with pytest.raises(Refused, match="the batch of step 51 is not"):
        start(store, replace(JOB, dataset=edited(1000)))
    start(store, mended := replace(JOB, dataset=edited(80)))
    with pytest.raises(Refused, match="the batch of step 5 is not"):
        start(store, JOB)
    assert start(store, mended) == []


class Hooked:
    """The examples of `JOB`, as `hook` changes them."""

    def __init__(self, hook: Callable[[int, Tensor], object]) -> None:
        self._hook = hook

    def __len__(self) -> int:
        return len(X)

    def __getitem__(self, index: int) -> tuple[object, Tensor]:
        return self._hook(index, X[index]), X[index]


def test_one_bad_read_of_the_first_host_turns_no_later_host_away(store: Store) -> None:
    errors = {1500: 1.0}
    start(store, replace(JOB, dataset=Hooked(lambda index, x: x + errors.pop(index, 0.0))))
    assert not errors
    start(store, JOB)


def test_a_cache_that_the_batches_refer_to_is_not_hashed(store: Store) -> None:
    cache: dict[int, Tensor] = {}
    dataset = Hooked(lambda index, x: Graph(cache.setdefault(index, x), cache))
    start(store, replace(JOB, dataset=dataset, collate=lambda rows: tuple(zip(*rows, strict=True)), steps=2))
    assert fingerprints.read_hashing(store) == fingerprints.Hashing(Hashed.BATCH_WITHOUT_OBJECTS, since=0)


def test_a_busy_host_checks_as_much_as_an_idle_one(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each example waits for a core for longer than the whole check may take."""
    waits = list[float]()
    monkeypatch.setattr(time, "monotonic", lambda: sum(waits))
    monkeypatch.setattr(type(default_device()), "preempted_seconds", lambda _: sum(waits))
    assert start(store, replace(JOB, dataset=Hooked(lambda _, x: waits.append(1e7) or x), steps=5)) == []


def test_data_that_is_too_slow_to_compare_gets_a_warning(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(data_check, "_AHEAD_SECONDS", 0)
    monkeypatch.setattr(data_check, "_TRIAL_SECONDS", 0)
    assert "Not all of this host's data" in start(store, JOB)[0]


def in_objects(x: Tensor, wrap: Callable[[Tensor], object]) -> Job:
    def collate(rows: list[Tensor]) -> tuple[object, Tensor]:
        return wrap(torch.stack(rows)), torch.zeros(len(rows))

    return replace(JOB, dataset=x, collate=collate, steps=5)


def cyclic(x: Tensor) -> Graph:
    graph = Graph(x)
    graph.source = [graph]
    return graph


WRAPPERS: dict[str, Callable[[Tensor], object]] = {
    "dataclass": Graph,
    "cyclic": cyclic,
    "sparse": lambda x: x.to_sparse(),
    "nested": lambda x: torch.nested.nested_tensor(list(x), layout=torch.jagged),
    "object array": lambda x: numpy.array(x.tolist(), dtype=object),
    "set": lambda x: {*map(str, x.tolist())},
}


@pytest.mark.parametrize("kind", WRAPPERS)
def test_data_within_objects_is_compared(store: Store, kind: str) -> None:
    train(store, job := in_objects(X, WRAPPERS[kind]), 3)
    assert start(store, job, 3) == []
    with pytest.raises(Refused, match="the batch of step 2 is not the one that the run trained on"):
        start(store, in_objects(edited(30).tensors[1], WRAPPERS[kind]), 3)


def test_an_object_may_name_its_file_in_any_folder_and_what_cannot_be_read_is_named(tmp_path: Path) -> None:
    hasher, paths = BatchHasher(), [tmp_path / folder / "shard" for folder in "ab"]
    for path in paths:
        path.mkdir(parents=True)
    assert len({hasher((), Graph(X, (path, str(path), threading.Lock()))) for path in paths} - {0}) == 1
    assert hasher.opaque == {"lock"}


def test_a_key_within_an_object_counts_by_its_contents_and_not_by_its_address() -> None:
    keys = [Hooked(min), Hooked(min)]
    first, second = (BatchHasher()((), Graph({key: X})) for key in keys)
    assert 0 != first == second != BatchHasher()((), Graph({keys[0]: -X}))


def test_a_history_that_hashed_objects_by_their_type_still_matches(store: Store) -> None:
    train(store, job := in_objects(X, Graph), 3, Hashed.BATCH_WITHOUT_OBJECTS)
    assert start(store, job, 3) == []


def padding(empty: Callable[..., Any]) -> Callable[[Tensor], object]:
    def pad(x: Tensor) -> object:
        rows = torch.as_tensor(empty((len(x), 12)))
        rows[:, :2] = x
        return rows

    return pad


@pytest.mark.parametrize("empty", [torch.empty, numpy.empty])
def test_uninitialised_padding_is_no_edit_but_an_edit_is_still_found(store: Store, empty: Callable[..., Any]) -> None:
    record(store, stepped(1, data=12345))  # An older version hashed whatever the padding held.
    assert "Only the examples are compared" in start(store, in_objects(X, padding(empty)), 1)[0]
    assert fingerprints.read_hashing(store) == fingerprints.Hashing(Hashed.EXAMPLES, since=1)
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, in_objects(edited(30).tensors[1], padding(empty)), 1)


def test_results_stay_binding_however_many_logs_follow_and_whichever_is_damaged(store: Store) -> None:
    record(store, stepped(1), stepped(2))
    record(store, stepped(3), stepped(4), stepped(5))
    for path in store.list("history"):
        store.put(path, (store.get(path, 1 << 20) or b"")[:-10])
    for _ in range(40):
        record(store, events.Failed(0, "refused", 2))
    assert sorted(logs.read_recorded_results(store, 0, (damaged := list[str]()).append).steps) == [1, 3, 4]
    assert len(damaged) == 2


@pytest.mark.xfail(strict=True, reason="journal/bugs/large-data-set-on-a-host-alone.md")
def test_an_edit_of_data_that_is_too_slow_to_hash_is_refused(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(data_check, "_AHEAD_SECONDS", 0)
    monkeypatch.setattr(data_check, "_TRIAL_SECONDS", 0)
    start(store, JOB)
    with pytest.raises(Refused):
        start(store, replace(JOB, dataset=edited(1234)))


def resume_with_an_early_edit(store: Store, seconds: float, trained: int, steps: int = 300) -> list[str]:
    """Each example takes `seconds` to load. An epoch has 100 steps."""

    def slow(index: int, x: Tensor) -> Tensor:
        waits[0] += seconds
        return x + (index == odd)

    waits, odd, job = [0.0], -1, replace(JOB, dataset=Hooked(slow), steps=steps)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(BatchReader, "now", lambda _: waits[0])
        for name, limit in (("_RESUME_SECONDS", 1), ("_AHEAD_SECONDS", 5), ("_TRIAL_SECONDS", 0.5)):
            patch.setattr(data_check, name, limit)
        start(store, job)
        train(store, job, trained)
        patch.setattr(data_check, "saved_steps", lambda _: [trained])
        waits[0], odd = 0.0, trained * 20 % len(X) * (trained > 100) + 7
        InputCheck(store, None, (warnings := list[str]()).append).check_data(BatchReader(job, 0), is_new=False)
    assert waits[0] < 30
    return warnings


TOO_SLOW = pytest.mark.xfail(strict=True, reason="journal/bugs/large-data-set-on-a-host-alone.md")


@pytest.mark.parametrize(("seconds", "trained"), [(0.1, 90), (0.08, 150), pytest.param(1, 90, marks=TOO_SLOW)])
def test_an_edit_of_an_example_that_a_later_epoch_reads_again_is_refused(
    store: Store, seconds: float, trained: int
) -> None:
    with pytest.raises(Refused, match=f"the batch of step {1 if trained < 100 else 51} is not the one that the run"):
        resume_with_an_early_edit(store, seconds, trained)


@pytest.mark.parametrize("case", ["one epoch", "far too slow", "others are training"])
def test_a_start_does_not_wait_for_a_second_reading_in_vain(
    store: Store, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    if case == "others are training":
        monkeypatch.setattr(data_check, "read_status", lambda _: object())
    seconds, steps = 0.5 if case == "far too slow" else 0.1, 100 if case == "one epoch" else 300
    assert "is the first that was left out" in resume_with_an_early_edit(store, seconds, 90, steps)[0]


def rates_at_resume(job: Job, saved_step: int) -> RateHashes:
    model = empty_model(job)
    model.saved_step = saved_step
    probe, _ = probe_layer(model, 0, ((), ()), ())
    schedules = [b"".join(all_rates.learning_rate_hashes(model))] if job.learning_rate else probe.schedules.values()
    return all_rates.running_hashes(list(schedules), ())


def voted_rates(job: Job, table: RateHashes, *workers: Iterable[int], held: bool = False) -> list[int]:
    """The steps' hashes, if each worker takes part in the steps given. With `held`, the nth worker has layer n."""
    models, takes_part, hashes = [empty_model(job) for _ in workers], [list(steps) for steps in workers], []
    for index, model in enumerate(models):
        model.rates = table
        if held:
            model.build(index, at_start=True)
    for number in takes_part[0] if len(workers) == 1 else sorted({*chain(*takes_part)}):
        present = [model for model, steps in zip(models, takes_part, strict=True) if number in steps]
        steps = [Step(m, [Bucket([*m.layer_states.values()], 1, m.device)] * held, number) for m in present]
        for bucket in (bucket for step in steps for bucket in step.buckets):
            bucket.settle(bucket.local_amaxes())
        result = combine_step_stats(number, [step.stats() for step in steps], None)
        assert result
        hashes.append(result.rates)
        for step in steps:
            step.apply(result)
    return hashes


def test_a_worker_carries_the_hash_beyond_its_table_until_it_misses_a_step() -> None:
    job = replace(JOB, learning_rate=lambda step: 0.01 / (step + 1))
    whole, table = rates_of(job), rates_of(replace(job, steps=10))
    steps = [*range(9, 20), *range(10, 30), 15, 30]
    assert voted_rates(job, table, [*steps, 32, 33]) == [*map(whole.after, steps), 0, 0]
    assert voted_rates(job, table, range(9, 20), range(19, 30)) == [*map(whole.after, range(9, 30))]


@pytest.mark.parametrize("scheduler", [False, True])
def test_rates_beyond_the_table_may_not_change(store: Store, monkeypatch: pytest.MonkeyPatch, scheduler: bool) -> None:
    monkeypatch.setattr(all_rates, "_MAX_STEPS", 1000)
    job = decays(1010, scheduler)
    record(store, stepped(1020, rates=voted_rates(job, rates_of(job), range(1, 1021), held=True)[-1]))
    with pytest.raises(Refused):
        InputCheck(store, 1020, print).check_rates(rates_at_resume(decays(1011, scheduler), 1020), live=False)
    InputCheck(store, 1020, pytest.fail).check_rates(rates_at_resume(job, 1020), live=False)


def test_rates_beyond_the_longest_table_may_not_change(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    record(store, stepped(1020, rates=rates_of(job := decays(5, False)).after(1020)))
    whole = rates_of(job)
    monkeypatch.setattr(all_rates, "_LONGEST", 100)
    same, other = rates_at_resume(job, 1020), rates_at_resume(decays(6, False), 1020)
    assert (same.skipped, same.first_difference(whole), other.first_difference(whole)) == (1000, None, 1001)
    InputCheck(store, 1020, pytest.fail).check_rates(same, live=False)
    with pytest.raises(Refused):
        InputCheck(store, 1020, print).check_rates(other, live=False)


def drawing(scheduler: bool, since: int, steps: int, low: float = 0.5) -> Job:
    def factor(step: int) -> float:
        return random.uniform(low, 1.0) if step >= since else 1.0

    if scheduler:
        return replace(JOB, steps=steps, lr_scheduler=lambda optimizer: LambdaLR(optimizer, factor))
    return replace(JOB, steps=steps, learning_rate=lambda step: 0.01 * factor(step))


@pytest.mark.parametrize("scheduler", [False, True])
@pytest.mark.parametrize("since", [0, 270], ids=["always", "only beyond the table"])
def test_random_rates_beyond_the_table_may_not_change(store: Store, scheduler: bool, since: int) -> None:
    job, table = drawing(scheduler, since, 300), rates_of(drawing(scheduler, since, 260))
    record(store, stepped(280, rates=voted_rates(job, table, range(1, 281), held=True)[-1]))
    InputCheck(store, 280, pytest.fail).check_rates(rates_of(job), live=False)
    with pytest.raises(Refused, match="the learning rates up to step 280"):
        InputCheck(store, 280, print).check_rates(rates_of(drawing(scheduler, since, 300, low=0.6)), live=False)


@pytest.mark.parametrize("scheduler", [False, True])
def test_random_rates_that_an_older_version_hashed_with_other_seeds_get_a_warning(
    store: Store, scheduler: bool
) -> None:
    record(store, events.Stepped(0, 280, 1.0, 1.0, 1, "hash", 1.0, rates=2**32 + 1))
    check, job = InputCheck(store, 280, (warnings := list[str]()).append), drawing(scheduler, 0, 300)
    check.check_rates(runner._hash_rates(empty_model(job), inprocess.probe(job), 1), live=False)
    assert "Only samples of the learning rates" in warnings[0]
    with pytest.raises(Refused):
        check.check_rates(rates_of(decays(5, scheduler)), live=False)


def test_stages_with_different_schedulers_carry_the_hash_together() -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        return torch.optim.SGD([{"params": [p for _, p in named], "label": named[0][0]}], lr=0.01)

    job = replace(decays(15, scheduler=True, steps=20), layers=[*JOB.layers] * 2, optimizer=optimizer)
    whole, table = rates_of(job), rates_of(replace(job, steps=10))
    assert table.owners == ("0", "1")
    assert voted_rates(job, table, range(1, 21), range(1, 21), held=True) == [*map(whole.after, range(1, 21))]


class Impatient(torch.optim.SGD):
    def step(self) -> None:  # type: ignore[override]
        (group,) = self.param_groups
        group["updates"] = group.get("updates", 0) + 1
        group["momentum"] = 0.5 * (group["updates"] >= 12)


def by_size(optimizer: torch.optim.Optimizer) -> LambdaLR:
    return LambdaLR(optimizer, lambda _: 1 / optimizer.param_groups[0]["params"][0].numel())


UNLIKE_THE_TRIAL = {
    "scheduler": replace(
        JOB, steps=10, lr_scheduler=by_size, layers=[lambda: nn.Linear(2, 50), lambda: nn.Linear(50, 2)]
    ),
    "optimizer": replace(decays(5, True, steps=10), optimizer=lambda named: Impatient([p for _, p in named], lr=0.01)),
}


@pytest.mark.parametrize("cause", UNLIKE_THE_TRIAL)
def test_rates_that_are_not_the_trial_s_have_the_hash_of_a_longer_table(cause: str) -> None:
    job = UNLIKE_THE_TRIAL[cause]
    expected = [*map(rates_of(longer := replace(job, steps=20)).after, range(1, 16))]
    assert all(expected) and voted_rates(longer, rates_of(job), range(1, 16), held=True) == expected


def test_a_worker_that_starts_beyond_the_table_catches_up_with_the_schedule() -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        return torch.optim.SGD([p for _, p in named], lr=named[0][1].std().item())

    job = replace(decays(12, scheduler=True, steps=20), optimizer=optimizer)
    whole, model = rates_of(job), empty_model(job)
    model.rates = runner._hash_rates(model, inprocess.probe(replace(job, steps=10)), 1)
    model.build(0, at_start=False)
    model.layers[0].weight.data.zero_()  # As a checkpoint replaces them.
    for step in (15, 16, 12):
        share = RateShare(whole.after(step - 1), (trial_settings(model, "0", step),))
        assert carried_hash(step, [share], 0) == whole.after(step)


@pytest.mark.parametrize("table", [100, 110], ids=["within the job", "with the job"])
def test_no_step_waits_for_the_scheduler_where_the_table_ends(table: int) -> None:
    asked = list[int]()
    scheduler = partial(torch.optim.lr_scheduler.LambdaLR, lr_lambda=lambda n: asked.append(n) or 1 / (1 + n))
    job = replace(JOB, learning_rate=None, lr_scheduler=scheduler, steps=110)
    model, counts = empty_model(job), []
    model.rates = runner._hash_rates(model, inprocess.probe(replace(job, steps=table)), 1)
    model.build(0, at_start=True)
    for number in range(1, 111):
        asked.clear()
        (bucket := Bucket([*model.layer_states.values()], 1, model.device)).settle(bucket.local_amaxes())
        Step(model, [bucket], number).stats()
        counts.append(len(asked))
    assert max(counts) <= 10


@pytest.mark.parametrize("scheduler", [False, True])
def test_a_vote_says_which_rates_came_before_it_even_beyond_the_table(scheduler: bool) -> None:
    """The rate falls within the steps that other hosts have trained. The run then goes back, and skips steps again."""
    job = decays(12, scheduler, steps=30)
    whole, model = rates_of(job), empty_model(job)
    model.rates = rates_of(replace(job, steps=10))
    model.build(0, at_start=False)
    for step in (11, 20, 21, 13, 25):
        share = Step(model, [], step)._rate_share()
        assert share and model.rates.end == 10 and earlier_hashes([share]) == {whole.after(step - 1)}


@pytest.mark.parametrize("in_table", [0.01, 0.02], ids=["as in the table", "unlike the table"])
def test_a_step_s_own_rate_is_the_last_that_is_asked_for_before_its_update(in_table: float) -> None:
    """A job may note that step, for a schedule of the momentum."""
    asked = list[int]()
    model = empty_model(replace(JOB, learning_rate=lambda step: asked.append(step) or 0.01))
    model.rates = rates_of(replace(JOB, steps=10, learning_rate=lambda _: in_table))
    for number in (10, 11, 12, 20, 13):
        step = Step(model, [], number)
        for _ in range(2):
            step.stats()
            assert asked[-1] == number - 1


@pytest.mark.parametrize("last_rate", [0.01, 0.02], ids=["the same", "another"])
def test_a_restarted_worker_computes_the_rates_again_only_if_the_last_was_another(
    tmp_path: Path, last_rate: float
) -> None:
    asked = list[int]()
    job = replace(JOB, learning_rate=lambda step: asked.append(step) or 0.01)
    dead, new = empty_model(replace(JOB, learning_rate=lambda n: last_rate if n == 79 else 0.01)), empty_model(job)
    whole, dead.rates = rates_of(job), rates_of(replace(job, steps=10))
    with open(tmp_path / "rates", "w+b") as file:
        new.rates, dead.rates_file, new.rates_file = dead.rates, file.fileno(), file.fileno()
        for number in (11, 90, 79, 80):
            Step(dead, [], number).stats()
        asked.clear()
        for number in (81, 70, 71):
            share = Step(new, [], number).stats().rate_share
            assert share and earlier_hashes([share]) == {whole.after(number - 1)}
    assert (asked == [79, 80, 69, 70]) == (last_rate == 0.01)


def test_slow_rates_are_no_hang(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each takes 0.1 s, and no block may take `SECONDS`."""
    calls = list[int]()
    monkeypatch.setattr(time, "monotonic", lambda: len(calls) / 10)
    model = empty_model(replace(JOB, steps=600, learning_rate=lambda step: calls.append(step) or 0.01))
    model.saved_step = 600
    sizes = [len(block) // WIDTH for block in all_rates.learning_rate_hashes(model)]
    assert sum(sizes) == 600 and max(sizes) / 10 < all_rates.SECONDS


@pytest.mark.parametrize("scheduler", [False, True])
def test_a_host_with_no_time_hashes_the_saved_steps_and_no_more(
    store: Store, monkeypatch: pytest.MonkeyPatch, scheduler: bool
) -> None:
    record(store, stepped(1020, rates=rates_of(decays(1010, scheduler)).after(1020)))
    monkeypatch.setattr(all_rates, "SECONDS", 0)
    check, same = InputCheck(store, 1020, pytest.fail), rates_at_resume(decays(1010, scheduler, steps=10**9), 1020)
    check.check_rates(same, live=False)
    assert not same.after(2000)
    with pytest.raises(Refused, match="the learning rates up to step 1020"):
        check.check_rates(rates_at_resume(decays(1011, scheduler, steps=10**9), 1020), live=False)


def test_an_object_in_a_batch_may_note_which_process_loaded_it(store: Store) -> None:
    for process in (1, 2):
        start(store, in_objects(X, partial(Graph, source=process)))


SIGNED: dict[str, Callable[[Tensor], object]] = {
    "dictionary": lambda x: {"features": x, "process": os.getpid()},
    "tuple": lambda x: (x, len(x), os.getpid()),
    "list": lambda x: {"features": x, "hosts": [socket.gethostname()] * len(x)},
    "text": lambda x: (x, f"loaded by {socket.gethostname()}:{os.getpid()}"),
    "tensor": lambda x: (x, torch.full((len(x),), os.getpid())),
    "seconds": lambda x: (x, int(time.time())),
}


@pytest.mark.parametrize("kind", SIGNED)
def test_a_batch_may_note_which_process_loaded_it(store: Store, monkeypatch: pytest.MonkeyPatch, kind: str) -> None:
    for host in (1, 2):
        with monkeypatch.context() as patch:
            patch.setattr(os, "getpid", partial(int, 1000 + host))
            patch.setattr(socket, "gethostname", partial(str, f"host{host}"))
            patch.setattr(time, "time", partial(float, 2e9 + 1000 * host))
            (warning,) = start(store, in_objects(X, SIGNED[kind]))
        assert "Not compared between hosts or at a resume: batch[0][" in warning
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, in_objects(edited(30).tensors[1], SIGNED[kind]))


def test_other_constants_in_a_dictionary_are_compared(store: Store) -> None:
    assert start(store, in_objects(X, lambda x: {"features": x, "scale": 2.5})) == []
    with pytest.raises(Refused, match="the batch of step 1 is not"):
        start(store, in_objects(X, lambda x: {"features": x, "scale": 3.5}))


NOTES: dict[str, Callable[[int], object]] = {
    "host and process": lambda host: (f"host{host}", 1000 + host),
    "local path": lambda host: {"folder": Path(f"/scratch{host}")},
    "time of the start": lambda host: datetime(2020, 1, host),
    "time of the load": lambda _: time.perf_counter_ns(),
}


@pytest.mark.parametrize("kind", NOTES)
def test_the_data_beside_a_note_is_still_compared(store: Store, kind: str) -> None:
    def job(host: int, x: Tensor) -> Job:
        return in_objects(x, lambda rows: Graph(rows, NOTES[kind](host)))

    first, (warning,) = start(store, job(1, X)), start(store, job(2, X))
    assert "Not compared between hosts or at a resume: Graph.source" in warning
    assert first == ([warning] if kind == "time of the load" else [])
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, job(2, edited(30).tensors[1]))


LABELS: dict[str, Callable[[int], object]] = {
    "texts": str,
    "periodic": lambda index: index % 2 + 2,
    "sorted": lambda index: index // 1000 + 2,
    "rare": lambda _: 0,
    "weight": lambda _: 0.5,
    "ignored": lambda _: -100,
}


@pytest.mark.parametrize("kind", LABELS)
def test_a_label_is_not_taken_for_a_note(store: Store, kind: str) -> None:
    def job(label: Callable[[int], object]) -> Job:
        dataset = Hooked(lambda index, x: Graph(x, label(index)))
        return replace(JOB, dataset=dataset, collate=lambda rows: tuple(zip(*rows, strict=True)), steps=2)

    assert start(store, job(LABELS[kind])) == []
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, job(lambda index: LABELS[kind](index) if index != 30 else LABELS[kind](index) * 2 or 1))


@pytest.mark.parametrize("label", [lambda n: n, lambda n: (n, time.perf_counter_ns())], ids=["constant", "with a time"])
def test_an_edit_of_a_label_that_looks_like_a_note_is_refused(store: Store, label: Callable[[int], object]) -> None:
    def job(odd: int) -> Job:
        dataset = Hooked(lambda index, x: Graph(x, label(2 + (index == odd))))
        return replace(JOB, dataset=dataset, collate=lambda rows: tuple(zip(*rows, strict=True)), steps=2)

    start(store, job(-1))
    with pytest.raises(Refused):
        start(store, job(30))


def test_a_history_that_hashed_the_name_of_the_host_still_matches_on_that_host(store: Store) -> None:
    train(store, job := in_objects(X, SIGNED["list"]), 3, Hashed.BATCH_WITHOUT_OBJECTS)
    start(store, job, 3)


MARKS: dict[str, Callable[[int, Tensor], object]] = {
    "session": lambda rank, x: {"features": x, "session": ["3f9a", "c07e"][rank]},
    "rank": lambda rank, x: (x, rank, rank == 0, numpy.int64(rank)),
    "rank for each example": lambda rank, x: (x, [rank] * len(x), torch.full((len(x),), rank), numpy.full(3, rank)),
    "folder": lambda rank, x: {"features": x, "folder": Path(f"/scratch{rank}"), "id": uuid.UUID(int=rank)},
    "in an object": lambda rank, x: Graph(x, (rank, len(x), torch.tensor(rank))),
}


@pytest.mark.parametrize("kind", MARKS)
def test_a_batch_may_have_any_mark_of_its_process(store: Store, kind: str) -> None:
    def job(rank: int, x: Tensor = X) -> Job:
        return replace(in_objects(x, partial(MARKS[kind], rank)), eval_dataset=X[:25], eval_every=5)

    assert start(store, job(0)) == []
    train(store, job(0), 3)
    (warning,) = start(store, job(1), 3)
    assert "Like a rank" in warning
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, job(1, edited(30).tensors[1]), 3)


@pytest.mark.parametrize("odd", [0, 30])
def test_an_exception_to_a_constant_is_no_mark_even_in_the_first_batch(store: Store, odd: int) -> None:
    def job(odd: int) -> Job:
        return in_objects(X, lambda x: {"features": x, "label": 2 + int(x[0].equal(X[odd]))})

    start(store, job(-1))
    with pytest.raises(Refused, match=f"the batch of step {odd // 20 + 1} is not"):
        start(store, job(odd))


@pytest.mark.usefixtures("store")
def test_a_mark_may_change_while_a_process_lives() -> None:
    day = ["Monday"]
    reader = BatchReader(in_objects(X, lambda x: Graph(x, day[0])), 0)
    reader.hasher.constants = Constants(reader.find_notes_and_constants()[1])
    hashes = {reader.step(1) for day[0] in ("Monday", "Tuesday", "Wednesday")}
    assert len(hashes) == 1


@pytest.mark.usefixtures("store")
@pytest.mark.parametrize("wrap", [int, partial(torch.full, (10,))], ids=["number", "tensor"])
def test_a_constant_number_that_changes_while_a_process_lives_is_other_data(wrap: Callable[[int], object]) -> None:
    """As when a host's file of masks is overwritten with zeros. No fingerprint is taken then."""
    mask = [1]
    reader = BatchReader(in_objects(X, lambda x: (x, wrap(mask[0]))), 0)
    reader.hasher.constants = Constants(reader.find_notes_and_constants()[1])
    assert len({reader.step(1) for mask[0] in (1, 0)}) == 2


class Weighted(NamedTuple):
    weight: int


class ReadOnly(Mapping[str, int]):
    def __init__(self, items: dict[str, int]) -> None:
        self.held = dict(items)

    def __getitem__(self, key: str) -> int:
        return self.held[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self.held)

    def __len__(self) -> int:
        return len(self.held)


class Scaled(ReadOnly):
    """Its items alone do not make it."""

    def __init__(self, items: dict[str, int], scale: int = 1) -> None:
        super().__init__(items)
        self.scale = scale


class Keywords(ReadOnly):
    def __init__(self, **items: int) -> None:
        super().__init__(items)
        self.weight = items["weight"]


HOLDERS: dict[str, tuple[Callable[[int], object], Callable[[Any], int]]] = {
    "number": (int, int),
    "text": (str, int),
    "tensor": (partial(torch.full, (3,)), lambda held: held[0]),
    "named tuple": (Weighted, lambda held: held.weight),
    "mapping": (lambda n: UserDict(weight=n), lambda held: held.data["weight"]),
    "read-only mapping": (lambda n: ReadOnly({"weight": n}), lambda held: held["weight"]),
    "mapping with an option": (lambda n: Scaled({"weight": n}, 3), lambda held: held["weight"] * held.scale),
    "mapping of keywords": (lambda n: Keywords(weight=n), lambda held: held.weight),
    "object": (lambda n: Graph({"weights": (0.5, n)}), lambda held: held.features["weights"][1]),
    "cyclic object": (lambda n: Graph(cyclic(torch.tensor(n))), lambda held: held.features.features),
    "path in an object": (lambda n: Graph(Path(f"/scratch/{n}")), lambda held: int(held.features.name)),
    "set in an object": (lambda n: Graph({n}), lambda held: max(held.features)),
    "id": (lambda n: uuid.UUID(int=n), lambda held: held.int),
}


class Weighting(nn.Module):
    """Only rare rows have a weight, and the first batch has none."""

    def __init__(self, read: Callable[[Any], int]) -> None:
        super().__init__()
        self.read = read

    def forward(self, x: Tensor, held: object) -> Tensor:
        return x * torch.where(x == X[30], self.read(held), 1)


def weighted(held: object, read: Callable[[Any], int], user: str = "layer") -> Job:
    def loss(output: Tensor, target: tuple[Tensor, object]) -> tuple[Tensor, int]:
        return (output - Weighting(read if user == "loss" else lambda _: 1)(*target)).square().sum(), len(output)

    def collate(rows: list[Tensor]) -> tuple[object, object]:
        return (torch.stack(rows), held), (torch.stack(rows), held)

    layers = [partial(Weighting, read if user == "layer" else lambda _: 1), *JOB.layers]
    return replace(JOB, layers=layers, dataset=X, eval_dataset=X[:40], eval_every=5, collate=collate, loss=loss)


def in_run_of(first: Job, job: Job, hashed: Hashed = Hashed.BATCH) -> Model:
    """A worker's model of `job`, in a run that began with `first`."""
    model = empty_model(job)
    model.hasher.hashed, model.hasher.constants = hashed, Constants(BatchReader(first, 0).find_notes_and_constants()[1])
    for index in range(len(job.layers)):
        model.build(index, at_start=True)
    return model


def losses(model: Model, micro_batch: int) -> object:
    (step := Step(model, [], micro_batch // 2 + 1)).forward(range(len(model.layers)), micro_batch % 2)
    return step.losses


@pytest.mark.usefixtures("store")
@pytest.mark.parametrize("user", ["layer", "loss"])
@pytest.mark.parametrize("kind", HOLDERS)
def test_another_constant_that_only_later_batches_use_is_refused(kind: str, user: str) -> None:
    first, other = (weighted(HOLDERS[kind][0](weight), HOLDERS[kind][1], user) for weight in (2, 3))
    model = in_run_of(first, other)
    assert losses(model, 2) == losses(in_run_of(first, first), 2)
    with pytest.raises(Refused, match=r"has another value on host .* at step 2, on micro-batch 1"):
        losses(model, 3)
    Evaluation(model, 0).forward(range(2), 2)
    with pytest.raises(Refused, match="in the evaluation of step 0, on micro-batch 3"):
        Evaluation(model, 0).forward(range(2), 3)


@pytest.mark.usefixtures("store")
def test_another_constant_is_refused_if_only_the_examples_are_hashed() -> None:
    def collate(rows: list[tuple[Graph, Tensor]]) -> tuple[object, object]:
        return (both := (torch.stack([x for _, x in rows]), rows[0][0].source / 4)), both

    def job(weight: int) -> Job:
        dataset = Hooked(lambda _, x: Graph(x, weight))
        return replace(weighted(0, float), dataset=dataset, eval_dataset=dataset, collate=collate)

    losses(model := in_run_of(job(2), job(3), Hashed.EXAMPLES), 2)
    with pytest.raises(Refused, match=r"Graph\.source"):
        losses(model, 3)


@pytest.mark.usefixtures("store")
def test_a_mark_may_name_what_only_its_own_process_has() -> None:
    first, other = (weighted(folder, {folder: 2}.__getitem__) for folder in ("/scratch0", "/scratch1"))
    assert losses(in_run_of(first, other), 3) == losses(in_run_of(first, first), 3)


@pytest.mark.usefixtures("store")
def test_a_mark_in_a_read_only_mapping_leaves_its_attributes_alone() -> None:
    first, other = (weighted(Scaled({"rank": rank}, 3), lambda held: held.scale) for rank in (2, 3))
    assert losses(in_run_of(first, other), 3) == losses(in_run_of(first, first), 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/constant-that-only-its-host-can-use.md")
@pytest.mark.usefixtures("store")
def test_another_constant_is_refused_although_the_job_raises_with_the_run_s() -> None:
    first, other = (weighted(weight, {weight: weight}.__getitem__) for weight in (2, 3))
    with suppress(Refused):
        assert losses(in_run_of(first, other), 3) == losses(in_run_of(first, first), 3)


@pytest.mark.usefixtures("store")
def test_the_loss_may_change_an_object_beside_a_mark() -> None:
    def loss(output: Tensor, target: tuple[Graph, int]) -> tuple[Tensor, int]:
        return (output - target[0].features.mul_(2)).sum(), 1

    def job(rank: int) -> Job:
        return replace(JOB, dataset=X, loss=loss, collate=lambda rows: (x := torch.stack(rows), (Graph(x), rank)))

    assert losses(in_run_of(job(0), job(1)), 0) == losses(in_run_of(job(0), job(0)), 0)


@pytest.mark.usefixtures("store")
def test_the_backward_pass_has_the_run_s_constant() -> None:
    def gradient(weight: int) -> Tensor:
        def loss(output: Tensor, target: tuple[Tensor, int]) -> tuple[Tensor, int]:
            output.register_hook(lambda gradient: gradient * target[1])
            return output.sum(), 1

        model = in_run_of(weighted(2, int), replace(weighted(weight, int, "nobody"), loss=loss))
        (step := Step(model, [], 1)).forward(range(2), 0)
        step.backward(range(2), 0)
        return model.layers[1].bias.grad

    assert gradient(2).equal(gradient(3))


@pytest.mark.parametrize("kind", ["process", "time", "time in an object", "count in an object"])
def test_only_the_held_out_set_may_have_a_note(store: Store, monkeypatch: pytest.MonkeyPatch, kind: str) -> None:
    def collate(rows: list[Tensor]) -> tuple[object, Tensor]:
        note = os.getpid() if kind == "process" else time.time() if "time" in kind else next(loads)
        x = torch.stack(rows)
        return x if x.ndim == 2 else (x, Graph(x, note) if "object" in kind else note), x

    loads, job = count(), replace(JOB, dataset=X, eval_dataset=X[:25, 0], eval_every=5, collate=collate, steps=2)
    hashes = set[int]()
    for process in (1001, 1002):
        monkeypatch.setattr(os, "getpid", partial(int, process))
        check, reader = InputCheck(store, 0, (warnings := list[str]()).append), BatchReader(job, 0)
        check.check_data(reader, is_new=False)
        hashes |= {reader.held_out(1), reader.held_out(1)}
        assert "Not compared between hosts or at a resume: held-out " in warnings[0]
    assert len(hashes - {0}) == 1
    with pytest.raises(Refused, match="the held-out set differs"):
        start(store, replace(job, eval_dataset=X[:25, 1]))


class Caching:
    def __init__(self, features: Tensor) -> None:
        self.features, self._norm, self._powers, self.weight = features, None, dict[int, Tensor](), None

    @cached_property
    def unit(self) -> Tensor:
        self._norm, self._powers[2] = self.features.norm(), self.features**2
        return self.features / self._norm


def test_what_a_layer_caches_in_the_data_set_s_objects_is_no_edit(store: Store) -> None:
    def job() -> Job:
        rows = [(Caching(x), x) for x in X[:20]]
        return replace(JOB, dataset=rows, eval_dataset=rows, eval_every=1, collate=lambda b: (*zip(*b, strict=True),))

    reader = BatchReader(used := job(), 0)
    held_out, first = reader.held_out(1), reader.step(1)
    assert all(example.unit is not None for example, _ in used.dataset)
    assert (reader.held_out(1), reader.step(1)) == (held_out, first)
    record(store, stepped(1, first), stepped(2, reader.step(2)))
    assert start(store, job(), 2) == []
    used.dataset[3][0].weight = 2
    assert reader.held_out(1) != held_out


class SometimesNoisy(list[Graph]):
    """Returns its own objects, and gives about half of them new noise in each load."""

    def __getitem__(self, index: Any) -> Any:
        vars(graph := super().__getitem__(index))["_noise"] = torch.randn(2) if torch.rand(()) < 0.5 else None
        return graph, graph.features


@pytest.mark.usefixtures("store")
def test_what_the_data_set_puts_into_its_own_objects_is_no_cache() -> None:
    def reader() -> BatchReader:
        rows = SometimesNoisy(map(Graph, X[:20]))
        return BatchReader(replace(JOB, dataset=rows, collate=lambda b: (*zip(*b, strict=True),)), 0)

    (earlier := reader()).step(1)
    assert earlier.step(2) == reader().step(2)


@pytest.mark.usefixtures("store")
def test_an_edit_that_looks_like_a_cache_is_refused_and_the_real_cache_is_kept() -> None:
    def hook(index: int, _: Tensor) -> Caching:
        vars(rows[index])["_label"] = labels.get(index)
        return rows[index]

    def collate(examples: list[tuple[Caching, Tensor]]) -> tuple[Tensor, object]:
        return torch.stack([x for _, x in examples]), [row for row, _ in examples]

    def loss(output: Tensor, target: list[Caching]) -> tuple[Tensor, int]:
        return output.sum() + sum(row.unit.sum() + (vars(row)["_label"] or 0) for row in target), 1

    rows, labels = [Caching(x) for x in X], dict[int, int]()
    model = in_run_of(JOB, replace(JOB, dataset=Hooked(hook), collate=collate, loss=loss))
    first, unit = losses(model, 0), rows[3].unit
    assert losses(model, 0) == first and rows[3].unit is unit
    labels[3] = 1
    with pytest.raises(Refused, match=r"Caching\._label has another value"):
        losses(model, 0)


@pytest.mark.usefixtures("store")
def test_a_data_set_may_mark_the_objects_that_it_has_read_before() -> None:
    def hook(kept: dict[int, Graph], index: int, x: Tensor) -> Graph:
        if graph := kept.get(index):
            vars(graph)["hits"] = vars(graph).get("hits", 0) + 1
        return kept.setdefault(index, Graph(x))

    job = replace(JOB, dataset=Hooked(partial(hook, {})), collate=lambda b: (*zip(*b, strict=True),))
    reader = BatchReader(job, 0)
    assert len({reader.step(1) for _ in range(3)}) == 1


def test_the_steps_behind_a_detour_to_an_earlier_checkpoint_are_compared(store: Store) -> None:
    train(store, JOB, 40)
    train(store, JOB, 6)
    with pytest.raises(Refused, match="the batch of step 21 is not the one that the run trained on"):
        start(store, replace(JOB, dataset=edited(400)), from_save=40)


def test_a_step_that_the_history_lacks_gets_a_warning(store: Store) -> None:
    train(store, JOB, 6)
    assert any("The history lacks step 10" in warning for warning in start(store, JOB, from_save=10))
