"""The small JSON files that say which run a store holds, and how the run is doing."""

import math
import secrets
from collections.abc import Callable
from contextlib import suppress
from itertools import chain
from typing import Literal, TypeVar

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.catalog import LARGEST_RECORD, RUN_RECORD, saved_steps
from unbroken.checkpoint.ledger import older_hosts
from unbroken.checkpoint.ledger.changes import End
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records import checked_json, fingerprints, pins
from unbroken.checkpoint.records.logs import read_recorded_results, state_for_checks
from unbroken.checkpoint.records.model_record import record_definitions, record_model
from unbroken.checkpoint.records.orders import Answer
from unbroken.checkpoint.records.texts import (
    TextPin,
    count_texts,
    current_future,
    first_future,
    has_trained,
    texts_path,
)
from unbroken.checkpoint.store import Owner, Store, open_store
from unbroken.comm.messages import timeline_of
from unbroken.device.arithmetic import LAST_UNCOMPARED, MAY_BE_ANOTHER_MODEL
from unbroken.errors import Damaged, Refused
from unbroken.events import Failed, LaidOut
from unbroken.numerics.data_order import DataOrder, first_step_of_another_size, longer_of
from unbroken.numerics.future import Future, describe_parts, replaced_parts
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.fingerprint import (
    BitsIdentity,
    JobIdentity,
    PreflightResult,
    bits_differences,
    job_differences,
    unaffected_examples,
    with_schedule_of,
)

T = TypeVar("T")
RunState = Literal["starting", "training", "recovering", "paused", "stopped", "finished", "failed"]

_RUN, _BITS, _STATUS = RUN_RECORD, "arithmetic.json", "status.json"
_LARGEST = LARGEST_RECORD
_FIRST_WITH_PINS = 3  # A format.


class RunRecord(msgspec.Struct, frozen=True, rename={"layer_states": "parts"}):
    """The run's identity, written by the first host to start."""

    id: str  # Keeps apart the runs that share an etcd cluster, or a path. It must come first: see `Owner`.
    job: JobIdentity
    layer_states: tuple[str, ...]
    file: JobFile | None = None  # As given to the host that made the latest launch, for `replay`.
    origin: Origin | None = None  # Set for a fork.
    texts: int = 0  # How many files texts/ had at the latest launch. 0 if that is not known.

    @property
    def first_step(self) -> int:
        """The step of the state that the run began with."""
        return self.origin.step if self.origin and not self.origin.weights_only else 0

    @property
    def order(self) -> DataOrder:
        return self.origin.applied_to(self.job.order) if self.origin else self.job.order


class Status(msgspec.Struct, frozen=True):
    """The run's current state, which the coordinator rewrites every few seconds. No guarantee depends on it."""

    time: float
    state: RunState
    detail: str  # What a paused or recovering run waits for, or why the run failed.
    step: int
    steps: int
    loss: float | None
    saved: int
    layout: LaidOut | None
    slow: dict[str, float]  # Slow workers, with their speed as a fraction of the usual speed.
    missing: dict[str, str]  # Evicted workers, with the reason.
    host: str
    coordinator: str  # The coordinator's address.
    etcd: str
    joining: tuple[str, ...] = ()  # Live workers outside the layout: they are catching up, or are not needed.
    relays: tuple[str, ...] = ()  # The relays' addresses.
    speeds: dict[str, tuple[float, ...]] = {}
    """For each host, its workers' speeds in the last step. A run that lost all its processes starts from these."""
    generation: int = 0  # The first of the coordinator that wrote this.
    launch: str = ""  # The id of that coordinator's launch.
    addresses: tuple[str, ...] = ()  # Of one worker on each host. They show a restart whether any has survived.
    stepped_at: float = 0.0  # The Unix time of the last step that this coordinator knows of.
    failure: Failed | None = None  # Not set for a failed spot check, which has its own mark.
    leaving: int = 0  # How many workers belong to hosts that are stopping.
    hosts: tuple[str, ...] = ()  # The names of the agents that are in the run.
    answers: dict[str, Answer] = {}  # By the orders' names.
    left: tuple[str, ...] = ()  # The workers of `layout` whose hosts have stopped. Only a new layout drops them.
    reached: int = 0  # The highest step that the launch has reported. After a restore, `step` is lower.
    may_reach: int = 0  # The run shows no later step before its next status is written, unless the store is away.
    deadline: float = 0.0  # The launch's --deadline.
    stop_owes: int | None = None  # Set while `unbroken stop` stands: the step that it must save.

    @property
    def live(self) -> bool:
        """Whether the run was still going when this status was written."""
        return self.state not in ("stopped", "finished", "failed")

    @property
    def has_unsaved_steps(self) -> bool:
        return self.live and self.step > self.saved

    def is_overtaken_by(self, step: int, time: float) -> bool:
        """Whether a step at this Unix time shows that the run has gone on after this status."""
        return step > self.step and time > self.time


