"""Steps that may contain a wrong gradient, because a spot check failed and stopped the run.

A marker file in the store keeps anything from resuming from those steps or exporting them. `--from-save` to an earlier
step lifts the doubt and retracts those steps: from then on, their history and evidence are ignored.
"""

from collections.abc import Iterable, Iterator, Sequence

import msgspec

from unbroken.checkpoint import timelines
from unbroken.checkpoint.records.logs import Evidence, decoding
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import first_generation, first_term
from unbroken.errors import Refused
from unbroken.events import Evaluated, Event, Failed, LaidOut, Saved, Started, Stepped, describe_doubt

_TRUSTED = "sound-up-to.json"  # Where versions without timelines kept `_trusted_step`.


def mark(store: Store, failure: Failed, checkpoints: Sequence[int], timeline: int = 0) -> Failed:
    """Writes the marker, unless one exists. Returns the marked failure, whose message names a safe checkpoint."""
    assert failure.in_doubt
    if earlier := marked(store):
        return msgspec.structs.replace(earlier, time=failure.time)
    first, last = failure.in_doubt
    finding = failure.message.removeprefix(describe_doubt(first, last))
    # Steps that survived one failure are not doubted by the next, for which no older checkpoint would be left.
    first = min(max(first, _trusted_step(store) + 1), last)
    safe = max((step for step in checkpoints if step < first), default=0)
    message = f"{describe_doubt(first, last)}{finding} Then resume with --from-save {safe}."
    failure = msgspec.structs.replace(failure, message=message, in_doubt=(first, last))
    store.put(_marker(timeline), msgspec.json.encode(failure))
    return failure


def marked(store: Store) -> Failed | None:
    """The failure in a marker file, unless the run has since gone back to before its steps."""
    known = timelines.read(store)
    for timeline in range(len(known) + 1):
        with decoding(path := _marker(timeline)):
            failure = msgspec.json.decode(data, type=Failed) if (data := store.get(path, 1 << 20)) else None
        if failure and not (failure.in_doubt and timelines.is_abandoned(known, timeline, failure.in_doubt[0])):
            return failure
    return None


def _marker(timeline: int) -> str:
    """Each timeline has its own, so that a host that was left behind cannot replace a later finding."""
    return f"in-doubt.{timeline}.json" if timeline else "in-doubt.json"


def _trusted_step(store: Store) -> int:
    """The step that the run last went back to after a failed spot check, or any earlier one that it went to since."""
    data = store.get(_TRUSTED, 1 << 10)
    step = int(data) if data and data.isdigit() else 0
    for start in timelines.read(store):
        step = start.from_step if start.retracts_from else min(step, start.from_step)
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


def valid_evidence(evidence: Iterable[Evidence], events: Sequence[Event]) -> Iterator[Evidence]:
    """The evidence, without the records of retracted steps."""
    retractions = _scan(events)[0]
    for record in evidence:
        earlier = (r for r in retractions if r.generation is None or record.generation < r.generation)
        if all(record.step < r.first_step for r in earlier):
            yield record


def _is_from(step: int, event: Event) -> bool:
    return isinstance(event, Stepped | Evaluated | Saved) and event.step >= step


def _scan(events: Sequence[Event]) -> tuple[list[Retraction], Failed | None]:
    """Returns the run's retractions, and the failure that none of them has resolved."""
    retractions, failure = [], None
    for position, event in enumerate(events):
        if isinstance(event, Failed) and event.in_doubt:
            failure = failure or event
        first = failure.in_doubt[0] if failure and failure.in_doubt else 0
        if isinstance(event, Started) and event.timeline and (event.retracts_from or event.from_step < first):
            first = min(filter(None, (first, event.retracts_from)))
            retractions.append(Retraction(first, position, first_generation(first_term(event.timeline), 0)))
            failure = None
        elif isinstance(event, Started) and event.from_save and event.from_step < first:  # By an older version.
            generation = next((e.generation for e in events[position:] if isinstance(e, LaidOut)), None)
            retractions.append(Retraction(first, position, generation))
            failure = None
    return retractions, failure
