"""`unbroken reference`: trains in this one process, and writes the same records as a distributed run."""

import math
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import cast

import msgspec

from unbroken import events
from unbroken.agent.checking import older_runs
from unbroken.agent.checking.preflight_runner.data_check import refuse_unpinnable
from unbroken.agent.checking.preflight_runner.runner import open_profiled, preflight
from unbroken.agent.checking.preflight_runner.subprocesses import NoAnswer, in_child
from unbroken.agent.init_from import start as init_from
from unbroken.agent.init_from.copying import copy_checkpoint
from unbroken.agent.init_from.forked_job import as_forked
from unbroken.agent.init_from.forked_preflight import for_run
from unbroken.agent.init_from.mixtures import check_past_turns, has_new_weights, record_mixture
from unbroken.agent.joining import beacon, resuming
from unbroken.agent.joining.startup_checks import claim_directory
from unbroken.agent.processes.fork_server import warm_up
from unbroken.agent.processes.memory_limit import worker_share
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import GoBack
from unbroken.checkpoint.manifest import Manifest, damaged, shard_prefix
from unbroken.checkpoint.records.logs import (
    Evidence,
    evidence_log,
    highest_term,
    history_log,
    read_backwards,
    read_recorded_results,
)
from unbroken.checkpoint.records.results import unbound
from unbroken.checkpoint.records.run import open_registered, record_job_file, register_run, update_run_record
from unbroken.checkpoint.records.shown_steps import require_same_past
from unbroken.checkpoint.records.texts import has_changed_metrics
from unbroken.checkpoint.shards import read_layer_states, serialise, write_shard
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import START_DEADLINES, PatientStore
from unbroken.comm.messages import SequenceNumber, StateHashes, first_generation, first_term
from unbroken.comm.settings import InitFrom
from unbroken.data.lone_watch import LoneWatch
from unbroken.data.pins import describe_other_held_out
from unbroken.data.sources import record_of
from unbroken.device.arithmetic import REVISION
from unbroken.errors import Damaged, JobFailed, Refused
from unbroken.numerics.digests import model_hash
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.reference import build_whole, evaluate_and_hash, train
from unbroken.preflight.checks.each_step import check_pass
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.torch_private import forbid_eager_fallback

_FLUSH_SECONDS = 1.0
_STORE_DEADLINE = 5.0  # Seconds, as the default of --deadline.