def register_run(
    store: Store,
    preflight: PreflightResult,
    computes: bool,
    changed_inputs: Callable[[bool], str] | None = None,
    origin: Origin | None = None,
) -> RunRecord:
    """Records a new run, or refuses a job that differs from the recorded one.

    `computes` is False for a host that only coordinates, whose processor does not matter. `changed_inputs` describes
    how the data or the rates differ from the run's. It gets `Changes.may_reach_the_data`, and is slow.
    With an `origin`, a new run is a fork.
    """
    proposed = RunRecord(
        secrets.token_hex(8), preflight.job, tuple(preflight.profile.layer_states()), preflight.file, origin, texts=1
    )
    run = _write_once(store, _RUN, proposed)
    _refuse(_explained(_differences_so_far(store, run, preflight), preflight))
    if computes:
        if run.id != proposed.id:
            check_pins_exist(store, run)
        bits, here = _write_once(store, _BITS, preflight.bits, run.first_step), preflight.bits
        # If only examples differ, `changed_inputs` knows whether they have been mended.
        differences = other_bits(store, bits, preflight)
        if not changed_inputs or any(bits_differences(msgspec.structs.replace(bits, examples={}), here)):
            _refuse(_explained(differences, preflight))
        _match_texts(store, run, preflight, changed_inputs, differences)
        if here.without_schedule and not bits.without_schedule:  # An earlier version began the run.
            store.put(_BITS, _encode(msgspec.structs.replace(bits, without_schedule=here.without_schedule)))
        record_model(store, preflight.model_record)
        record_definitions(store, preflight.definitions)
    return run


def other_bits(store: Store, bits: BitsIdentity, preflight: PreflightResult) -> list[str]:
    """`bits_differences`, for a job that may have another future than the run began with."""
    if not any(bits_differences(bits, preflight.bits)):
        return []
    examples = unaffected_examples(bits.examples, replaced_parts(first_future(store), preflight.texts.future))
    return list(bits_differences(msgspec.structs.replace(bits, examples=examples), preflight.bits))


def _differences_so_far(store: Store, run: RunRecord, preflight: PreflightResult) -> list[str]:
    """Later steps may have other rates and sizes, if the history shows that this job has the rates of all so far."""
    job, here = run.job, preflight.job
    if not any(job_differences(job, here)):
        return []
    trained, rates = last_step(store, run)
    has_the_rates = trained == run.first_step or bool(rates and rates == preflight.rates.after(trained))
    was, now = current_future(store), preflight.texts.future
    if was and now:
        job = msgspec.structs.replace(job, held_out=here.held_out)
    if was and now and now.may_replace(was, "lr_scheduler"):
        first = preflight.rates.first_difference(fingerprints.read_rates(store) or RateHashes())
        if has_the_rates:
            job = with_schedule_of(job, here)
        elif first and first <= trained:
            only = f"lr_scheduler gives step {first} other rates. Only those after step {trained} may change"
            return list(job_differences(with_schedule_of(job, here), here, trained)) or [only]
    if not has_the_rates:
        # Then there are only samples, so the next one after the trained steps must agree as well.
        trained = min((step + 1 for step in job.rates if step + 1 >= trained), default=trained)
    return list(job_differences(job, here, trained or math.inf))


