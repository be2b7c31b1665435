"""Decides whether a run that began with an earlier revision of the arithmetic may go on under the present one.

Each difference is covered in one of four ways:

- The run keeps the earlier choice (numerics/revision.py). That goes for the order in which `optimizer` gets its list.
- The job's fingerprint differs, so `register_run` refuses the job. That goes for an optimizer's state that revision 1
  did not save, the name and the groups that `optimizer` gets for a weight, and a Hugging Face model's head and mask.
- `_doubts`, or preflight/checks/former_names.py, finds something in the job of which no fingerprint would tell.
- The workers stop before the first step in which the difference matters (device/older_bits.py).
"""

from collections.abc import Iterator
from contextlib import suppress
from itertools import groupby

from msgspec.structs import replace

from unbroken.agent.init_from.forked_preflight import needs_first_weights
from unbroken.checkpoint.records.logs import read_backwards
from unbroken.checkpoint.records.run import RunRecord, read_run
from unbroken.checkpoint.records.texts import began_with_inputs
from unbroken.checkpoint.store import Store
from unbroken.device.arithmetic import REVISION, OlderRun, describe_older_run
from unbroken.errors import Damaged, Refused
from unbroken.events import LaidOut, Stepped
from unbroken.preflight.fingerprint import PreflightResult


def revision_of(store: Store) -> int:
    """What the preflight must be made for. See numerics/revision.py."""
    with suppress(Damaged):  # The checks that follow the preflight report that.
        if run := read_run(store):
            return min(run.job.revision, REVISION)
    return REVISION


def guarded(preflight: PreflightResult, store: Store, directory: str) -> PreflightResult:
    """`preflight` for the run in the store, if any. Refuses an older run whose bits could change unnoticed."""
    run = read_run(store)
    if preflight.revision != revision_of(store):
        raise Refused(f"The run in {directory} has come or gone while the job was checked. Run the command again.")
    if run is None or run.job.revision >= REVISION:
        return preflight
    revision = run.job.revision
    if revision <= 4 and preflight.optimizers.changed_by_names:
        raise Refused(
            f"{describe_older_run(directory, preflight.optimizers.changed_by_names)} A fork cannot give a layer "
            "another kind of optimizer, so first make such a filter pick the same weights as before."
        )
    if revision >= 4:  # The workers find all else in which it differs.
        return replace(preflight, older_run=OlderRun(directory, revision))
    if (run.job.first_format or run.job.format) == 3 and began_with_inputs(store):
        revision = max(revision, 3)  # It was not recorded, but came with those pins.
    for doubt in _doubts(preflight, run, store) if revision < 3 else ():
        raise Refused(describe_older_run(directory, doubt))
    trained = sum(
        part.cost.gradient > 0 for parts in (preflight.profile.layers, preflight.profile.ties) for part in parts
    )
    return replace(preflight, older_run=OlderRun(directory, revision, trained == 1))


def _doubts(preflight: PreflightResult, run: RunRecord, store: Store) -> Iterator[str]:
    hooks = {pair for layer in preflight.definitions for pair in layer.compiled_hooks}
    if len(dict(hooks)) < len(hooks):
        yield "a compiled module used to lose its hooks if one like it had none"
    had_first_weights = run.job.accepted_by_revision or any(layer.first_values for layer in preflight.definitions)
    if run.origin and run.origin.weights_only and needs_first_weights(preflight) and not had_first_weights:
        yield from _rebuilds(store)
    if run.job.revision > 1:
        return
    for parameter in preflight.profile.sparse_dims:
        yield f"the sparse gradient of {parameter} used to be made dense"
    if any("lr_scheduler" in name for name in preflight.job.settings):
        yield "its lr_scheduler used to get the parameter groups of one layer, and not those of the whole model"


def _rebuilds(store: Store) -> Iterator[str]:
    """For a fork of weights: whether layers were built between two of its steps."""
    kinds = (type(event) is Stepped for event in read_backwards(store) if isinstance(event, Stepped | LaidOut))
    if sum(is_step for is_step, _ in groupby(kinds)) > 1:
        yield "after its first layout, `optimizer` used to get the builders' weights and not the parent's"
