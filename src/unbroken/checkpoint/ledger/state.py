"""The state of a run, as a pure function of its ledger's changes.

A run begins on timeline 0, and each going back begins the next, as a recovery does in PostgreSQL. The timeline is the
highest digit of a generation (comm/messages.py). So every command, shard and log names its timeline, and a later
timeline's coordinator outranks all earlier ones.

A checkpoint's files may be deleted once the state no longer has it, and only `give_up` takes one out.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple, assert_never

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint.ledger import changes as c
from unbroken.comm.messages import first_generation, first_term
from unbroken.events import Claim, Started
from unbroken.numerics.future import Part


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
    """Whether the checkpoints that it set aside were reinstated, and it has saved nothing of its own."""
    barred: str = ""
    why: str = ""
    mismatches: tuple[Claim, ...] = ()
    """Those that were open when it began. They count again if its checkpoints are reinstated."""
    bars: tuple[c.Bar, ...] = ()
    """Those that it lifted."""
    left_at: int = 0
    """The step of the newest checkpoint that counted when it began."""
    has_failed: bool = False
    """Whether it was ever `undone`. It then lifts no bar."""
    retracted: dict[int, int] | None = None
    """For earlier timelines, the first step that was given up as wrong. None means `start.retracts_from` for all."""
    is_pending: bool = False
    """Whether its `--retract` can still be taken back. It hides the history, but only sets checkpoints aside."""
    is_user_s: bool = False
    """Whether it retracts only by `--retract`, with no finding behind that."""

    def first_retracted(self, timeline: int) -> int:
        """0 if it retracts nothing of that earlier timeline for good."""
        return self.start.retracts_from if self.retracted is None else self.retracted.get(timeline, 0)

    def retracting(self, first: int, since: int) -> "Timeline":
        """This timeline, if it also retracts the steps from `first` on, of the timelines from `since` on."""
        retracted = {earlier: self.first_retracted(earlier) for earlier in range(self.start.timeline)}
        retracted |= {earlier: min(step or first, first) for earlier, step in retracted.items() if earlier >= since}
        start = replace(self.start, retracts_from=min(self.start.retracts_from or first, first))
        return replace(self, start=start, retracted={earlier: step for earlier, step in retracted.items() if step})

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
    """What the generations from `since` to below `before` recorded from `first_step` on is no part of the run."""

    before: int
    first_step: int
    since: int = 0


class EarlierKeep(msgspec.Struct, frozen=True):
    """What a `WithdrawKeep` goes back to."""

    keep: c.Keep | None
    keep_every: int
    ordinary: tuple[int, ...]
    """The steps of the checkpoints that were not permanent."""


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
    keep_every_version: int = 0
    """It rises with every change of `keep_every`."""
    spent_flags: tuple[c.Keep | c.KeepEvery, ...] = ()
    earlier_keep: EarlierKeep | None = None
    """Set from a change of `keep` or `keep_every` until the next checkpoint or launch."""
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
    stop: c.Stop | None = None
    """The last, even if the run has been resumed since."""
    courses: tuple[c.NewCourse, ...] = ()
    revisions: tuple[c.Revise, ...] = ()
    old_retractions: tuple[Retraction, ...] = ()
    old_goings_back: tuple[int, ...] = ()
    """What lost entries or versions without timelines retracted, and the steps that those versions went back to."""
    lost_goings_back: tuple[int, ...] = ()
    """As `Recover.goings_back`."""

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
    def has_saved(self) -> bool:
        """Whether the current timeline has a checkpoint of its own."""
        return any(save.timeline == self.timeline for save in self.checkpoints)

    @property
    def barred_machines(self) -> frozenset[str]:
        """Those for which the run has gone back by itself, since the last plain `--from-save`."""
        machines: set[str] = set()
        for timeline in self.timelines:
            if timeline.barred:
                machines.add(timeline.barred)
            elif not (timeline.has_failed or timeline.start.retract):
                machines.clear()
        return frozenset(machines)

    @property
    def retractions(self) -> list[Retraction]:
        found = list(self.old_retractions)
        for number, later in enumerate(self.timelines, 1):
            for earlier, step in (later.retracted or {}).items():
                found.append(Retraction(_first_generation(earlier + 1), step, _first_generation(earlier)))
            of_all = later.start.retracts_from if later.retracted is None or later.is_pending else 0
            found += [
                Retraction(_first_generation(number), step) for step in (of_all, later.start.discards_from) if step
            ]
        return found

    @property
    def before_pending_retractions(self) -> "LedgerState":
        """For the checks of a job's data and rates. These must still fit the steps that may yet come back."""
        return replace(self, timelines=tuple(replace(timeline, is_pending=False) for timeline in self.timelines))

    @property
    def schedule(self) -> int:
        """`ForkStart.schedule`."""
        return len(self.revisions_of("lr_scheduler"))

    def revisions_of(self, part: Part) -> list[c.Revise]:
        return [revision for revision in self.revisions if part in revision.parts]

    def stop_of(self, launch: str | None) -> c.Stop | None:
        return self.stop if self.stop and self.stop.launch == launch else None

    def has_closed(self, launch: str | None) -> bool:
        """Whether an order has stopped `launch`, and all its steps are saved."""
        stop = self.stop_of(launch)
        return stop is not None and self.newest_step >= stop.step

    def checkpoint(self, step: int) -> c.Save | None:
        """One that counts, or that was set aside."""
        return next((save for save in (*self.checkpoints, *self.set_aside) if save.step == step), None)

    def is_retracted(self, timeline: int, step: int) -> bool:
        """Whether the `step` of `timeline` was given up as wrong. It must never be used again."""
        return any(0 < later.first_retracted(timeline) <= step for later in self.timelines[timeline:])

    def is_off_course(self, generation: int, step: int) -> bool:
        """Whether a later launch than this generation's has given the step other rates or another batch."""
        is_revised = any(generation < one.before and step > one.step for one in self.revisions)
        return is_revised or any(generation < course.before and step >= course.first_step for course in self.courses)

    def is_abandoned(self, timeline: int, step: int) -> bool:
        """Whether the run has gone back to before `step` since it was on `timeline`."""
        return any(later.start.from_step < step for later in self.timelines[timeline:])


