"""Steps that may contain a wrong gradient, because a spot check failed and stopped the run.

A marker file in the store keeps anything from resuming from those steps or exporting them. `--from-save` to an earlier
step lifts the doubt and retracts those steps: from then on, their history and evidence are ignored.
"""

import math
import time
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint import catalog, retention, timelines
from unbroken.checkpoint.records import markers
from unbroken.checkpoint.records.logs import Evidence, read_starts_and_failures
from unbroken.checkpoint.records.open_checks import read_open_checks, read_reserve
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import Finding, first_generation, first_term
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.events import (
    Evaluated,
    Event,
    Failed,
    Finished,
    LaidOut,
    Restored,
    Saved,
    Started,
    Stepped,
    describe_doubt,
)

_ADVICE = " Then resume with --"
_TRUSTED = "sound-up-to.json"  # Where versions without timelines kept `_trusted_step`.


def record(store: Store, finding: Finding, reached: int, steps: int, keep: int, timeline: int = 0) -> Failed:
    """Marks a finding in the store, for a run that has `reached` one of its `steps`, and keeps `keep` checkpoints.

    Any process may call this, at any time and repeatedly. It raises only `StoreError`, after which it must be retried.
    """
    failure = _failure(finding, reached, steps)
    try:
        # A clean-up that began before the mark may delete checkpoints yet. No later one does, so this loop ends.
        named = None
        while named != (checkpoints := _surviving(store, keep, finding.due)):
            named, failure = checkpoints, _failure(finding, max([reached, *checkpoints]), steps)
            failure = mark(store, failure, checkpoints, timeline, finding)
    except StoreError:
        raise
    except UnbrokenError as error:  # Something else in the store is damaged, so no checkpoint can be named.
        failure = replace(failure, message=f"{failure.message} {error}")
        store.create(markers.path(timeline, len(markers.versions(store, timeline))), msgspec.json.encode(failure))
    return failure


def first_doubted(store: Store, finding: Finding, reached: int) -> int:
    """The first step that `record` would put in doubt."""
    first = markers.first_step(_failure(finding, reached, reached))
    return max(first, min(_trusted_step(store) + 1, finding.step))


def _surviving(store: Store, keep: int, due: int) -> list[int]:
    """The checkpoints that a clean-up under way will keep."""
    checks = [due, *(entry.step for entry in read_open_checks(store))]
    return retention.to_keep(catalog.saved_steps(store), keep, checks, read_reserve(store, keep))


def _failure(finding: Finding, reached: int, steps: int) -> Failed:
    """Spot checks only sample, so some steps before the one that failed are in doubt too."""
    reached = max(reached, finding.step)
    first, last = max(min(finding.due, reached) - DOUBT_STEPS + 1, 1), min(reached + 1, steps)
    return Failed(time.time(), f"{describe_doubt(first, last)}{finding.message}", JobFailed.status, (first, last))


def mark(
    store: Store, failure: Failed, checkpoints: Sequence[int], timeline: int = 0, finding: Finding | None = None
) -> Failed:
    """Writes the marker, or widens it. Returns the marked failure, whose message names a safe checkpoint."""
    assert failure.in_doubt
    (first, last), what = failure.in_doubt, _what_was_found(failure)
    # Steps that survived one failure are not doubted by the next, for which no older checkpoint would be left.
    floor = min(_trusted_step(store) + 1, finding.step if finding else last)
    first = max(first, floor)
    version = len(markers.versions(store, timeline))  # Read first, so that the write fails if `earlier` is outdated.
    if (earlier := marked(store, timeline)) and earlier.in_doubt:
        last = max(last, earlier.in_doubt[1])
        # Hosts learn of one finding at slightly different steps. Only one that is older moves the first step.
        if earlier.in_doubt[0] <= max(first, finding.due - DOUBT_STEPS + 1 if finding else 0):
            first, what = earlier.in_doubt[0], _what_was_found(earlier)
    safe = max((step for step in checkpoints if step < first), default=0)
    known = timelines.read(store)
    again = f"timeline {len(known) + 1} --" if any(start.from_step == safe for start in known) else ""
    message = f"{describe_doubt(first, last)}{what}{_ADVICE}{again}from-save {safe}."
    failure = replace(failure, message=message, in_doubt=(first, last))
    if earlier and earlier.message == message:
        return failure
    if store.create(path := markers.path(timeline, version), msgspec.json.encode(failure)):
        return failure
    if len(markers.versions(store, timeline)) == version:
        raise StoreError(f"{path} exists, but cannot be read yet.")
    return mark(store, failure, checkpoints, timeline, finding)  # Another process was quicker.


def _what_was_found(failure: Failed) -> str:
    return without_advice(failure).removeprefix(describe_doubt(*failure.in_doubt or (0, 0)))


def without_advice(failure: Failed) -> str:
    return failure.message.rsplit(_ADVICE, 1)[0]


