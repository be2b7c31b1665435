"""A starting host compares every learning rate with the run's. tests/data has its comparison of the data."""

import json
import random
import re
import tempfile
import time
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from itertools import chain
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR

from tests.support import inprocess
from tests.support.unseen import UnseenList
from unbroken import events
from unbroken.agent.checking.preflight_runner import runner
from unbroken.agent.checking.preflight_runner.data_check import check_inputs
from unbroken.agent.checking.preflight_runner.loaded_job import LoadedJob
from unbroken.agent.checking.preflight_runner.recorded_inputs import InputCheck
from unbroken.agent.processes.fork_client import DataCheckRole
from unbroken.checkpoint.records import logs
from unbroken.checkpoint.records.run import agree_on_rates
from unbroken.checkpoint.store import Store, open_store
from unbroken.data.unpinned import connections
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.miniatures import trial_settings
from unbroken.numerics.model import empty_model
from unbroken.numerics.rate_hashes import WIDTH, RateHashes, RateShare, carried_hash, earlier_hashes
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import combine_step_stats
from unbroken.preflight.checks import all_rates
from unbroken.preflight.checks.dataset import first_batch_hashes
from unbroken.preflight.fingerprint import Samples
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


@pytest.fixture
def store(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Store:
    """Nothing here depends on the machine's speed."""
    monkeypatch.setattr(all_rates, "SECONDS", 1e6)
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
    agree_on_rates(store, rates, is_first=True)
    check.check_rates(longer := rates_of(decays(1010, scheduler, steps=5000)))
    agree_on_rates(store, longer, is_first=False)
    for other in (decays(1011, scheduler), decays(1050, scheduler), JOB):
        with pytest.raises(Refused, match="the learning rates up to step 1020"):
            check.check_rates(rates_of(other))


def test_later_rates_may_change_only_while_no_other_host_trains(store: Store) -> None:
    record(store, stepped(1000, rates=rates_of(JOB).after(1000)))
    check, later = InputCheck(store, 1000, pytest.fail), rates_of(decays(1010, scheduler=False))
    agree_on_rates(store, rates_of(JOB), is_first=True)
    check.check_rates(later)
    with pytest.raises(Refused, match="the learning rate of step 1011"):
        agree_on_rates(store, later, is_first=False)


def test_rates_that_an_older_version_did_not_record_cannot_be_compared(store: Store) -> None:
    record(store, stepped(1000))
    assert InputCheck(store, 1000, pytest.fail).check_rates(rates_of(decays(5, False))) == 1000


@pytest.mark.parametrize("is_declared", [False, True])
def test_a_start_that_cannot_compare_the_rates_needs_a_declaration(
    store: Store, tmp_path: Path, is_declared: bool
) -> None:
    record(store, stepped(1000))
    job = replace(decays(5, False), unpinned=["past steps"] * is_declared)
    settings = SimpleNamespace(directory=str(tmp_path), deadline=60, from_save=1000)
    role = DataCheckRole(settings, rates_of(job), Samples({}, first_batch_hashes(empty_model(job)), frozenset()))
    with tempfile.TemporaryFile() as answer:
        check_inputs(role, 240, answer.fileno(), LoadedJob(job, (), connections()))
        answer.seek(0)
        last = json.loads(answer.readlines()[-1])
    assert last["kind"] == ("passed" if is_declared else "refused")
    assert is_declared or re.search(r'its learning rates up to step 1000.*`unpinned=\["past steps"\]`', last["text"])


def test_results_stay_binding_however_many_logs_follow_and_whichever_is_damaged(store: Store) -> None:
    record(store, stepped(1), stepped(2))
    record(store, stepped(3), stepped(4), stepped(5))
    for path in store.list("history"):
        store.put(path, (store.get(path, 1 << 20) or b"")[:-10])
    for _ in range(40):
        record(store, events.Failed(0, "refused", 2))
    assert sorted(logs.read_recorded_results(store, 0, (damaged := list[str]()).append).steps) == [1, 3, 4]
    assert len(damaged) == 2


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
        InputCheck(store, 1020, print).check_rates(rates_at_resume(decays(1011, scheduler), 1020))
    assert not InputCheck(store, 1020, pytest.fail).check_rates(rates_at_resume(job, 1020))


def test_rates_beyond_the_longest_table_may_not_change(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    record(store, stepped(1020, rates=rates_of(job := decays(5, False)).after(1020)))
    whole = rates_of(job)
    monkeypatch.setattr(all_rates, "_LONGEST", 100)
    same, other = rates_at_resume(job, 1020), rates_at_resume(decays(6, False), 1020)
    assert (same.skipped, same.first_difference(whole), other.first_difference(whole)) == (1000, None, 1001)
    assert not InputCheck(store, 1020, pytest.fail).check_rates(same)
    with pytest.raises(Refused):
        InputCheck(store, 1020, print).check_rates(other)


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
    assert not InputCheck(store, 280, pytest.fail).check_rates(rates_of(job))
    with pytest.raises(Refused, match="the learning rates up to step 280"):
        InputCheck(store, 280, print).check_rates(rates_of(drawing(scheduler, since, 300, low=0.6)))


@pytest.mark.parametrize("scheduler", [False, True])
def test_random_rates_that_an_older_version_hashed_with_other_seeds_cannot_be_compared(
    store: Store, scheduler: bool
) -> None:
    record(store, events.Stepped(0, 280, 1.0, 1.0, 1, "hash", 1.0, rates=2**32 + 1))
    check, job = InputCheck(store, 280, pytest.fail), drawing(scheduler, 0, 300)
    assert check.check_rates(runner._hash_rates(empty_model(job), inprocess.probe(job), 1)) == 280
    with pytest.raises(Refused):
        check.check_rates(rates_of(decays(5, scheduler)))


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

    job = replace(decays(12, scheduler=True, steps=20), optimizer=optimizer, per_layer=True)
    whole, model = rates_of(job), empty_model(job)
    model.rates = runner._hash_rates(model, inprocess.probe(replace(job, steps=10)), 1)
    model.build(0, at_start=False)
    model.layers[0].weight.data.zero_()  # As a checkpoint replaces them.
    for step in (15, 16, 12):
        share = RateShare(whole.after(step - 1), (trial_settings(model, "0", step),))
        assert carried_hash(step, [share], 0) == whole.after(step)


@pytest.mark.parametrize("table", [100, 110], ids=["within the job", "with the job"])
def test_no_step_waits_for_the_scheduler_where_the_table_ends(table: int) -> None:
    asked = UnseenList()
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
    model.rates = rates_of(replace(job, steps=9 if scheduler else 10))  # A scheduler's table has one more step.
    model.build(0, at_start=False)
    for step in (11, 20, 21, 13, 25):
        share = Step(model, [], step)._rate_share()
        assert share and model.rates.end == 10 and earlier_hashes([share]) == {whole.after(step - 1)}


@pytest.mark.parametrize("in_table", [0.01, 0.02], ids=["as in the table", "unlike the table"])
def test_a_step_s_own_rate_is_the_last_that_is_asked_for_before_its_update(in_table: float) -> None:
    """A job may log that step."""
    asked = UnseenList()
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
    asked = UnseenList()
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
    calls = UnseenList()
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
    check.check_rates(same)
    assert not same.after(2000)
    with pytest.raises(Refused, match="the learning rates up to step 1020"):
        check.check_rates(rates_at_resume(decays(1011, scheduler, steps=10**9), 1020))