def last_step(store: Store, run: RunRecord) -> tuple[int, int]:
    """The last that is saved or recorded, and the running hash of its rates, or 0."""
    state = state_for_checks(store)
    saved = max(run.first_step, state.newest_step)
    recorded = read_recorded_results(store, saved, lambda _: None, state).steps
    last = max([saved, *recorded])
    return last, recorded[last].rates if last in recorded else 0


def check_pins_exist(store: Store, run: RunRecord) -> None:
    """Raises `Damaged` for a lost pin. A resume would take the run for an older one, and accept an edit."""
    if not has_trained(store):
        return
    began_with_texts = (run.job.first_format or run.job.format) >= _FIRST_WITH_PINS
    numbers = range(run.texts or began_with_texts)  # A damaged record may have any count, so no list is made.
    texts = ((texts_path(number), "fork the run with --init-from") for number in numbers)
    baselines = [(path, "delete all of pins/ if the data has not changed") for path in pins.unlisted_baselines(store)]
    for path, remedy in chain(texts, baselines):
        if store.get(path, _LARGEST) is None:
            raise Damaged(f"The run's record is damaged: {path} is missing. Put it back, or {remedy}.")


def record_job_file(store: Store, preflight: PreflightResult) -> None:
    """For a host that makes a launch. A resume may have other arguments, and `replay` needs those for its steps."""
    if not (run := read_run(store)):
        return
    renewed = msgspec.structs.replace(run, file=preflight.file, texts=count_texts(store) or run.texts)
    # Nothing has compared the texts of a host without workers yet.
    if renewed != run and (pin := TextPin(store)).job and not pin.compare(preflight, None, 0).refused:
        store.put(_RUN, _encode(renewed))


def update_run_record(store: Store, preflight: PreflightResult, is_first: bool = False) -> None:
    """For a host that has passed every check. It may have raised `steps`, or be the first to write in this format.

    Only a host that `is_first` in its launch may bring other rates, sizes or evaluations for the steps to come.
    """
    if not (run := read_run(store)):
        return
    job, here, file = run.job, preflight.job, preflight.file
    if differences := list(job_differences(job, here)):
        _refuse(_differences_so_far(store, run, preflight) if is_first else differences)
        resized = first_step_of_another_size(job.order, here.order)
        earliest = min(filter(None, (resized, job.resized_from)), default=None)
        order = here.order if resized else job.order
        job = msgspec.structs.replace(job, order=order, resized_from=earliest, held_out=here.held_out)
        job = with_schedule_of(job, here)
    job = msgspec.structs.replace(job, rates=job.rates | here.rates, order=longer_of(job.order, here.order))
    if job.format < here.format:
        older_hosts.stop_coordinators(store, job.format)
        job = msgspec.structs.replace(job, format=here.format, first_format=job.first_format or job.format)
    if job.revision < here.revision:
        job = msgspec.structs.replace(job, accepted_by_revision=here.revision)
    if job != run.job:
        # `replay` trusts a record that this user wrote, so do not copy a path that someone else may have planted.
        if file and run.file and not TextPin(store).job:  # A host without workers has not compared the arguments.
            file = msgspec.structs.replace(file, arguments=run.file.arguments)
        store.put(_RUN, _encode(msgspec.structs.replace(run, job=job, file=file)))


def agree_on_rates(store: Store, rates: RateHashes, is_first: bool) -> None:
    """The host that `is_first` in a launch sets the rates of the steps to come, and all others must have the same."""
    theirs = fingerprints.read_rates(store) or RateHashes()
    if not is_first and (step := rates.first_difference(theirs)):
        _refuse([f"the learning rate of step {step} is not the one that the run's other hosts have"])
    if rates != theirs and (is_first or theirs == RateHashes() or rates.end > theirs.end):
        fingerprints.write_rates(store, rates)