def reference(
    file: JobFile, directory: str, show: Callable[[events.Event], None], fork_of: InitFrom | None = None
) -> None:
    """Always starts from step 0, or from a fork's first checkpoint, since resumed runs are checked against it."""

    def warn(message: str) -> None:
        show(events.Warned(time.time(), message))

    def patient(store: Store, seconds: float) -> Store:
        return PatientStore(store, seconds, lambda error: warn(f"Waiting for the store. {error}"))

    store = open_store(directory)
    with ExitStack() as stack:
        with suppress(StoreError):  # `claim_directory` reports that.
            init_from.expected_step(fork_of, store, directory, stack, refuses=True)
        saved_step, revision = 0, REVISION
        with suppress(StoreError, Damaged):  # The checks that follow the preflight report those.
            revision = older_runs.revision_of(store)
            saved_step = max(catalog.saved_steps(store), default=0)
        preflight = preflight_in_child(file, saved_step, revision)
        claim_directory(store, directory, stack, alone=True, deadline=_STORE_DEADLINE, warn=warn)
        store = patient(store, START_DEADLINES * _STORE_DEADLINE)
        _refuse_a_run_s_directory(store, directory)
        preflight = older_runs.guarded(preflight, store, directory)
        if preflight.profile.has_own_collate:  # No pin of an example covers what that fetches itself.
            refuse_unpinnable(file, preflight, store, directory)
        data = LoneWatch(directory)
        job = open_profiled(
            file, preflight, math.inf, worker_share(file.arithmetic.device, 1), restarted=False, watch=data
        )
        forbid_eager_fallback(stop=True)
        copy = partial(copy_checkpoint, job, preflight, directory, _STORE_DEADLINE, loading=data.loading)
        register = partial(register_run, store, preflight, True, None)
        run = init_from.open_or_begin(fork_of, store, directory, preflight, copy, register)
        store = patient(open_registered(directory, run.id), math.inf)
        if catalog.newest_step(store) > job.steps:
            raise Refused(f"{directory} holds a checkpoint beyond the job's {job.steps} steps. Use another --dir.")
        job = as_forked(job, of_run := for_run(preflight, run, directory))
        state = (ledger := Ledger(store)).read()
        require_same_past(store, state, directory, preflight.rates, preflight.job.order)
        if revise := resuming.revision(store, state, preflight):
            if has_new_weights(store, revise.future):
                check_past_turns(store, directory, empty_model(job), revise.step)
            state = ledger.append(revise)
        job = as_forked(job, msgspec.structs.replace(of_run, schedule=state.schedule))
        update_run_record(store, preflight, is_first=True)
        record_job_file(store, preflight)
        stack.enter_context(beacon.Beacon(store, beacon.REFERENCE).signalling())
        recorded = read_recorded_results(store, 0, lambda message: show(events.Warned(time.time(), unbound(message))))
        recorded.forget_metrics_if(partial(has_changed_metrics, store))
        timeline = _drop_a_damaged_checkpoint(ledger, job.steps)
        generation = first_generation(max(highest_term(store), first_term(timeline)) + 1, 0)
        history, evidence = history_log(store, generation), evidence_log(store, f"reference-{generation}")
        stack.callback(history.flush)
        stack.callback(evidence.flush)

        def report(event: events.Event) -> None:
            history.append(event)
            show(event.brief() if isinstance(event, events.Stepped) else event)

        def evaluate_if_due(step: int) -> None:
            if (held_out := preflight.profile.held_out) and held_out.is_due(step, job.steps):
                evaluated, hashed = evaluate_and_hash(model, step, held_out.micro_batches)
                data.check(f"After step {step}")
                recorded.check_evaluation(evaluated)
                if recorded.held_out not in (0, hashed):
                    raise Refused(describe_other_held_out(step))
                recorded.held_out = hashed
                report(msgspec.structs.replace(evaluated, time=time.time()))

        def save(step: int) -> Manifest:
            evidence.flush()
            history.flush()  # As in a run, the history is complete before a checkpoint is committed.
            manifest = _checkpoint(ledger, model, step, preflight, SequenceNumber(generation, 0), run.id)
            report(events.Saved(time.time(), step, manifest.path))
            return manifest

        def save_last_good_step(_: object, error: BaseException | None, __: object) -> None:
            """The hashes show whether the step that failed has left the state as it was."""
            has_failed = isinstance(error, JobFailed | Refused) and last_good.step > ledger.read().newest_step
            if has_failed and model.digests() == last_good.digests:
                save(last_good.step)

        last_good = StateHashes()
        stack.push(save_last_good_step)
        report(events.Started(time.time(), None, run.first_step, None, job.steps))
        if revise and revise.parts:
            warn(revise.warning())
        began = flushed = time.time()
        warned = False
        model = empty_model(job)
        model.allowed_uses, model.rates = preflight.profile.allowed_uses, preflight.rates
        model.on_data_away = lambda error: warn(f"Waiting for the store of the data. {error}")
        data.follow(model, preflight.profile.logged_reads, preflight.profile.asking_lines)
        model.step_readers, model.check_pass = preflight.profile.step_readers, check_pass
        model.sparse_dims = preflight.profile.sparse_dims
        record_mixture(store, record_of(model), preflight.texts.future)
        build_whole(model)
        load_checkpoint(model, store, run.first_step)
        data.ignore_other_files()
        evaluate_if_due(run.first_step)
        for step, before, after, result in train(model, run.first_step):
            data.check(f"At step {result.step}")
            recorded.check_result(result)
            recorded.check_hash(result.step, after)
            now = time.time()
            if not warned and (warning := step.beyond_range()):
                report(events.Warned(now, warning))
                warned = True
            seen = before, after, step.examples, {} if result.skipped else step.losses, model.in_graphs()
            evidence.append(Evidence("reference", result.step, generation, *seen, learned=model.learned_hashes(after)))
            figures = result.loss, result.grad_norm, result.count, model_hash(after), now - began
            inputs = result.data, result.rates, recorded.held_out, result.rates_from
            event = events.Stepped(now, result.step, *figures, result.examples, None, *inputs, metrics=result.metrics)
            report(msgspec.structs.replace(event, skipped=result.skipped))
            if now - flushed > _FLUSH_SECONDS or result.step == job.steps:
                evidence.flush()
                history.flush()
                flushed = now
            began, last_good = now, StateHashes(result.step, after)
            model.report_update(result.step, list(model.layer_states))
            evaluate_if_due(result.step)
        manifest = save(job.steps)
        report(events.Finished(time.time(), job.steps, manifest.hash))


