"""`unbroken reference`: trains in this process, and leaves the same record as a run."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import msgspec

from unbroken import events
from unbroken.errors import Refused
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.digests import model_hash
from unbroken.exact.identity import Survey
from unbroken.exact.model import Model
from unbroken.exact.reference import build_whole, evaluate, train
from unbroken.exact.survey import empty_model
from unbroken.host.admission import claim_directory, memory_share
from unbroken.host.children import NoAnswer, in_child
from unbroken.host.surveyor import open_surveyed, survey
from unbroken.host.zygote import warm_up
from unbroken.saves import catalogue
from unbroken.saves.logs import Evidence, evidence_log, highest_term, history_log, read_recorded
from unbroken.saves.manifest import Manifest, folder, manifest_path
from unbroken.saves.record import enrol
from unbroken.saves.shards import serialise, write_shard
from unbroken.saves.store import Store, open_store
from unbroken.wire.messages import first_generation

_FLUSH_SECONDS = 1.0


def reference(file: JobFile, directory: str, show: Callable[[events.Event], None]) -> None:
    """Always starts from step 0: it is what resumed runs are checked against."""
    survey = survey_in_child(file)
    job = open_surveyed(file, survey, math.inf, memory_share(1), restarted=False)
    store = open_store(directory)
    with ExitStack() as held:
        claim_directory(store, directory, held, alone=True)
        enrol(store, survey, computes=True)
        if max(catalogue.saved_steps(store), default=0) > job.steps:
            raise Refused(f"{directory} holds a save beyond the job's {job.steps} steps. Use another --dir.")
        recorded = read_recorded(store, 0, going_back=True)
        generation = first_generation(highest_term(store) + 1, 0)
        history, evidence = history_log(store, generation), evidence_log(store, f"reference-{generation}")
        held.callback(history.flush)
        held.callback(evidence.flush)

        def report(event: events.Event) -> None:
            history.append(event)
            show(event.brief() if isinstance(event, events.Stepped) else event)

        def evaluate_if_due(step: int) -> None:
            if (held_out := survey.facts.held_out) and held_out.is_due(step, job.steps):
                loss, count = evaluate(model, step, held_out.micro_batches)
                recorded.check_evaluation(evaluated := events.Evaluated(time.time(), step, loss, count))
                report(evaluated)

        report(events.Started(time.time(), None, 0, None, job.steps))
        began = flushed = time.time()
        warned = False
        model = empty_model(job)
        model.allowed_uses = survey.facts.allowed_uses
        build_whole(model)
        evaluate_if_due(0)
        for step, before, after, v in train(model):
            recorded.check_verdict(v)
            recorded.check_hash(v.step, after)
            now = time.time()
            if not warned and (warning := step.beyond_range()):
                report(events.Warned(now, warning))
                warned = True
            evidence.append(Evidence("reference", v.step, generation, before, after, step.examples, step.losses))
            figures = v.loss, v.grad_norm, v.count, model_hash(after), now - began
            report(events.Stepped(now, v.step, *figures, v.examples, data=v.data))
            if now - flushed > _FLUSH_SECONDS or v.step == job.steps:
                evidence.flush()
                history.flush()
                flushed = now
            began = now
            evaluate_if_due(v.step)
        history.flush()  # As in a run, the record is whole before the last save counts.
        manifest = _save(store, model, survey, generation)
        report(events.Saved(time.time(), job.steps, manifest_path(job.steps)))
        report(events.Finished(time.time(), job.steps, manifest.hash))


def survey_in_child(file: JobFile) -> Survey:
    """For a command that has no fork server, and has computed nothing yet. The job's code runs only in children."""

    def produce() -> Iterator[Survey]:
        yield survey(file, math.inf, memory_share(1))

    warm_up()
    try:
        (answer,) = in_child(lambda: "the job file", produce, 1, math.inf)
    except NoAnswer:
        raise Refused(f"The job file {file.path} ended its process while it was loaded.") from None
    return msgspec.msgpack.decode(answer, type=Survey)


def _save(store: Store, model: Model, survey: Survey, generation: int) -> Manifest:
    step, states = model.job.steps, {name: part.state() for name, part in model.parts.items()}
    shards = [
        write_shard(store, f"{folder(step)}/{generation}-reference-{number}.safetensors", data, contents)
        for number, (data, contents) in enumerate(serialise(states))
    ]
    manifest = Manifest(step, model.digests(), tuple(shards), survey.facts.aliases)
    catalogue.seal(store, manifest)
    catalogue.clean(store)
    return manifest
