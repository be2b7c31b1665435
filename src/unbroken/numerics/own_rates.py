"""The running hash of this process's own schedules beyond its table, for every step, whoever has trained it.

The hash that the votes carry on says what the run has used. Only this one shows that a host would have used the same.
"""

from array import array

from unbroken.numerics.miniatures import trial_settings
from unbroken.numerics.model import Model
from unbroken.numerics.rate_hashes import next_hash, rate_hash


def learning_rate(model: Model, step: int) -> float | None:
    if (schedule := model.job.learning_rate) is None:
        return None
    with model.calls("learning_rate", f"at step {step}", "rate", step):
        return float(schedule(step - 1))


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


def running_hash(model: Model, schedule: int, step: int) -> int | None:
    """None if this process lacks the schedule, or if that does not agree with the table's last entry."""
    end, (at_the_end, last_term) = model.rates.end, model.rates.last[schedule]
    hashes = model.own_rates.setdefault(schedule, array("I"))
    while (due := end + len(hashes)) <= step:
        rate = learning_rate(model, due)
        term = trial_settings(model, model.rates.owners[schedule], due) if rate is None else rate_hash(rate)
        if term is None or (due == end and term != last_term):
            return None
        hashes.append(next_hash(hashes[-1], due, term) if hashes else at_the_end)
    return hashes[step - end]
