"""Notices a load that leaves a value for the loss or a layer, as in a global. No other process may do such a load.

The first layer, the last layer and the loss always run right after the load of their batch, so a job can rely on that.
"""

from functools import partial

from unbroken.job import Job
from unbroken.numerics.update.frozen import Frozen
from unbroken.numerics.update.reach import Reach
from unbroken.step_number import current_step


def watch_for_load_effects(job: Job) -> Frozen:
    """Its `check` raises once anything that this code can read has changed. Raises if that cannot be watched."""
    readers = {"loss": job.loss, "the first layer": job.layers[0], "the last layer": job.layers[-1]}
    reach = Reach({name: code for name, code in readers.items() if not _is_ours(code)}, with_constructors=True)
    reach.refuse_what_is_outside(unless_used_by=current_step.__qualname__)
    return Frozen(reach)


def _is_ours(code: object) -> bool:
    """Unbroken's own layers and losses read none of the job's variables, and would lead to all of transformers."""
    function = code.func if isinstance(code, partial) else code
    return str(getattr(function, "__module__", "")).startswith("unbroken.")
