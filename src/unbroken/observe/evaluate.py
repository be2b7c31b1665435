"""`unbroken evaluate`: the held-out loss of a kept checkpoint, computed in one process. It writes nothing."""

from collections.abc import Callable

from msgspec.structs import replace

from unbroken.agent.reference import load_checkpoint
from unbroken.checkpoint import forgotten
from unbroken.checkpoint.catalog import is_kept, saved_steps
from unbroken.checkpoint.records.in_doubt import refuse_if_in_doubt
from unbroken.checkpoint.records.run import RunRecord, read_bits
from unbroken.checkpoint.records.texts import TextPin
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged, Refused
from unbroken.events import Evaluated
from unbroken.numerics import reference
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model
from unbroken.observe.history import open_run, patient
from unbroken.observe.replay import model_of_run, preflight_of_run
from unbroken.preflight.fingerprint import PreflightResult, bits_differences, job_differences
from unbroken.preflight.texts.changes import compare

_TRIES = 5


def evaluate(directory: str, file: JobFile, step: int | None, warn: Callable[[str], None]) -> Evaluated:
    """Without a `step`, the newest checkpoint is taken. Only the job's evaluation may differ from the run's."""
    store, run = open_run(directory)
    store = forgotten.for_reading(store, step, f"{directory}@")
    _choose_step(store, step)  # Before the preflight, which takes a while.
    preflight = preflight_of_run(directory, store, file)
    if not (held_out := preflight.profile.held_out):
        raise Refused(f"{file.path} has no held-out set. Give its Job an eval_dataset and an eval_every.")
    if difference := difference_from_run(store, run, preflight, _choose_step(store, step), warn):
        is_older = not (pinned := TextPin(store).job) or not pinned.future
        remedy = ", and in a run of an earlier version only after one start with its own command" * is_older
        raise Refused(
            f"The run cannot be evaluated with {file.path}: {difference}. Only the evaluation may differ{remedy}."
        )
    model = model_of_run(directory, store, run, file, preflight)
    model.step_readers = preflight.profile.step_readers
    reference.build_whole(model)
    return reference.evaluate(model, _load(model, patient(store, directory), step), held_out.micro_batches)


def _load(model: Model, store: Store, wanted: int | None) -> int:
    """Returns the step. A live run may prune its newest checkpoint as soon as it has the next."""
    for _ in range(_TRIES if wanted is None else 1):
        step = _choose_step(store, wanted)
        try:
            load_checkpoint(model, store, step)
            return step
        except Damaged:
            if is_kept(store, step):
                raise
    raise Refused(f"The run has pruned step {step} meanwhile. Keep one with `unbroken save --keep`.")


def _choose_step(store: Store, step: int | None) -> int:
    kept = saved_steps(store)
    if not kept:
        raise Refused("The run has no checkpoint yet. `unbroken save` has a live run write one.")
    if step is not None and step not in kept:
        raise Refused(f"The run has no checkpoint of step {step}. It has {', '.join(map(str, kept))}.")
    refuse_if_in_doubt(store, from_save=step)
    return kept[-1] if step is None else step


def difference_from_run(
    store: Store, run: RunRecord, preflight: PreflightResult, step: int, warn: Callable[[str], None]
) -> str:
    """As for a resume, but another processor or other versions of libraries are fine."""
    here, bits = preflight.job, read_bits(store)
    differences = list(job_differences(replace(run.job, held_out=here.held_out), here, trained=step))
    pin = TextPin(store)
    if pinned := pin.job:
        texts = {name: text for name, text in pinned.texts.items() if text.kind != "library"}
        differences += compare(replace(pinned, texts=texts), preflight.texts).refused
    else:  # A run of an earlier version has only its arguments.
        differences += pin.compare(preflight, run.file, 0).refused
    if bits and not differences:
        if any(bits_differences(replace(bits, examples={}, layers={}, without_ramp={}), preflight.bits)):
            warn("This machine's arithmetic is not the run's: last digits may differ, and layers are not compared.")
        else:
            differences += bits_differences(replace(bits, examples={}), preflight.bits)
    return differences[0] if differences else ""