class Forbidden(Exception):
    """A change would break a rule of the ledger. Writers check the state first, so this shows a bug or a forgery."""


def apply(state: LedgerState, change: c.Change) -> LedgerState:
    """The state after `change`. Its `head` is left to the caller."""
    match change:
        case c.Launch():
            courses = (*state.courses, *filter(None, [change.course]))
            return replace(state, launch=change, courses=courses, failure=None, earlier_keep=None)
        case c.SetMetrics():
            return replace(state, launch=state.launch and replace(state.launch, metrics=change.metrics))
        case c.Revise():
            return replace(state, revisions=(*state.revisions, change))
        case c.Save():
            return _mark_permanent(_save(state, change))
        case c.Prune():
            return _prune(state, change)
        case c.Abort():
            return replace(state, aborted=(*state.aborted, change))
        case c.Keep():
            return replace(_with_earlier_keep(state), keep=change)
        case c.KeepEvery():
            return _mark_permanent(_with_keep_every(_with_earlier_keep(state), change.steps))
        case c.KeepForGood():
            return _keep_for_good(state, change.step)
        case c.SpendFlags():
            return replace(state, spent_flags=change.flags)
        case c.WithdrawKeep():
            return _withdraw_keep(state)
        case c.Recover():
            return _recover(state, change)
        case c.GoBack():
            return _go_back(state, change)
        case c.Reinstate():
            return _reinstate(state, change.below)
        case c.ConfirmRetraction():
            return _confirm_retractions(state)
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
        case c.Stop():
            return replace(state, stop=change)
        case _:
            assert_never(change)


def give_up(state: LedgerState, unwanted: Collection[int] = ()) -> LedgerState:
    """Takes out the retracted checkpoints, and those of the `unwanted` steps unless they are kept for good."""

    def stays(save: c.Save) -> bool:
        is_wanted = save.is_permanent or save.is_first or save.step not in unwanted
        return is_wanted and not all(state.is_retracted(timeline, save.step) for timeline in save.timelines)

    checkpoints = (*filter(stays, state.checkpoints[:-1]), *state.checkpoints[-1:])
    return replace(state, checkpoints=checkpoints, set_aside=tuple(filter(stays, state.set_aside)))


def _first_generation(timeline: int) -> int:
    return first_generation(first_term(timeline), 0)


def _split_at(state: LedgerState, step: int, saves: Iterable[c.Save] = ()) -> LedgerState:
    """The checkpoints up to `step` count, and the others are set aside. `saves` replace those of the same steps."""
    by_step = sorted({save.step: save for save in (*state.checkpoints, *state.set_aside, *saves)}.items())
    return replace(
        state,
        checkpoints=tuple(save for saved, save in by_step if saved <= step),
        set_aside=tuple(save for saved, save in by_step if saved > step),
    )


