"""The state of a run, as a pure function of its ledger's changes.

A run begins on timeline 0, and each going back begins the next, as a recovery does in PostgreSQL. The timeline is the
highest digit of a generation (comm/messages.py). So every command, shard and log names its timeline, and a later
timeline's coordinator outranks all earlier ones.
"""

from typing import NamedTuple, assert_never

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint.ledger import changes as c
from unbroken.comm.messages import first_generation, first_term
from unbroken.events import Claim, Started


class Head(NamedTuple):
    """Names an entry and, through the hash chain, all entries before it. The first has number 1."""

    number: int = 0
    hash: str = ""


class Timeline(msgspec.Struct, frozen=True, omit_defaults=True):
    """A timeline other than 0."""

    start: Started
    inherited: dict[int, int] = {}
    """For each earlier timeline whose checkpoints have counted on this one, their highest step."""
    undone: bool = False
    """Whether the checkpoints that it set aside were reinstated, and it has saved nothing of its own since."""
    barred: str = ""
    why: str = ""
    mismatches: tuple[Claim, ...] = ()
    """Those that were open when it began. They count again if its checkpoints are reinstated."""

    def describe(self) -> str:
        """For a timeline that the run began by itself."""
        return f"{self.why} The run has gone back to step {self.start.from_step}, without {self.barred}."

    def trusted_after(self, trusted: int) -> int:
        """`LedgerState.trusted` on this timeline, given that of the one before."""
        # With --retract, the user may choose a step that the spot checks have yet to get past.
        if self.start.retracts_from and not self.start.retract:
            return self.start.from_step
        return max(min(trusted, self.start.from_step), self.start.checked_up_to)


class Retraction(NamedTuple):
    """What the generations below `before` recorded for the steps from `first_step` on is no part of the run."""

    before: int
    first_step: int


class LedgerState(msgspec.Struct, frozen=True, omit_defaults=True):
    head: Head = Head()
    launch: c.Launch | None = None
    """The cluster that may write. Going back ends a launch."""
    timelines: tuple[Timeline, ...] = ()
    """Timelines 1, 2 and so on."""
    checkpoints: tuple[c.Save, ...] = ()
    """The committed checkpoints, oldest first."""
    set_aside: tuple[c.Save, ...] = ()
    """The later checkpoints that the run has gone back from, and may still return to. Oldest first."""
    highest_save: int = 0
    """The highest step that any timeline has saved."""
    hides_manifests: bool = False
    """Whether each `manifest.json` is only a copy, since a host of format 1 may delete it (older_hosts.py)."""
    aborted: tuple[c.Abort, ...] = ()
    """Only those beyond the newest checkpoint, since no other attempt can be committed anyway."""
    keep: c.Keep | None = None
    keep_every: int = 0
    doubt: c.Doubt | None = None
    """The finding that the run's present state may depend on. While there is one, nothing is saved or pruned."""
    accepted: tuple[c.Doubt, ...] = ()
    """The doubts that the user has accepted, and whose steps have not been retracted since."""
    trusted: int = 0
    """The last step that was beyond doubt when the run last went back."""
    mismatches: tuple[Claim, ...] = ()
    bars: tuple[c.Bar, ...] = ()
    ending: c.End | None = None
    """The last, even if the run has been resumed since."""
    failure: c.End | None = None
    """The ending with which the run failed, until the next launch."""
    old_retractions: tuple[Retraction, ...] = ()
    old_goings_back: tuple[int, ...] = ()
    """What versions without timelines retracted, and the steps that they went back to."""

    @property
    def timeline(self) -> int:
        return len(self.timelines)

    @property
    def newest_step(self) -> int:
        """The step that the run resumes from."""
        return self.checkpoints[-1].step if self.checkpoints else 0

    @property
    def first_step(self) -> int:
        """The step that a fork began with. 0 for any other run."""
        return self.checkpoints[0].step if self.checkpoints and self.checkpoints[0].is_first else 0

    @property
    def saved_steps(self) -> list[int]:
        return [save.step for save in self.checkpoints]

    @property
    def barred_machines(self) -> frozenset[str]:
        """Those for which the run has gone back by itself, since the user last took it back."""
        machines: set[str] = set()
        for timeline in self.timelines:
            machines = {*machines, timeline.barred} if timeline.barred else set()
        return frozenset(machines)

    @property
    def retractions(self) -> list[Retraction]:
        found = list(self.old_retractions)
        for start in (timeline.start for timeline in self.timelines):
            began = first_generation(first_term(start.timeline), 0)
            found += [Retraction(began, step) for step in (start.retracts_from, start.discards_from) if step]
        return found

    def checkpoint(self, step: int) -> c.Save | None:
        """One that counts, or that was set aside."""
        return next((save for save in (*self.checkpoints, *self.set_aside) if save.step == step), None)

    def is_retracted(self, timeline: int, step: int) -> bool:
        """Whether the `step` of `timeline` was given up as wrong. It must never be used again."""
        return any(0 < later.start.retracts_from <= step for later in self.timelines[timeline:])

    def is_abandoned(self, timeline: int, step: int) -> bool:
        """Whether the run has gone back to before `step` since it was on `timeline`."""
        return any(later.start.from_step < step for later in self.timelines[timeline:])