def agree_on_future(store: Store, state: ledger.LedgerState, future: Future | None) -> None:
    """For a host that joins a launch."""
    if parts := replaced_parts(current_future(store, state), future):
        raise Refused(
            f"This host's job differs from that of the hosts that are training, in {describe_parts(parts)}. Give it "
            "their job, or stop all hosts and then resume with this one."
        )


def open_registered(location: str, run: str) -> Store:
    """Opens the store of the run with this id. A bare mount point, or another run at that path, is not used instead."""
    return open_store(location, owner=Owner(_RUN, run))


def read_run(store: Store) -> RunRecord | None:
    return checked_json.read(store, _RUN, RunRecord)


def stored_run(store: Store) -> str | None:
    """The id of the run that the store holds."""
    return run.id if (run := read_run(store)) else None


def has_run(store: Store) -> bool:
    """It takes one request, where finding that a new store has no ledger in any format takes sixteen."""
    with suppress(Damaged):
        return store.get(_RUN, _LARGEST) is not None
    return True


def read_bits(store: Store) -> BitsIdentity | None:
    return checked_json.read(store, _BITS, BitsIdentity)


def read_status(store: Store) -> Status | None:
    """Also shows a stop that has saved, but had no coordinator or no time left to write its status.

    Other hosts may outlive such a stop. So whoever must know whether the run is alive takes `read_written_status`.
    """
    status = _status_of(store, state := ledger.read(store))
    return _ended(status, stop) if (stop := _unwritten_stop(state, status)) else status


def read_written_status(store: Store) -> Status | None:
    """The status file, unless the ledger knows better: a write of that file may arrive after the run has ended.

    None also if the run has gone back since the status was written.
    """
    return _status_of(store, ledger.read(store))


def standing_failure(store: Store) -> Status | None:
    """The status with which the run failed, unless it has been resumed, or has gone on in another partition."""
    status = _status_of(store, state) if (state := ledger.read(store)).failure else None
    return status if status and status.failure else None


def write_status(store: Store, status: Status) -> None:
    store.put(_STATUS, checked_json.encode(status))  # Indents would nearly double it, and every starting host reads it.


def _status_of(store: Store, state: ledger.LedgerState) -> Status | None:
    status = _read_status_file(store)
    is_closed = status is not None and status.live and state.has_closed(status.launch)
    if state.ending and (is_closed or _is_later(state.ending, status)):
        status = _ended(status, state.ending)
    # A host that has missed the failure elects a coordinator of its own, which must not hide it.
    if status and status.state != "failed" and state.failure and not _has_gone_on(status, state.failure):
        status = _ended(status, state.failure)
    return status if status and timeline_of(status.generation) >= state.timeline else None


def _unwritten_stop(state: ledger.LedgerState, status: Status | None) -> End | None:
    """The stop that made the newest checkpoint, unless a coordinator has since said how the run is doing."""
    if not (state.launch and state.checkpoints and (save := state.checkpoints[-1]).stops):
        return None
    if status is None:
        stop = End("stopped", state.launch.time, save.stops, save.step, state.launch.steps, save.step)
        return stop if save.timeline == state.timeline else None
    has_gone_on = status.generation > save.stops or status.step > save.step
    if not status.live or has_gone_on or (status.saved == save.step and not status.leaving):
        return None
    return End("stopped", status.time, status.generation, save.step, status.steps, save.step)


def _is_later(ending: End, status: Status | None) -> bool:
    if status is None:
        return True
    # Only a run that was stopped can go on under an earlier coordinator, which never heard of that.
    went_on = ending.outcome == "stopped" and ending.generation != status.generation and status.step > ending.step
    return (ending.generation, ending.time) > (status.generation, status.time) and not went_on


def _has_gone_on(status: Status, failure: End) -> bool:
    if status.state == "finished":
        return True
    has_stepped = status.step > failure.step and status.stepped_at > failure.time
    return has_stepped or status.saved > max(failure.step, failure.saved)


