"""--from-save: whether a starting host obeys the flag, and how it takes the run back.

A scheduler runs the same line again whenever a host comes back, so the flag is obeyed once and is then *spent*.
A backup that is resumed with --forget-run takes the run back too.
"""

from contextlib import suppress

from msgspec.structs import replace

from unbroken.checkpoint import catalog, timelines
from unbroken.checkpoint.records import in_doubt, markers
from unbroken.checkpoint.records.logs import highest_term, read_first_segments, read_recorded_results
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import LAST_TIMELINE
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.errors import Damaged, JobFailed, Refused, WentBack
from unbroken.events import Failed, LaidOut, Started

_TRIES = 10
"""Each try begins a timeline, so a scheduler that repeated a refused resume for ever would use them all up."""


def is_due(store: Store, step: int | None, timeline: int | None, retract: bool = False) -> bool:
    """Whether `--from-save step`, with `--timeline` and `--retract` if they were given, has yet to be obeyed."""
    return step is not None and _is_due(store, timelines.read(store), step, timeline, retract)


def go_back(store: Store, start: Started, timeline: int | None) -> Started | None:
    """Begins a timeline at `start.from_step`, and returns its event. None if another host has just obeyed the flag."""
    step = start.from_step
    timelines.require_records(store, highest_term(store))  # Or the new timeline would inherit another's checkpoints.
    while _is_due(store, known := timelines.read(store), step, timeline, start.retract):
        if len(known) == LAST_TIMELINE:
            raise Refused(f"--from-save {step}: a run can go back only {LAST_TIMELINE} times. Use a new --dir.")
        in_doubt.refuse_if_in_doubt(store, step)
        if step >= in_doubt.first_doubted_aside(store):
            raise Refused(f"--from-save {step}: a spot check has put that checkpoint in doubt. Use an older one.")
        failure = in_doubt.marked(store)
        retracts_from = failure.in_doubt[0] if failure and failure.in_doubt else 0
        retracts_from = step + 1 if start.retract else retracts_from
        start = replace(start, from_save=True, timeline=len(known) + 1, retracts_from=retracts_from)
        newest = max(catalog.saved_steps(store), default=0)
        start = replace(start, checked_up_to=max(min(step, newest - DOUBT_STEPS), 0))
        try:
            if catalog.go_back(store, start, lambda: _stop_older_versions(store)):
                return start
        except (Refused, Damaged):
            if timelines.current(store) == len(known):  # Otherwise another host was moving the checkpoints.
                raise
    return None


def resume_backup(store: Store, start: Started, forgotten: int) -> None:
    """Takes a backup beyond the timeline that the run had reached, since a host of that one may yet wake.

    The timelines that the backup lacks all begin at its newest checkpoint. Steps that the backup lacks are
    discarded, since a process that wakes may write one segment of its log into it.
    """
    timelines.require_records(store, highest_term(store))
    while (current := timelines.current(store)) <= min(forgotten, LAST_TIMELINE - 1):
        _stop_older_versions(store)
        with suppress(WentBack):  # Another host has the same flag.
            step = catalog.newest_step(store, catalog.settle(store))
            recorded = max([step, *read_recorded_results(store, step, lambda _: None).steps])
            start = replace(start, from_step=step, from_save=True, timeline=current + 1, discards_from=recorded + 1)
            timelines.begin(store, start)


def _stop_older_versions(store: Store) -> None:
    if (run := read_run(store)) and run.job.revision <= 1:  # They refuse a later revision by themselves.
        markers.stop_older_versions(store)


def describe_spent(store: Store, step: int, retract: bool = False) -> str:
    again = f"--from-save {step}{' --retract' * retract} --timeline {timelines.current(store) + 1}"
    return f"--from-save {step} has been obeyed already, so it is ignored. To go back there again, use {again}."


def refuse_if_spent_and_advised(store: Store, step: int) -> None:
    """For a flag that is spent. It lifts no finding, since it may be a scheduler's, and the faulty host still there."""
    if (failure := in_doubt.marked(store)) and in_doubt.advises(failure, step):
        raise Refused(
            f"The run's latest steps are in doubt. {in_doubt.without_advice(failure)} --from-save {step} has been "
            f"obeyed already, so resume with --timeline {timelines.current(store) + 1} --from-save {step}."
        )


def refuse_to_follow_after_a_finding(store: Store, timeline: int) -> None:
    """For a host that was left behind on `timeline`. It may be the faulty one, so it ends as the other hosts did."""
    if found := [start for start in markers.timelines_with_late_findings(store)[timeline:] if start.retracts_from]:
        cause = "some steps were retracted as wrong" if found[-1].retract else "a spot check failed"
        raise JobFailed(
            f"While this host was away, {cause}, and the run went back to step {found[-1].from_step}. "
            "If this host and its copy of the job are sound, start it again."
        )


def _is_due(store: Store, known: timelines.Timelines, step: int, timeline: int | None, retract: bool) -> bool:
    if timeline is not None and timeline > len(known) + 1:
        raise Refused(f"--timeline {timeline}: the run is on timeline {len(known)}, so the next is {len(known) + 1}.")
    if timeline is not None and timeline <= len(known) and (used := known[timeline - 1].from_step) != step:
        raise Refused(f"--timeline {timeline} began at step {used}, not {step}. Use --timeline {len(known) + 1}.")
    if retract and timeline is not None and timeline <= len(known) and not known[timeline - 1].retract:
        raise Refused(f"--timeline {timeline} began without --retract. Use --timeline {len(known) + 1}.")
    if timeline is None and retract:
        spent = any(s.from_step == step and s.retract for s in known)
    elif timeline is None:
        obeyed = [s.from_step for s in known if not s.discards_from]
        spent = step in obeyed or step in _obeyed_by_older_versions(store)
    else:
        spent = timeline <= len(known)
    if not spent or retract:  # A retraction is never undone, since its checkpoints cannot come back.
        return not spent
    if (undone := _was_undone(store, known, step)) and [s.from_step for s in known[-_TRIES:]] == [step] * _TRIES:
        again = f"--from-save {step} --timeline {len(known) + 1}"
        raise Refused(f"--from-save {step} has failed {_TRIES} times. Resume without it, or try again with {again}.")
    return undone


def _obeyed_by_older_versions(store: Store) -> set[int]:
    """The steps that the run went back to before timelines existed. Only the history shows them."""
    return {
        events[0].from_step
        for events in read_first_segments(store)
        if events and isinstance(events[0], Started) and events[0].from_save and not events[0].timeline
        if any(isinstance(event, LaidOut) for event in events)
        if not any(isinstance(event, Failed) and event.status == Refused.status for event in events)
    }


def _was_undone(store: Store, known: timelines.Timelines, step: int) -> bool:
    """Whether the last going back was to `step` and failed, so that the run stands at a checkpoint from before it."""
    if not known or known[-1].from_step != step or (newest := max(catalog.saved_steps(store), default=0)) <= step:
        return False
    with suppress(Damaged):
        return catalog.read_manifest(store, newest).timeline < len(known)
    return False