class Forbidden(Exception):
    """A change would break a rule of the ledger. Writers check the state first, so this shows a bug or a forgery."""


def apply(state: LedgerState, change: c.Change) -> LedgerState:
    """The state after `change`. Its `head` is left to the caller."""
    match change:
        case c.Launch():
            return replace(state, launch=change, failure=None)
        case c.Save():
            return _mark_permanent(_save(state, change))
        case c.Prune():
            return _prune(state, change)
        case c.Abort():
            return replace(state, aborted=(*state.aborted, change))
        case c.Keep():
            return replace(state, keep=change)
        case c.KeepEvery():
            return _mark_permanent(replace(state, keep_every=change.steps))
        case c.GoBack():
            return _go_back(state, change)
        case c.Reinstate():
            return _reinstate(state)
        case c.Doubt():
            return _doubt(state, change)
        case c.AcceptDoubt():
            return replace(state, doubt=None, accepted=(*state.accepted, *filter(None, [state.doubt])))
        case c.Mismatch():
            return replace(state, mismatches=tuple(dict.fromkeys((*state.mismatches, *change.claims))))
        case c.Bar():
            return replace(state, bars=(*(bar for bar in state.bars if bar.scope != change.scope), change))
        case c.End():
            return replace(state, ending=change, failure=change if change.failure else state.failure)
        case _:
            assert_never(change)


def _require(condition: object, rule: str) -> None:
    if not condition:
        raise Forbidden(rule)


def _save(state: LedgerState, save: c.Save) -> LedgerState:
    _require(save.timeline == state.timeline, "only the current timeline saves")
    _require(save.step > state.newest_step, "a checkpoint must be newer than all that count")
    _require(state.doubt is None, "nothing is saved while steps are in doubt")
    return replace(
        state,
        timelines=(*state.timelines[:-1], *(replace(last, undone=False) for last in state.timelines[-1:])),
        checkpoints=(*state.checkpoints, save),
        set_aside=tuple(other for other in state.set_aside if other.step > save.step),
        highest_save=max(state.highest_save, save.step),
        aborted=tuple(abort for abort in state.aborted if abort.step > save.step),
        mismatches=tuple(claim for claim in state.mismatches if claim.step >= save.step),
    )


def _mark_permanent(state: LedgerState) -> LedgerState:
    if not (every := state.keep_every):
        return state
    marked = (replace(save, is_permanent=True) if save.step % every == 0 else save for save in state.checkpoints)
    return replace(state, checkpoints=tuple(marked))


