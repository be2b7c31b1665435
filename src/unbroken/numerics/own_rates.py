"""The running hash of this process's own schedules beyond its table, for every step, whoever has trained it.

The hash that the votes carry on says what the run has used. Only this one shows that a host would have used the same.
"""

import math
import os
from array import array
from contextlib import suppress
from typing import Any

from torch import Tensor

from unbroken.numerics.miniatures import trial_settings
from unbroken.numerics.model import Model
from unbroken.numerics.rate_hashes import WIDTH, next_hash, rate_hash


def learning_rate(model: Model, step: int) -> float | None:
    if (schedule := model.job.learning_rate) is None:
        return None
    with model.calling_learning_rate(), model.calls("learning_rate", f"at step {step}", "rate", step):
        return float(schedule(step - 1))


def first_rate(model: Model, step: int, rate: float | None) -> tuple[int, str, float] | None:
    """For `StepStats.first_rate`. `rate` is what `learning_rate` gave. Call it before the update."""
    for layer, name in sorted((int(name.partition(".")[0]), name) for name in model.layer_states):
        model.layer_states[name].schedule_for(step)
        update = model.layer_states[name].update
        for group in update.groups() if update else ():
            used: Any = group.get("lr") if rate is None else rate
            is_own = not all(parameter.is_meta for parameter in group["params"])  # Stand-ins are for other layers.
            is_number = isinstance(used, int | float) or (isinstance(used, Tensor) and used.numel() == 1)
            if is_own and is_number and math.isfinite(used):
                return layer, name, float(used)
    return None


def hashes_before(model: Model, step: int) -> tuple[int | None, ...]:
    """Each schedule's running hash up to the previous step. This may call `learning_rate` for earlier steps."""
    if step <= model.rates.end:
        return ()
    return tuple(running_hash(model, schedule, step - 1) for schedule in range(len(model.rates.last)))


def extend(model: Model, step: int, earlier: tuple[int | None, ...], terms: tuple[int | None, ...]) -> None:
    """Adds `step` to the running hashes. `earlier` and `terms` are as in `RateShare`."""
    for schedule, (before, term) in enumerate(zip(earlier, terms, strict=False)):
        if before is not None and term is not None:  # A second attempt at the step replaces a bad read.
            model.own_rates[schedule][step - model.rates.end :] = array("I", [next_hash(before, step, term)])
            _pass_on(model, step - model.rates.end)


def running_hash(model: Model, schedule: int, step: int) -> int | None:
    """None if this process lacks the schedule, or if that does not agree with the table's last entry."""
    end, (at_the_end, last_term) = model.rates.end, model.rates.last[schedule]
    if schedule not in model.own_rates:
        model.own_rates[schedule] = _inherited(model)
    hashes = model.own_rates[schedule]
    while (due := end + len(hashes)) <= step:
        rate = learning_rate(model, due)
        term = trial_settings(model, model.rates.owners[schedule], due) if rate is None else rate_hash(rate)
        if term is None or (due == end and term != last_term):
            return None
        hashes.append(next_hash(hashes[-1], due, term) if hashes else at_the_end)
        _pass_on(model, len(hashes) - 1)
    return hashes[step - end]


def _pass_on(model: Model, changed: int) -> None:
    """Writes the hashes from index `changed` on. Whenever this process dies, the file has no gap."""
    if (file := model.rates_file) is not None and model.job.learning_rate is not None:
        with suppress(OSError):
            kept = min(os.fstat(file).st_size // WIDTH, changed)
            os.ftruncate(file, WIDTH * kept)
            os.pwrite(file, model.own_rates[0][kept:].tobytes(), WIDTH * kept)


def _inherited(model: Model) -> "array[int]":
    """The hashes of the worker that this one replaces, unless its last rate, which may be a bad read, is another."""
    hashes = array("I")
    if (file := model.rates_file) is not None and model.job.learning_rate is not None:
        with suppress(OSError):
            hashes.frombytes(os.pread(file, os.fstat(file).st_size // WIDTH * WIDTH, 0))
    step = model.rates.end + len(hashes) - 1
    rate = learning_rate(model, step) if len(hashes) > 1 else None
    return hashes if rate is not None and hashes[-1] == next_hash(hashes[-2], step, rate_hash(rate)) else array("I")
