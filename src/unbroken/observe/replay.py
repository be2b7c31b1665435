"""`unbroken replay`: recomputes past steps in one process and compares them with the history. It writes nothing."""

import dataclasses
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from msgspec.structs import replace

from unbroken.agent.checking import older_runs
from unbroken.agent.checking.preflight_runner.batch_reader import BatchReader
from unbroken.agent.checking.preflight_runner.recorded_inputs import InputCheck
from unbroken.agent.init_from.forked_job import as_forked
from unbroken.agent.init_from.forked_preflight import for_run
from unbroken.agent.reference import load_checkpoint, preflight_in_child
from unbroken.checkpoint import ledger
from unbroken.checkpoint.catalog import check_checkpoint_exists, is_kept, saved_steps
from unbroken.checkpoint.records.logs import Evidence, read_evidence
from unbroken.checkpoint.records.run import RunRecord, other_bits, read_bits
from unbroken.checkpoint.records.texts import TextPin
from unbroken.checkpoint.store import Store
from unbroken.cutting.finding import with_layers
from unbroken.errors import Damaged, Refused
from unbroken.events import Saved, Stepped
from unbroken.numerics.calls import open_job
from unbroken.numerics.digests import Digests, model_hash
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.names import describe_state
from unbroken.numerics.planned_optimizer import with_plan
from unbroken.numerics.reference import build_whole, train
from unbroken.numerics.revision import with_revision
from unbroken.numerics.step import Step
from unbroken.observe import history_checks
from unbroken.observe.history import comparable_terms, lineage, open_run, patient, refuse_changed_results
from unbroken.preflight.fingerprint import PreflightResult, job_differences


def replay(directory: str, file: JobFile, number: int, from_save: int | None, show: Callable[[str], None]) -> bool:
    """Replays up to step `number` or the first step that differs from the history. Returns whether all matched."""
    store, run = open_run(directory)
    terms = comparable_terms(store, run)
    refuse_changed_results(store)
    reports = history_checks.first_reports(terms)
    if run.origin and min(number - 1, number if from_save is None else from_save) < run.first_step:
        raise Refused(f"This run is a fork of {run.origin}. Replay the steps up to {run.origin.step} in that run.")
    if number not in reports:
        raise Refused(f"The run has not reported step {number}. Its last is step {max(reports, default=0)}.")
    once_saved = any(isinstance(event, Saved) and event.step < number for term in terms for event in term)
    start = _choose_start(saved_steps(store), number, from_save, once_saved)
    try:
        model, preflight = _load_model(directory, store, run, file, number, start)
    except Damaged:
        if not start or is_kept(store, start):
            raise
        raise Refused(
            f"The run has cleaned up the checkpoint of step {start} meanwhile. Run `replay` again to use another, if "
            "there is one. To keep older checkpoints in future, give the run a larger --keep-saves."
        ) from None
    for fork in reversed(lineage(run)):
        show(f"a fork of {fork.describe()}")
    show(f"replaying steps {start + 1} to {number} from {f'the checkpoint of step {start}' if start else 'the start'}")
    evidence, matches = defaultdict(list), True
    rescheduled = max((one.before for one in ledger.read(store).revisions_of("lr_scheduler")), default=0)
    for record in read_evidence(store):
        if start < record.step <= number:
            evidence[record.step].append(record)
    for step, before, after, result in train(model, start):
        totals = result.loss, result.grad_norm, result.count
        new = Stepped(0, result.step, *totals, model_hash(after), 0, result.examples, metrics=result.metrics)
        found = list(_contradictions(step, after, evidence[new.step], model, rescheduled))
        if differing := history_checks.differences(new, reports.get(new.step, new)):
            found.insert(0, f"replay and history: {differing}")
        if found and new.step == 1 and run.origin and preflight.revision < 4:
            _refuse_other_first_weights(before, evidence[1])
        if found and new.step in reports:
            _refuse_other_inputs(store, model, preflight, reports[new.step])
        outcome = "DIFFERS" if found else "as recorded" if new.step in reports else "not in the history"
        show(f"step {new.step}  loss {new.loss:.4f}  grad_norm {new.grad_norm:.4f}  hash {new.hash}  {outcome}")
        matches = matches and not found
        for line in found:
            show(f"  {line}")
        if differing or new.step == number:
            show("\n".join(["", *_micro_batch_table(step)]))
            break
    return matches


def _choose_start(checkpoints: list[int], number: int, from_save: int | None, once_saved: bool) -> int:
    if from_save is not None:
        check_checkpoint_exists(checkpoints, from_save)
        if from_save >= number:
            raise Refused(f"--from-save must be before step {number}.")
        return from_save
    start = max((step for step in checkpoints if step < number), default=0)
    if once_saved and not start:
        raise Refused(
            f"The checkpoints before step {number} have been cleaned up: the run has {checkpoints}. Use --from-save 0 "
            f"to recompute all {number} steps. To keep older checkpoints in future, give the run a larger --keep-saves."
        )
    return start


