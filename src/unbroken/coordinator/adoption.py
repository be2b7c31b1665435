"""Pieces together, from the workers' reports, the checkpoint attempt that an earlier coordinator left unfinished."""

from collections.abc import Mapping
from typing import NamedTuple

from unbroken.comm.messages import SequenceNumber, StateHashes, Writing, timeline_of
from unbroken.coordinator.uploads import Uploads
from unbroken.numerics.digests import whole_hash


class Unfinished(NamedTuple):
    seq: SequenceNumber
    state: StateHashes
    uploads: Uploads
    overdue: float
    """Seconds for which a checkpoint had been due, when the last shard was permitted."""
    can_be_finished: bool
    """Whether the holders have the whole state that was agreed, and a copy of every shard that is not written."""


def find_unfinished(writings: Mapping[str, Writing], unsaved: range, timeline: int) -> Unfinished | None:
    """The latest attempt of this `timeline` that has had permits for one of the `unsaved` steps."""
    permitted = [
        (writing.seq, writing.opened.overdue, writing.opened.agreed, writing.state.step)
        for writing in writings.values()
        if writing.opened and writing.state.step in unsaved and timeline_of(writing.seq.generation) == timeline
    ]
    if not permitted:
        return None
    seq, overdue, agreed, step = max(permitted)

    uploads, digests = Uploads(), {}
    for worker, writing in sorted(writings.items()):
        if writing.seq == seq and writing.holdings:
            uploads.hear(worker, writing)
            digests.update(writing.state.digests)
    can_be_finished = whole_hash(digests) == agreed and not uploads.is_stranded()
    return Unfinished(seq, StateHashes(step, digests), uploads, overdue, can_be_finished)