def _require(condition: object, rule: str) -> None:
    if not condition:
        raise Forbidden(rule)


def _save(state: LedgerState, save: c.Save) -> LedgerState:
    _require(save.timeline == state.timeline, "only the current timeline saves")
    _require(save.step > state.newest_step, "a checkpoint must be newer than all that count")
    _require(state.doubt is None, "nothing is saved while steps are in doubt")
    if state.timelines:
        state = give_up(_confirm_retractions(state), [old.step for old in state.set_aside if old.step <= save.step])
    if state.checkpoint(save.step):
        save = replace(save, is_permanent=True)
    return replace(
        _split_at(state, save.step, [save]),
        timelines=(*state.timelines[:-1], *(replace(last, undone=False) for last in state.timelines[-1:])),
        earlier_keep=None,
        highest_save=max(state.highest_save, save.step),
        aborted=tuple(abort for abort in state.aborted if abort.step > save.step),
        mismatches=tuple(claim for claim in state.mismatches if claim.step >= save.step),
    )


def _mark_permanent(state: LedgerState) -> LedgerState:
    if not (every := state.keep_every):
        return state
    marked = (replace(save, is_permanent=True) if save.step % every == 0 else save for save in state.checkpoints)
    return replace(state, checkpoints=tuple(marked))


def _keep_for_good(state: LedgerState, step: int) -> LedgerState:
    _require(step in state.saved_steps, "only a checkpoint that counts is kept for good")
    if earlier := state.earlier_keep:  # A `WithdrawKeep` must not undo this.
        ordinary = tuple(other for other in earlier.ordinary if other != step)
        state = replace(state, earlier_keep=replace(earlier, ordinary=ordinary))
    marked = (replace(save, is_permanent=True) if save.step == step else save for save in state.checkpoints)
    return replace(state, checkpoints=tuple(marked))


def _with_keep_every(state: LedgerState, steps: int) -> LedgerState:
    return replace(state, keep_every=steps, keep_every_version=state.keep_every_version + 1)


def _with_earlier_keep(state: LedgerState) -> LedgerState:
    ordinary = tuple(save.step for save in (*state.checkpoints, *state.set_aside) if not save.is_permanent)
    return replace(state, earlier_keep=state.earlier_keep or EarlierKeep(state.keep, state.keep_every, ordinary))


def _withdraw_keep(state: LedgerState) -> LedgerState:
    if (earlier := state.earlier_keep) is None:
        return state
    ordinary = (replace(save, is_permanent=False) for save in state.checkpoints if save.step in earlier.ordinary)
    state = _split_at(state, state.newest_step, ordinary)
    return replace(_with_keep_every(state, earlier.keep_every), keep=earlier.keep, earlier_keep=None)


def _recover(state: LedgerState, change: c.Recover) -> LedgerState:
    state = _split_at(state, state.newest_step, (replace(save, is_permanent=True) for save in change.saves))
    highest = max([state.highest_save, *(save.step for save in change.saves)])
    state = replace(state, old_retractions=(*state.old_retractions, *(Retraction(*one) for one in change.retractions)))
    return replace(state, highest_save=highest, lost_goings_back=(*state.lost_goings_back, *change.goings_back))


def _prune(state: LedgerState, prune: c.Prune) -> LedgerState:
    _require(state.newest_step not in prune.steps, "the newest checkpoint is never pruned")
    _require(state.first_step not in prune.steps, "a fork's first checkpoint is never pruned")
    permanent = (save.step for save in (*state.checkpoints, *state.set_aside) if save.is_permanent)
    _require(set(prune.steps).isdisjoint(permanent), "a permanent checkpoint is never pruned")
    _require(state.doubt is None, "nothing is pruned while steps are in doubt")
    return give_up(state, prune.steps)