def _load_model(
    directory: str, store: Store, run: RunRecord, file: JobFile, last: int, start: int
) -> tuple[Model, PreflightResult]:
    """Loads the model as of step `start`. Refuses a changed job or processor, which would look like corruption."""
    preflight, bits = preflight_of_run(directory, store, file), read_bits(store)
    if differences := [
        *job_differences(run.job, preflight.job),
        *(other_bits(store, bits, preflight) if bits else ()),
    ]:
        raise Refused(f"The run cannot be replayed with {file.path} here: {differences[0]}.")
    model = model_of_run(directory, store, run, file, preflight, last)
    build_whole(model)
    load_checkpoint(model, patient(store, directory), start)
    return model, preflight


def preflight_of_run(directory: str, store: Store, file: JobFile) -> PreflightResult:
    preflight = preflight_in_child(file, revision=older_runs.revision_of(store))
    return older_runs.guarded(preflight, store, directory)


def model_of_run(
    directory: str, store: Store, run: RunRecord, file: JobFile, preflight: PreflightResult, last: int = 0
) -> Model:
    """It holds no layer yet. With `last`, its job ends at that step."""
    job = open_job(file, older_run=preflight.older_run)
    job = with_revision(dataclasses.replace(job, steps=last or job.steps), preflight.revision)
    job = with_plan(with_layers(job, preflight.outline), preflight.optimizers)
    of_run = replace(for_run(preflight, run, directory), schedule=ledger.read(store).schedule)
    model = empty_model(as_forked(job, of_run))
    model.sparse_dims = preflight.profile.sparse_dims
    return model


def _refuse_other_first_weights(before: Mapping[str, Digests], evidence: list[Evidence]) -> None:
    if any(had.weights != before[name].weights for record in evidence for name, had in record.before.items()):
        raise Refused(
            "This fork cannot be replayed from its start: an earlier version of Unbroken let `optimizer` initialise "
            "weights that it should have taken from the parent. Give --from-save a later checkpoint, or fork again."
        )


def _refuse_other_inputs(store: Store, model: Model, preflight: PreflightResult, report: Stepped) -> None:
    """Other code, data or rates would look like corruption too. An edit that changes no result, as a print, is fine."""
    for edit in pin.compare(preflight, None, 0).refused if (pin := TextPin(store)).job else ():
        raise Refused(f"Step {report.step} differs, but this is not the run's job: {edit}. Give --job and --set.")
    try:
        InputCheck(store, None, lambda _: None).check_step(BatchReader(model.job, math.inf), preflight.rates, report)
    except Refused as error:
        raise Refused(
            f"Step {report.step} cannot be replayed here: {error}. If this machine's files are the right ones, the run "
            "has read wrong ones."
        ) from None


def _contradictions(
    step: Step, after: Mapping[str, Digests], evidence: list[Evidence], model: Model, rescheduled: int
) -> Iterator[str]:
    """Where a worker's own log disagrees with the replay. This identifies the worker that miscalculated.

    The whole state is not comparable for format 2, nor for the generations below `rescheduled`, which had another
    `lr_scheduler`. That leaves the weights, and what a worker has logged as `learned`.
    """
    in_graphs, learned = model.in_graphs(), model.learned_hashes(after)
    for record in evidence:
        for batch, loss in sorted(record.losses.items()):
            if loss != (correct := step.losses.get(batch)):
                yield f"{record.worker} got the loss and count {loss} for micro-batch {batch}, not {correct}"
        older = record.after.keys() if record.generation < rescheduled else set(in_graphs) - set(record.in_graphs)
        if differing := [
            describe_state(name)
            for name, digests in record.after.items()
            if (digests.weights != after[name].weights if name in older else digests != after.get(name))
            or (name in learned and record.learned.get(name, learned[name]) != learned[name])
        ]:
            yield f"{record.worker} had a different state of {', '.join(differing)}"


def _micro_batch_table(step: Step) -> Iterator[str]:
    means = {batch: loss / (count or 1.0) for batch, (loss, count) in step.losses.items()}
    yield f"micro-batch {'loss':>12} {'count':>8}  examples of step {step.number}, the highest loss first"
    for batch in sorted(means, key=lambda batch: -means[batch]):
        examples = " ".join(map(str, step.examples[batch]))
        yield f"{batch:11} {means[batch]:12.4f} {step.losses[batch][1]:8g}  {examples}"