def _refuse_a_run_s_directory(store: Store, directory: str) -> None:
    """`reference` knows neither the run's --keep-saves nor its steps in doubt, and would prune its checkpoints."""
    if any(isinstance(event, events.LaidOut) for event in read_backwards(store, skip=lambda _: None)):
        raise Refused(
            f"`run` or `join` has trained in {directory}. Give `reference` another --dir, and compare the two with "
            "`unbroken verify DIR --against OTHER`."
        )


def preflight_in_child(file: JobFile, saved_step: int = 0, revision: int = REVISION) -> PreflightResult:
    """The preflight, for a command that has no fork server and has computed nothing yet. It runs in a child."""
    run = partial(preflight, file, math.inf, worker_share(file.arithmetic.device, 1), saved_step, revision=revision)
    warm_up()
    try:
        (result,) = in_child(lambda: "the job file", lambda: [run()], PreflightResult, 1, math.inf)
    except NoAnswer:
        raise Refused(f"The job file {file.path} ended its process while it was loaded.") from None
    return cast(PreflightResult, result)


def load_checkpoint(model: Model, store: Store, step: int) -> None:
    """Into the layers that the model holds. Step 0 is the state that they were built with."""
    if not step:
        return
    manifest = catalog.read_manifest(store, step)
    for name, state in read_layer_states(store, manifest, list(model.layer_states)):
        model.layer_states[name].load(state)
    if not model.digests().items() <= manifest.layer_states.items():
        raise damaged(manifest.path, "lists hashes that do not match its tensors")


def _drop_a_damaged_checkpoint(ledger: Ledger, steps: int) -> int:
    """Lets this `reference` make an earlier one's damaged checkpoint anew. Returns the timeline that it is on."""
    state = ledger.read()
    try:
        for shard in catalog.read_manifest(ledger.store, steps).shards if state.newest_step == steps else ():
            catalog.check_shard(ledger.store, shard)
    except Damaged:
        start = events.Started(time.time(), None, state.first_step, None, steps, True, state.timeline + 1)
        state = ledger.append(GoBack(start))
    return state.timeline


def _checkpoint(
    ledger: Ledger, model: Model, step: int, preflight: PreflightResult, seq: SequenceNumber, run: str
) -> Manifest:
    states = {name: layer_state.state() for name, layer_state in model.layer_states.items()}
    shards = [
        write_shard(ledger.store, f"{shard_prefix(step, seq)}reference-{number}.safetensors", data, contents)
        for number, (data, contents) in enumerate(serialise(states))
    ]
    manifest = Manifest(step, model.digests(), tuple(shards), preflight.profile.aliases, run=run)
    manifest = attempts.commit(ledger, manifest, seq).manifest
    attempts.clean_up(ledger, seq)
    return manifest
