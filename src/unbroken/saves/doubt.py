"""Steps that may hold a wrong gradient, after a spot check has stopped the run.

The store gets a marker, so that nothing resumes from those steps or exports them. `--from-save` to an earlier step
removes the marker, and from then on the record of those steps no longer counts.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from unbroken.errors import Damaged, Refused
from unbroken.events import Evaluated, Event, Failed, LaidOut, Saved, Started, Stepped, describe_doubt
from unbroken.saves.logs import Evidence
from unbroken.saves.store import Store

_MARKER = "in-doubt.json"
_SOUND = "sound-up-to.json"
"""The step that the run last went back to after a finding."""


def mark(store: Store, failure: Failed, saves: Sequence[int]) -> Failed:
    """Returns the event with the checkpoint to go back to in its message. An earlier finding stands."""
    assert failure.in_doubt
    if earlier := marked(store):
        return msgspec.structs.replace(earlier, time=failure.time)
    first, last = failure.in_doubt
    finding = failure.message.removeprefix(describe_doubt(first, last))
    # Steps that outlasted one finding are not doubted by the next, for which no older checkpoint would be left.
    first = min(max(first, _sound_step(store) + 1), last)
    safe = max((step for step in saves if step < first), default=0)
    message = f"{describe_doubt(first, last)}{finding} Then resume with --from-save {safe}."
    failure = msgspec.structs.replace(failure, message=message, in_doubt=(first, last))
    store.put(_MARKER, msgspec.json.encode(failure))
    return failure


def marked(store: Store) -> Failed | None:
    try:
        return msgspec.json.decode(data, type=Failed) if (data := store.get(_MARKER, 1 << 20)) else None
    except msgspec.DecodeError:
        raise Damaged(f"The run's record is damaged: {_MARKER} cannot be read.") from None


def first_step(store: Store) -> float:
    """The first step in doubt, or infinity if there is none."""
    return failure.in_doubt[0] if (failure := marked(store)) and failure.in_doubt else math.inf


def unmark(store: Store, step: int) -> None:
    """The run has gone back to the checkpoint of `step`."""
    if marked(store) or step < _sound_step(store):
        store.put(_SOUND, msgspec.json.encode(step))
    store.delete(_MARKER)


def _sound_step(store: Store) -> int:
    data = store.get(_SOUND, 1 << 10)
    return int(data) if data and data.isdigit() else 0


def refuse_if_in_doubt(store: Store, from_save: int | None) -> None:
    """Also refuses a resume from an earlier checkpoint without --from-save, which would leave the record as it is."""
    if (failure := marked(store)) and failure.in_doubt and (from_save is None or from_save >= failure.in_doubt[0]):
        raise Refused(f"The run's latest steps are in doubt. {failure.message}")


class Retraction(msgspec.Struct, frozen=True):
    """The run went back before some steps that were in doubt, and may compute them with other results."""

    first_step: int
    position: int
    """Of the `started` event that went back, among all the run's events."""
    generation: int | None
    """Of the first layout after that, if there is one yet."""


def standing_doubt(events: Iterable[Event]) -> Failed | None:
    """The failure whose steps the run has not gone back on."""
    return _read(list(events))[1]


def without_retracted(reigns: Sequence[Sequence[Event]]) -> list[list[Event]]:
    """The history, with a list for each coordinator, less the steps that the run has gone back on."""
    retractions, kept, position = _read([event for reign in reigns for event in reign])[0], [], 0
    for reign in reigns:
        first = min((one.first_step for one in retractions if position < one.position), default=None)
        kept.append([event for event in reign if first is None or not _is_from(first, event)])
        position += len(reign)
    return kept


def standing_evidence(evidence: Iterable[Evidence], events: Sequence[Event]) -> Iterator[Evidence]:
    retractions = _read(events)[0]
    for record in evidence:
        earlier = (one for one in retractions if one.generation is None or record.generation < one.generation)
        if all(record.step < one.first_step for one in earlier):
            yield record


def _is_from(step: int, event: Event) -> bool:
    return isinstance(event, Stepped | Evaluated | Saved) and event.step >= step


def _read(events: Sequence[Event]) -> tuple[list[Retraction], Failed | None]:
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
