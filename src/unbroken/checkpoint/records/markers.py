"""The files that mark failed spot checks, and what each one means after the run has gone back.

A timeline retracts the steps that were in doubt when it began. But a host that was left behind may mark its finding
later. If the run still builds on those steps, that finding stands like any other. Otherwise the steps are retracted, as
if the finding had come in time.
"""

import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint import timelines
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import NO_BREAK_SPACE
from unbroken.checkpoint.timelines import Timelines
from unbroken.errors import Damaged, Refused
from unbroken.events import Failed


def path(timeline: int, version: int = 0) -> str:
    """Each timeline has its own, so that a host that was left behind cannot replace a later finding."""
    if version:
        return f"in-doubt.{timeline}.{version}.json"
    return f"in-doubt.{timeline}.json" if timeline else "in-doubt.json"


def versions(store: Store, timeline: int) -> list[bytes]:
    """A timeline's marker files, oldest first. Each is written once, or a slow write could undo a wider mark."""
    found: list[bytes] = []
    while (data := store.get(path(timeline, len(found)), 1 << 20)) is not None:
        found.append(data)
    return found


def read(store: Store, up_to: int) -> list[tuple[int, Failed]]:
    """The failures that were marked on the timelines `up_to` that one, each with its timeline."""
    found = []
    for timeline in range(up_to + 1):
        for version, data in enumerate(versions(store, timeline)):
            try:
                found += [(timeline, msgspec.json.decode(data, type=Failed))] if data else []
            except (msgspec.DecodeError, ValueError, RecursionError) as error:
                name = path(timeline, version)
                raise Damaged(f"The run's record is damaged: {name} cannot be read ({error}).") from None
    return [(timeline, failure) for timeline, failure in found if failure.in_doubt]


def stop_older_versions(store: Store) -> None:
    """A coordinator from before the timelines looks for timeline 0's marker once it is elected, and exits with it.

    This marker doubts no step, so `read` passes over it.

    One that wakes and needs no election would delete the shards of all older steps, in the order of their paths. So
    that begins with a name that its store refuses, as unprintable. It may keep the files of step 1 or 2, but not both.
    """
    for step in (1, 2):
        store.create(f"saves/step-{step:018}/upgrade{NO_BREAK_SPACE}this-host", b"")
    message = "A later version of Unbroken has taken this run back to an older checkpoint. Upgrade this host."
    store.create(path(0), msgspec.json.encode(Failed(time.time(), message, Refused.status)))


def first_step(failure: Failed) -> int:
    return failure.in_doubt[0] if failure.in_doubt else 0


def stands(store: Store, known: Timelines, timeline: int, failure: Failed) -> bool:
    """Whether the run's present state may come from the steps that this failure of `timeline` doubts."""
    if timelines.is_retracted(known, timeline, first := first_step(failure)):
        return False
    return _last_heir(store, known, timeline, first) == len(known)


def timelines_with_late_findings(store: Store) -> Timelines:
    """The run's timelines, with each `retracts_from` as it would be if every finding had been marked in time."""
    known = timelines.read(store)
    with suppress(Damaged):  # Whoever asks for the steps in doubt reports that.
        for timeline, failure in read(store, len(known) - 1):
            if timelines.is_retracted(known, timeline, first := first_step(failure)):
                continue
            if (last := _last_heir(store, known, timeline, first)) < len(known):
                known[last] = replace(known[last], retracts_from=first)
    return known


def _last_heir(store: Store, known: Timelines, timeline: int, step: int) -> int:
    """The last timeline that may build on the `step` of `timeline`: it kept that step, or brought it back."""
    last = timeline
    for later, start in enumerate(known[timeline:], timeline + 1):
        if (last == later - 1 and start.from_step >= step) or any(
            writer <= last and reached >= step for writer, reached in timelines.reinstated(store, later).items()
        ):
            last = later
    return last
