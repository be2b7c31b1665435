"""Steps that may contain a wrong gradient, because a spot check failed and stopped the run.

A marker file in the store keeps anything from resuming from those steps or exporting them. `--from-save` to an earlier
step removes the marker and retracts those steps: from then on, their history and evidence are ignored.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from unbroken.checkpoint.records.logs import Evidence, decoding
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused
from unbroken.events import Evaluated, Event, Failed, LaidOut, Saved, Started, Stepped, describe_doubt

_MARKER = "in-doubt.json"
_TRUSTED = "sound-up-to.json"  # Holds the step that the run last went back to after a failed spot check.


def mark(store: Store, failure: Failed, checkpoints: Sequence[int]) -> Failed:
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
    store.put(_MARKER, msgspec.json.encode(failure))
    return failure


def marked(store: Store) -> Failed | None:
    """The failure in the marker file, if there is one."""
    with decoding(_MARKER):
        return msgspec.json.decode(data, type=Failed) if (data := store.get(_MARKER, 1 << 20)) else None


def first_step(store: Store) -> float:
    """The first step in doubt, or infinity if there is none."""
    return failure.in_doubt[0] if (failure := marked(store)) and failure.in_doubt else math.inf


def unmark(store: Store, step: int) -> None:
    """Removes the marker, once the run has gone back to the checkpoint of `step`."""
    if marked(store) or step < _trusted_step(store):
        store.put(_TRUSTED, msgspec.json.encode(step))
    store.delete(_MARKER)


def _trusted_step(store: Store) -> int:
    data = store.get(_TRUSTED, 1 << 10)
    return int(data) if data and data.isdigit() else 0


def refuse_if_in_doubt(store: Store, from_save: int | None) -> None:
    """Only --from-save to before the steps in doubt may resume. A plain resume would not retract their history."""
    if (failure := marked(store)) and failure.in_doubt and (from_save is None or from_save >= failure.in_doubt[0]):
        raise Refused(f"The run's latest steps are in doubt. {failure.message}")


class Retraction(msgspec.Struct, frozen=True):
    """The run went back before some steps that were in doubt, and may compute them with other results."""

    first_step: int
    position: int  # The index, among all the run's events, of the `started` event that went back.
    generation: int | None  # The generation of the first layout after that event, if there is one yet.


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
        if isinstance(event, Started) and event.from_save and event.from_step < first:
            generation = next((e.generation for e in events[position:] if isinstance(e, LaidOut)), None)
            retractions.append(Retraction(first, position, generation))
            failure = None
    return retractions, failure