def _ended(status: Status | None, ending: End) -> Status:
    """The `ending` as a status, with the details of an earlier one."""
    status = status or Status(0.0, "starting", "", 0, 0, None, 0, None, {}, {}, "", "", "")
    return msgspec.structs.replace(
        status,
        time=ending.time,
        state=ending.outcome,
        detail=ending.detail,
        step=ending.step,
        steps=ending.steps,
        loss=status.loss if status.step == ending.step else None,
        saved=ending.saved,
        stepped_at=0.0,
        generation=ending.generation,
        failure=ending.failure,
    )


def _read_status_file(store: Store) -> Status | None:
    try:
        return checked_json.read(store, _STATUS, Status)
    except Damaged:
        return None


def _write_once(store: Store, path: str, proposed: T, first_step: int = 0) -> T:
    """Writes `proposed` unless the file exists, and returns what the file holds: the first host's record wins."""
    while (found := checked_json.read(store, path, type(proposed))) is None:
        if max(saved_steps(store), default=0) > first_step and store.get(path, _LARGEST) is None:
            raise Damaged(f"The run's record is damaged: {path} is missing. Put it back, or use a new --dir.")
        store.create(path, _encode(proposed))
    return found


def _match_texts(
    store: Store,
    run: RunRecord,
    preflight: PreflightResult,
    changed_inputs: Callable[[bool], str] | None,
    other_examples: list[str],
) -> None:
    """The texts are compared before the data, which may be pinned anew. They are pinned once the data has passed."""
    has_compared_edits: bool | None = None
    while True:
        pin = TextPin(store)
        status = None if pin.job else _read_status_file(store)
        changes = pin.compare(preflight, run.file, status.steps if status else 0)
        _refuse(changes.refused and changes.refused + other_examples)
        edits, launch = pin.edits(preflight.texts), pin.launch_with_workers
        ended = read_written_status(store) if edits else None
        if launch and ended and ended.live and ended.launch == launch.id:
            _refuse(edits)  # Other hosts have gone on after the stop.
        if changed_inputs and has_compared_edits != changes.may_reach_the_data:
            _refuse([difference] if (difference := changed_inputs(changes.may_reach_the_data)) else [])
        has_compared_edits = changes.may_reach_the_data
        is_current = pin.job and not (changes.may_reach_the_data and pin.job.steps != preflight.texts.steps)
        if is_current and not (pin.job and pin.job.is_outdated_by(preflight.texts)):
            return
        if edits and launch:  # Some of its workers may only be frozen. A launch without hosts takes the run from them.
            empty = msgspec.structs.replace(launch, id=secrets.token_hex(16), course=None, metrics=None)
            ledger.Ledger(store).begin(empty, replacing=launch)
            continue
        unproven_until = last_step(store, run)[0] if pin.pins_less_than(preflight.texts) else 0
        edited_at = max(last_step(store, run)[0], ended.step if ended else 0) if edits else 0
        if pin.create(preflight.texts, unproven_until, edited_at):
            return


def _explained(differences: list[str], preflight: PreflightResult) -> list[str]:
    if differences and preflight.revision <= LAST_UNCOMPARED and (preflight.outline or preflight.model_record):
        return [*differences[:4], f"if you changed nothing, {MAY_BE_ANOTHER_MODEL}"]
    if not (differences and preflight.optimizers.changes_settings):
        return differences
    return [
        *differences[:4],
        "if you changed nothing, an earlier version of Unbroken missed that `optimizer` needs the whole model, and did "
        "not train this run as the plain loop does",
    ]


def _refuse(differences: list[str]) -> None:
    if differences:
        shown = "".join(f"\n  - {difference}" for difference in differences[:5])
        raise Refused(f"This does not match the run in --dir. Undo the change, or use a new --dir.{shown}")


def _encode(record: object) -> bytes:
    return checked_json.encode(record, indent=1)