def marked(store: Store, also: int | None = None) -> Failed | None:
    """The failure in a marker file, unless the run has left its steps behind. That of timeline `also` counts anyway."""
    known = timelines.read(store)
    found = markers.read(store, len(known))
    standing = [f for timeline, f in found if timeline == also or markers.stands(store, known, timeline, f)]
    return min(reversed(standing), key=markers.first_step, default=None)


def advises(failure: Failed, step: int) -> bool:
    """Whether the message of a marked failure tells the user to go back to `step`."""
    return failure.message.endswith(f" --from-save {step}.")


def first_doubted_aside(store: Store) -> float:
    """The first checkpoint that was set aside and must not come back, or infinity.

    A host that was left behind may mark a finding after the run has gone back, so that no timeline retracts its steps.
    """
    found = markers.read(store, timelines.current(store))
    for manifest in catalog.set_aside(store) if found else ():
        if any(manifest.timeline <= timeline and markers.first_step(f) <= manifest.step for timeline, f in found):
            return manifest.step
    return math.inf


def _trusted_step(store: Store) -> int:
    """The last step that no finding can put in doubt, since it was beyond doubt when the run last went back."""
    data = store.get(_TRUSTED, 1 << 10)
    step = int(data) if data and data.isdigit() else 0
    for start in timelines.read(store):
        has_survived = start.retracts_from and not start.retract  # The user may choose a step that is not checked yet.
        step = start.from_step if has_survived else max(min(step, start.from_step), start.checked_up_to)
    return step


def refuse_if_in_doubt(store: Store, from_save: int | None) -> None:
    """Only --from-save to before the steps in doubt may resume. A plain resume would not retract their history."""
    if (failure := marked(store)) and failure.in_doubt and (from_save is None or from_save >= failure.in_doubt[0]):
        raise Refused(f"The run's latest steps are in doubt. {failure.message}")


class Retraction(msgspec.Struct, frozen=True):
    """The run went back before some steps that were in doubt, and may compute them with other results."""

    first_step: int
    position: int  # The index, among all the run's events, of the `started` event that went back.
    generation: int | None  # The first generation after that event, if there is one yet.


def unresolved_doubt(events: Iterable[Event]) -> Failed | None:
    """The failed spot check whose steps have not been retracted yet, if there is one."""
    return _scan(list(events))[1]


def without_retracted(terms: Sequence[Sequence[Event]]) -> list[list[Event]]:
    """The history, with a list for each coordinator, without the retracted steps."""
    retractions, kept, position = _scan([event for term in terms for event in term])[0], [], 0
    for term in terms:
        first = min((r.first_step for r in retractions if position < r.position), default=None)
        kept.append([event for event in term if first is None or not _is_from(first, event)])
        position += len(term)
    return kept


def retracted_by_older_versions(store: Store) -> dict[str, int]:
    """For each log of the history that has such steps, the first that was retracted before timelines existed."""
    if store.get(_TRUSTED, 1 << 10) is None:  # Only if it exists is it worth reading the whole history.
        return {}
    logs, found, position = read_starts_and_failures(store), {}, 0
    retractions = _scan([event for events in logs.values() for event in events])[0]
    for log, events in logs.items():
        if later := [r.first_step for r in retractions if position + len(events) <= r.position]:
            found[log] = min(later)
        position += len(events)
    return found


def valid_evidence(evidence: Iterable[Evidence], events: Sequence[Event]) -> Iterator[Evidence]:
    """The evidence, without the records of retracted steps."""
    retractions = _scan(events)[0]
    for record in evidence:
        earlier = (r for r in retractions if r.generation is None or record.generation < r.generation)
        if all(record.step < r.first_step for r in earlier):
            yield record


def _is_from(step: int, event: Event) -> bool:
    return isinstance(event, Stepped | Evaluated | Saved | Restored | Finished) and event.step >= step


def _scan(events: Sequence[Event]) -> tuple[list[Retraction], Failed | None]:
    """Returns the run's retractions, and the failure that none of them has resolved."""
    retractions, failure = [], None
    for position, event in enumerate(events):
        if isinstance(event, Failed) and event.in_doubt:
            failure = failure or event
        first = failure.in_doubt[0] if failure and failure.in_doubt else 0
        if isinstance(event, Started) and event.discards_from:
            began = first_generation(first_term(event.timeline), 0)
            retractions.append(Retraction(event.discards_from, position, began))
        if isinstance(event, Started) and event.timeline and (event.retracts_from or event.from_step < first):
            first = min(filter(None, (first, event.retracts_from)))
            retractions.append(Retraction(first, position, first_generation(first_term(event.timeline), 0)))
            failure = None
        elif isinstance(event, Started) and event.from_save and event.from_step < first:  # By an older version.
            generation = next((e.generation for e in events[position:] if isinstance(e, LaidOut)), None)
            retractions.append(Retraction(first, position, generation))
            failure = None
    return retractions, failure
