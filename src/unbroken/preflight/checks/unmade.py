"""A check that could not run is no check that has passed. It refuses the job, unless `Job.unchecked` names it."""

from collections.abc import Callable
from contextlib import suppress
from enum import StrEnum

from unbroken.errors import DATA_STORE, CallRaised, JobFailed, Refused
from unbroken.job import Job, way_on
from unbroken.numerics.names import LOADING


class Check(StrEnum):
    """As `Job.unchecked` names them. No attribute has such a name."""

    ADDED_GRADIENTS = "check of added gradients"
    COUNTS = "check of counts"
    EVALUATION = "check of the evaluation"
    HOOKS = "check of hooks"
    LOSS = "check of the loss"
    PLAIN_LOOP = "comparison with a plain loop"


def must_run(job: Job, check: Check, trial: Callable[[], object]) -> bool:
    """Returns whether the `trial` ran to its end. It gets a second attempt, since an error may be transient.

    A load that raises is no reason to refuse. Its step fails too, and names the example.
    """
    with suppress(JobFailed):
        trial()
        return True
    try:
        trial()
    except JobFailed as error:
        if not is_of_a_load(error):
            refuse_unless_declared(job, check, str(error))
        return False
    return True


def is_of_a_load(error: JobFailed) -> bool:
    return isinstance(error, CallRaised) and error.call.startswith((DATA_STORE, *(f"{name}," for name in LOADING)))


def refuse_unless_declared(job: Job, check: Check, error: str) -> None:
    if check not in job.unchecked:
        raise Refused(
            f"The {check} could not be made, so the run might not be exact.\n{error}\nMend that error. Or, to train "
            f"without this check, {way_on('unchecked', [*job.unchecked, str(check)])}."
        )