def _go_back(state: LedgerState, change: c.GoBack) -> LedgerState:
    start = change.start
    step, retracted = start.from_step, start.retracts_from
    _require(start.timeline == state.timeline + 1, "timelines begin in order")
    _require(step == state.first_step or state.checkpoint(step), "a timeline begins at a checkpoint")
    _require(not 0 < retracted <= step, "a timeline begins before the steps that it retracts")
    _require(state.doubt is None or 0 < retracted <= state.doubt.first, "going back retracts the steps in doubt")
    left_at, state = state.newest_step, _split_at(_withdraw_retractions(state, step), step)
    inherited = _highest_steps(state.checkpoints)
    timeline = Timeline(
        start, inherited, False, change.barred, change.why, state.mismatches, state.bars, left_at, retracted={}
    )
    if doubt := state.doubt:
        since = min(_author(state, suspect, doubt.first) for suspect in (state.timeline, doubt.timeline))
        timeline = timeline.retracting(doubt.first if start.retract else retracted, since)
    elif change.barred:  # This entry takes the place of the finding's.
        timeline = timeline.retracting(retracted, _author(state, state.timeline, retracted))
    if start.retract and all(accepted.last <= step for accepted in state.accepted):  # Or doubted steps could return.
        timeline = replace(timeline, is_pending=True, is_user_s=not timeline.retracted)
    elif start.retract or (retracted and not (doubt or change.barred)):
        timeline = timeline.retracting(retracted, since=0)
    state = replace(
        state,
        launch=None,
        timelines=(*state.timelines, timeline),
        aborted=(),
        doubt=None,
        accepted=tuple(doubt for doubt in state.accepted if not 0 < retracted <= doubt.first),
        trusted=timeline.trusted_after(state.trusted),
        mismatches=(),
        bars=state.bars if change.barred else (),
        ending=None,
        failure=None,
    )
    return give_up(state)


def _confirm_retractions(state: LedgerState) -> LedgerState:
    def confirmed(timeline: Timeline) -> Timeline:
        return replace(timeline.retracting(timeline.start.from_step + 1, since=0), is_pending=False)

    timelines = tuple(confirmed(timeline) if timeline.is_pending else timeline for timeline in state.timelines)
    return give_up(replace(state, timelines=timelines))


def _withdraw_retractions(state: LedgerState, step: int) -> LedgerState:
    """The run returns to the checkpoint of `step`, which takes back a `--retract` of that step that is pending."""
    timelines = (replace(one, is_pending=False) if one.start.from_step < step else one for one in state.timelines)
    return replace(state, timelines=tuple(timelines))


def _reinstate(state: LedgerState, below: int) -> LedgerState:
    _require(state.set_aside or state.timelines, "only a going back is undone")
    still_retracted = (timeline.start.from_step for timeline in state.timelines[:-1] if timeline.is_pending)
    limits = [*still_retracted, *([below - 1] if below else [])]
    step = min(limits, default=state.set_aside[-1].step) if state.set_aside else state.newest_step
    returned = _highest_steps(save for save in state.set_aside if save.step <= step)
    is_undone = not state.has_saved
    last = (
        replace(
            last,
            inherited=last.inherited | returned,
            undone=is_undone,
            is_pending=False,
            has_failed=last.has_failed or is_undone,
        )
        for last in state.timelines[-1:]
    )
    reopened = (claim for timeline in state.timelines[-1:] for claim in timeline.mismatches)
    mismatches = tuple(dict.fromkeys((*state.mismatches, *reopened)))
    lifted = (bar for timeline in state.timelines[-1:] if is_undone for bar in timeline.bars)
    bars = tuple({bar.scope: bar for bar in (*lifted, *state.bars)}.values())
    return replace(_split_at(state, step), timelines=(*state.timelines[:-1], *last), mismatches=mismatches, bars=bars)


def _highest_steps(saves: Iterable[c.Save]) -> dict[int, int]:
    """For `Timeline.inherited`. `saves` are in order."""
    return {timeline: save.step for save in saves for timeline in save.timelines}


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
    timelines[heir] = replace(timelines[heir], is_user_s=False).retracting(
        doubt.first, _author(state, doubt.timeline, doubt.first)
    )
    return give_up(replace(state, timelines=tuple(timelines)))


def _author(state: LedgerState, timeline: int, step: int) -> int:
    """The first timeline that may have computed `step` as `timeline` has it. Earlier ones owe nothing to that step."""
    inherited = state.timelines[timeline - 1].inherited if 0 < timeline <= state.timeline else {}
    sources = [writer for writer, highest in inherited.items() if highest >= step and writer < timeline]
    return _author(state, min(sources), step) if sources else timeline


def _last_heir(state: LedgerState, doubt: c.Doubt) -> int:
    """The last timeline that may build on the first step in doubt: it kept that step, or brought it back."""
    heir = doubt.timeline
    for number, timeline in enumerate(state.timelines[heir:], heir + 1):
        if any(writer <= heir and step >= doubt.first for writer, step in timeline.inherited.items()):
            heir = number
    return heir
