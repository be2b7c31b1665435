"""`unbroken replay`: computes past steps again, and compares them with the record. It writes nothing."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from unbroken.errors import Refused
from unbroken.events import Saved, Stepped
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.calls import open_job
from unbroken.exact.digests import Digests, model_hash
from unbroken.exact.identity import bits_differences, job_differences
from unbroken.exact.model import Model, describe_part
from unbroken.exact.reference import build_whole, train
from unbroken.exact.step import Step
from unbroken.exact.survey import empty_model
from unbroken.exact.verdict import Verdict
from unbroken.host.reference import survey_in_child
from unbroken.observe import history_checks
from unbroken.observe.history import open_run
from unbroken.saves.catalogue import check_save_exists, read_manifest, saved_steps
from unbroken.saves.doubt import standing_evidence, without_retracted
from unbroken.saves.logs import Evidence, read_evidence, read_reigns
from unbroken.saves.manifest import damaged, manifest_path
from unbroken.saves.record import RunRecord, read_bits
from unbroken.saves.shards import read_parts
from unbroken.saves.store import Store


def replay(directory: str, file: JobFile, number: int, from_save: int | None, say: Callable[[str], None]) -> bool:
    """Whether all is as recorded. It stops where the history differs, since every later step would too."""
    store, run = open_run(directory)
    reigns = without_retracted(read_reigns(store))
    reports = history_checks.first_reports(reigns)
    if number not in reports:
        raise Refused(f"The run has not reported step {number}. Its last is step {max(reports, default=0)}.")
    once_saved = any(isinstance(event, Saved) and event.step < number for reign in reigns for event in reign)
    start = _start(saved_steps(store), number, from_save, once_saved)
    model = _model(store, run, file, number, start)
    say(f"replaying steps {start + 1} to {number} from {f'the save of step {start}' if start else 'the start'}")
    evidence, sound = defaultdict(list), True
    standing = standing_evidence(read_evidence(store), [event for reign in reigns for event in reign])
    for record in (record for record in standing if start < record.step <= number):
        evidence[record.step].append(record)
    for step, _, after, verdict in train(model, start):
        ours = _as_reported(verdict, after)
        found = list(_contradictions(step, after, evidence[ours.step]))
        if differing := history_checks.differences(ours, reports.get(ours.step, ours)):
            found.insert(0, f"here and in the history: {differing}")
        finding = "DIFFERS" if found else "as recorded" if ours.step in reports else "not in the history"
        say(f"step {ours.step}  loss {ours.loss:.4f}  grad_norm {ours.grad_norm:.4f}  hash {ours.hash}  {finding}")
        sound = sound and not found
        for line in found:
            say(f"  {line}")
        if differing or ours.step == number:
            say("\n".join(["", *_micro_batches(step)]))
            break
    return sound


def _as_reported(verdict: Verdict, after: Mapping[str, Digests]) -> Stepped:
    """With no times, since those are not compared."""
    figures = verdict.loss, verdict.grad_norm, verdict.count
    return Stepped(0, verdict.step, *figures, model_hash(after), 0, verdict.examples)


def _start(saves: list[int], number: int, from_save: int | None, once_saved: bool) -> int:
    if from_save is not None:
        check_save_exists(saves, from_save)
        if from_save >= number:
            raise Refused(f"--from-save must be before step {number}.")
        return from_save
    start = max((step for step in saves if step < number), default=0)
    if once_saved and not start:
        raise Refused(
            f"The saves before step {number} have been cleaned up: the run has {saves}. --from-save 0 computes all "
            f"{number} steps from the start. To reach further back in future, give the run a larger --keep-saves."
        )
    return start


def _model(store: Store, run: RunRecord, file: JobFile, last: int, start: int) -> Model:
    """Another job or processor is refused, since its differences would look like corruption."""
    survey, bits = survey_in_child(file), read_bits(store)
    job = open_job(file)
    if differences := [*job_differences(run.job, survey.job), *(bits_differences(bits, survey.bits) if bits else ())]:
        raise Refused(f"The run cannot be replayed with {file.path} here: {differences[0]}.")
    build_whole(model := empty_model(dataclasses.replace(job, steps=last)))
    if start:
        manifest = read_manifest(store, start)
        for part, state in read_parts(store, manifest, list(model.parts)):
            model.parts[part].load(state)
        if model.digests() != manifest.parts:
            raise damaged(manifest_path(start), "has other hashes than its tensors")
    return model


def _contradictions(step: Step, after: Mapping[str, Digests], evidence: list[Evidence]) -> Iterator[str]:
    """What each worker wrote down itself, which shows where a difference came from."""
    for record in evidence:
        for batch, loss in sorted(record.losses.items()):
            if loss != (ours := step.losses.get(batch)):
                yield f"{record.worker} got the loss and count {loss} for micro-batch {batch}, and here they are {ours}"
        if parts := [describe_part(part) for part, digests in record.after.items() if digests != after.get(part)]:
            yield f"{record.worker} had another state of {', '.join(parts)}"


def _micro_batches(step: Step) -> Iterator[str]:
    means = {batch: loss / (count or 1.0) for batch, (loss, count) in step.losses.items()}
    yield f"micro-batch {'loss':>12} {'count':>8}  examples of step {step.number}, the highest loss first"
    for batch in sorted(means, key=lambda batch: -means[batch]):
        examples = " ".join(map(str, step.examples[batch]))
        yield f"{batch:11} {means[batch]:12.4f} {step.losses[batch][1]:8g}  {examples}"
