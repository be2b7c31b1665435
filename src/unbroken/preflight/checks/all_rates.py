"""Computes the rates of every step of a job, for `RateHashes`. Samples cannot show that two schedules are equal."""

import time
import warnings
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress

import numpy

from unbroken.errors import JobFailed
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.miniatures import miniature, scheduled_groups
from unbroken.numerics.model import Model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.rate_hashes import RateHashes, settings_hash
from unbroken.preflight.checks.backward import next_draws

SECONDS = 10.0
_MAX_STEPS = 1 << 20
"""A table has the steps that are saved. It then ends after this many more, or after `SECONDS` of computing."""
_LONGEST = 1 << 23
"""A longer table would not fit into its file in the store, so it skips the earliest steps."""
_BLOCK = 256
"""The most steps per call into the job's code. Seeding takes longer than most rates do, so only random ones get it."""
_BLOCK_SECONDS = 1.0
"""Slow rates get shorter blocks, since a call that takes `SECONDS` counts as a hang."""
_HASH = numpy.dtype("<u4")


def learning_rate_hashes(model: Model) -> Iterator[bytes]:
    """The hash of `learning_rate` for each step, in blocks. They end where it raises, which its step will report."""
    for steps in _blocks(model):
        was_random, rates = model.has_random_rates, _learning_rates(model, steps)
        if model.has_random_rates != was_random:
            rates = _learning_rates(model, steps)
        yield _hashes(rates)
        if len(rates) < len(steps):
            return


def _learning_rates(model: Model, steps: range) -> list[float]:
    assert model.job.learning_rate is not None
    rates: list[float] = []
    with model.calling_learning_rate(), _block(model, "learning_rate"):
        for step in steps:
            if model.has_random_rates:
                model.calls.reseed("rate", step + 1)
            rates.append(float(model.job.learning_rate(step)))
    return rates


@contextmanager
def _block(model: Model, name: str) -> Iterator[None]:
    """One call for many steps, which an error ends. If it draws, each step needs the seed that it has in the run."""
    model.calls.reseed("rates")
    undrawn = next_draws()
    with suppress(JobFailed), model.calls(name, "", "rates"):
        yield
    model.has_random_rates |= next_draws() != undrawn


def scheduled_kinds(model: Model, states: Iterable[LayerState], known: Collection[str]) -> dict[str, LayerState]:
    """One layer state for each kind of scheduled optimizer that is not `known` yet."""
    same_groups = plan_of(model.job).changes_settings  # Then all layers' optimizers are cut out of one.
    kinds = {"" if same_groups else _kind(state): state for state in states if state.update and model.job.lr_scheduler}
    return {kind: state for kind, state in kinds.items() if kind not in known}


def running_hashes(
    schedules: Sequence[bytes], initial_rates: Collection[float], owners: tuple[str, ...] = ()
) -> RateHashes:
    """Combines the steps' hashes of a job's `schedules`. With none, the optimizers keep their `initial_rates`."""
    if not schedules:
        return RateHashes(constant=int.from_bytes(_hashes([max(initial_rates, default=0.0)]), "little"))
    steps = min(map(steps_in, schedules))
    terms = [numpy.frombuffer(schedule, _HASH, steps) for schedule in schedules]
    weights = numpy.arange(1, 2 * steps, 2, dtype=_HASH)
    table = numpy.cumsum(numpy.sum(terms, axis=0, dtype=_HASH) * weights, dtype=_HASH)
    last = tuple((int(numpy.sum(own * weights, dtype=_HASH)), int(own[-1])) for own in terms if steps)
    return RateHashes(table[-_LONGEST:].tobytes(), owners=owners, skipped=max(steps - _LONGEST, 0), last=last)


def steps_in(schedule: bytes) -> int:
    return len(schedule) // _HASH.itemsize


def _kind(state: LayerState) -> str:
    """Tells optimizers apart by what their scheduler may go by: which groups have parameters, and their labels."""
    assert state.update is not None
    groups = scheduled_groups(state.update)
    return repr([(bool(group["params"]), sorted(v for v in group.values() if isinstance(v, str))) for group in groups])


def scheduler_hashes(model: Model, state: LayerState) -> bytes:
    """The hash of each step's settings. The last checkpoint holds those of one more step, so that is included."""
    trial, hashes = miniature(model, state), list[int]()
    if trial is None:
        return b""
    was_random, done = model.has_random_rates, 0
    for steps in _blocks(model):
        # PyTorch warns that no update was made.
        with warnings.catch_warnings(action="ignore"), _block(model, "the trial of lr_scheduler"):
            for step in steps:
                hashes.append(settings_hash(scheduled_groups(trial)))
                if was_random:
                    model.calls.reseed("scheduler", step + 1)
                trial.advance_schedulers()
                done += 1
        with trial.naming(f"by step {done}, "):
            trial.check_frozen()
        if model.has_random_rates != was_random:
            return scheduler_hashes(model, state)
        if done < steps.stop:
            break
    if done == model.job.steps:
        hashes.append(settings_hash(scheduled_groups(trial)))
    return numpy.array(hashes, _HASH).tobytes()


def _blocks(model: Model) -> Iterator[range]:
    def now() -> float:  # It stands while this thread waits for a core.
        return time.monotonic() - model.device.preempted_seconds()

    steps, end = min(model.job.steps, model.saved_step + _MAX_STEPS), now() + SECONDS
    start, size = 0, 1
    while start < steps and (start < model.saved_step or now() < end):
        began = time.monotonic()
        yield (block := range(start, min(start + size, steps)))
        if start < model.saved_step:
            end = now() + SECONDS
        is_quick = time.monotonic() - began < _BLOCK_SECONDS
        start, size = block.stop, min(2 * size, _BLOCK) if is_quick else max(size // 2, 1)


def _hashes(rates: Sequence[float]) -> bytes:
    bits = numpy.array(rates, numpy.float64).view(numpy.uint64)
    mixed = (bits ^ bits >> numpy.uint64(32)) * numpy.uint64(0x9E3779B97F4A7C15)
    return (mixed >> numpy.uint64(32)).astype(_HASH).tobytes()