def _prune(state: LedgerState, prune: c.Prune) -> LedgerState:
    _require(state.newest_step not in prune.steps, "the newest checkpoint is never pruned")
    _require(state.first_step not in prune.steps, "a fork's first checkpoint is never pruned")
    permanent = (save.step for save in state.checkpoints if save.is_permanent)
    _require(set(prune.steps).isdisjoint(permanent), "a permanent checkpoint is never pruned")
    _require(state.doubt is None, "nothing is pruned while steps are in doubt")
    return replace(
        state,
        checkpoints=tuple(save for save in state.checkpoints if save.step not in prune.steps),
        set_aside=tuple(save for save in state.set_aside if save.step not in prune.steps),
    )


def _go_back(state: LedgerState, change: c.GoBack) -> LedgerState:
    start, saves = change.start, (*state.checkpoints, *state.set_aside)
    step, retracted = start.from_step, start.retracts_from
    _require(start.timeline == state.timeline + 1, "timelines begin in order")
    _require(step == state.first_step or state.checkpoint(step), "a timeline begins at a checkpoint")
    _require(not 0 < retracted <= step, "a timeline begins before the steps that it retracts")
    _require(state.doubt is None or 0 < retracted <= state.doubt.first, "going back retracts the steps in doubt")
    kept = tuple(save for save in saves if save.step <= step)
    timeline = Timeline(start, _highest_steps(kept), barred=change.barred, why=change.why, mismatches=state.mismatches)
    return replace(
        state,
        launch=None,
        timelines=(*state.timelines, timeline),
        checkpoints=kept,
        set_aside=tuple(save for save in saves if step < save.step and not 0 < retracted <= save.step),
        aborted=(),
        doubt=None,
        accepted=tuple(doubt for doubt in state.accepted if not 0 < retracted <= doubt.first),
        trusted=timeline.trusted_after(state.trusted),
        mismatches=(),
        bars=state.bars if change.barred else (),
        ending=None,
        failure=None,
    )


def _reinstate(state: LedgerState) -> LedgerState:
    _require(state.set_aside, "only checkpoints that were set aside are reinstated")
    returned = _highest_steps(state.set_aside)
    last = (replace(last, inherited=last.inherited | returned, undone=True) for last in state.timelines[-1:])
    checkpoints = (*state.checkpoints, *state.set_aside)
    reopened = (claim for timeline in state.timelines[-1:] for claim in timeline.mismatches)
    state = replace(state, mismatches=tuple(dict.fromkeys((*state.mismatches, *reopened))))
    return replace(state, timelines=(*state.timelines[:-1], *last), checkpoints=checkpoints, set_aside=())


def _highest_steps(saves: tuple[c.Save, ...]) -> dict[int, int]:
    """For `Timeline.inherited`. `saves` are in order."""
    return {save.timeline: save.step for save in saves}


def _doubt(state: LedgerState, doubt: c.Doubt) -> LedgerState:
    """A host that was left behind may report a finding after the run has gone back.

    If the run still builds on those steps, the finding stands like any other. Otherwise the steps are retracted, as if
    the finding had come in time.
    """
    if state.is_retracted(doubt.timeline, doubt.first):
        return state
    if (heir := _last_heir(state, doubt)) >= state.timeline:
        earliest = min(filter(None, (state.doubt, doubt)), key=lambda found: found.first)
        last = max(found.last for found in (earliest, state.doubt, doubt) if found)
        return replace(state, doubt=replace(earliest, last=last))
    timelines = list(state.timelines)
    timelines[heir] = replace(timelines[heir], start=replace(timelines[heir].start, retracts_from=doubt.first))
    sound = tuple(save for save in state.set_aside if save.timeline > heir or save.step < doubt.first)
    return replace(state, timelines=tuple(timelines), set_aside=sound)


def _last_heir(state: LedgerState, doubt: c.Doubt) -> int:
    """The last timeline that may build on the first step in doubt: it kept that step, or brought it back."""
    heir = doubt.timeline
    for number, timeline in enumerate(state.timelines[heir:], heir + 1):
        if any(writer <= heir and step >= doubt.first for writer, step in timeline.inherited.items()):
            heir = number
    return heir
