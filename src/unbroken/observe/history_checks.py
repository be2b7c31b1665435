"""Checks that a run's history is consistent. Several coordinators wrote it, and during a partition two at once."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

from unbroken.events import Evaluated, Event, Finished, LaidOut, Restored, Saved, Started, Stepped, differing_metrics
from unbroken.numerics.data_order import DataOrder, HeldOut
from unbroken.observe.promises import Finding, Promise

Term = Sequence[Event]  # The events of one coordinator, from its election to its end.

_SKEW_SECONDS = 5.0
"""How far apart the clocks of two hosts may be. Only their timestamps order the events of two rival coordinators."""
_LATE_REPORT_SECONDS = 120.0
"""How long a coordinator may be frozen between committing the newest checkpoint and reporting it."""


def first_reports(terms: Sequence[Term]) -> dict[int, Stepped]:
    """The first report of each step. A step may be reported again after a restore or a failover."""
    return {e.step: e for term in reversed(terms) for e in reversed(term) if isinstance(e, Stepped)}


def differences(first: Stepped, second: Stepped) -> str:
    """Describes how two reports of a step differ. Empty if they agree."""
    fields = ("loss", "grad_norm", "count", "hash")
    pairs = [(name, getattr(first, name), getattr(second, name)) for name in fields]
    pairs += differing_metrics(first.metrics, second.metrics)
    found = [f"{name} {a!r} and {b!r}" for name, a, b in pairs if a != b]
    return ", ".join(found + ["other examples"] * (first.examples != second.examples))


def gaps(steps: Iterable[int], first_step: int, last: int) -> Iterator[str]:
    """Describes the stretches after `first_step`, up to `last`, that the history's `steps` lack."""
    for previous, step in pairwise(sorted({first_step, *(step for step in steps if step <= last), last + 1})):
        if step > previous + 1 and previous >= first_step:
            gap = f"steps {previous + 1} to {step - 1}" if step > previous + 2 else f"step {step - 1}"
            yield f"the history lacks {gap}"


def check_steps(
    terms: Sequence[Term], steps: Mapping[int, Stepped], first_step: int = 0, saved: int = 0
) -> Iterator[Finding]:
    """No step after `first_step` may be missing, and every report of a step must equal its first."""
    named = {e.step for term in terms for e in term if isinstance(e, Saved | Restored | Finished)}
    for gap in gaps(steps.keys(), first_step, max([saved, *named, *steps])):
        yield Promise.EXACT, gap
    for event in (event for term in terms for event in term):
        if isinstance(event, Stepped) and (differing := differences(steps[event.step], event)):
            yield Promise.EXACT, f"step {event.step} was reported in two ways: {differing}"
        if isinstance(event, Finished) and event.step in steps and steps[event.step].hash != event.hash:
            yield Promise.EXACT, f"the run finished with a hash that differs from that of step {event.step}"


def evaluations(terms: Sequence[Term]) -> dict[int, Evaluated]:
    return {e.step: e for term in terms for e in term if isinstance(e, Evaluated)}


def compare_evaluations(terms: Sequence[Term], others: Mapping[int, Evaluated], name: str) -> Iterator[Finding]:
    for event in (event for term in terms for event in term if isinstance(event, Evaluated)):
        by_name = {one.name: one for one in others.get(event.step, event).each_set()}
        for one in event.each_set():
            other = by_name.get(one.name, one)
            differs = f"the evaluation of step {one.step}{f' on {one.name}' if one.name else ''} differs from {name}"
            if (a := (one.loss, one.count)) != (b := (other.loss, other.count)):
                yield Promise.EXACT, f"{differs}: loss and count {a} and {b}"
            for metric, own, theirs in differing_metrics(one.metrics, other.metrics):
                yield Promise.EXACT, f"{differs}: {metric} {own} and {theirs}"


def check_evaluations(terms: Sequence[Term], held_out: HeldOut | None, later: Sequence[Term] = ()) -> Iterator[Finding]:
    """An evaluation is due before the next step is reported, and the final one before the last checkpoint.

    The `terms` are all that had this `held_out`. Only their own evaluations count, but `later` ones may retract.
    """
    if held_out is None:
        return
    due = set[int]()
    retractions = [event for term in later for event in term if isinstance(event, Started)]
    for event in (*(event for term in terms for event in term), *retractions):
        if isinstance(event, Finished):
            due.add(event.step)
        elif isinstance(event, Started):  # An evaluation is retracted with the step after it.
            due -= {event.retracts_from - 1, event.discards_from - 1}
    due |= {step - 1 for step in first_reports(terms) if (step - 1) % held_out.every == 0}
    for step in sorted(due - evaluations(terms).keys()):
        yield Promise.EXACT, f"the history lacks the evaluation of step {step}"
    yield from compare_evaluations(terms, evaluations(terms), "another report of it")


def check_examples(steps: Mapping[int, Stepped], order: DataOrder) -> Iterator[Finding]:
    """Steps must follow the job's data order. Uses per epoch are also counted, to catch a bug in the shuffle itself."""
    epoch, used = 0, set[int]()
    for step in sorted(steps):
        examples = steps[step].examples or ()
        if examples != order.examples(step):
            yield Promise.EXACT, f"step {step} did not use the examples that the job's order gives it"
        for position, index in enumerate(examples, order.position_after(step - 1)):
            if (current := order.place_of(position)[0]) != epoch:
                epoch, used = current, set()
            if index in used or not 0 <= index < order.size:
                yield Promise.EXACT, f"example {index} of step {step} is repeated in epoch {epoch + 1} or out of range"
            used.add(index)


def check_layouts(terms: Sequence[Term], layer_states: Sequence[str]) -> Iterator[Finding]:
    layers = {int(name) for name in layer_states if name.isdecimal()}
    for event in (event for term in terms for event in term if isinstance(event, LaidOut)):
        if missing := layers - {layer for worker in event.workers for layer in worker.layers}:
            yield Promise.MEMBERSHIP, f"layout generation {event.generation} has no worker for layer {min(missing)}"


def check_no_rollback(terms: Sequence[Term]) -> Iterator[Finding]:
    """The run must not save, restore or resume a step that is older than a checkpoint that it reported earlier."""
    for number, term in enumerate(terms):
        earlier, floor, host = _last_checkpoints(terms[:number]), 0, _host(term)
        for event in term:
            if _is_deliberate_rollback(event):
                earlier, floor = [], 0
            elif isinstance(event, Saved | Restored | Started):
                known = [
                    saved.step
                    for saved, end, other in earlier
                    if end < term[0].time or saved.time < event.time - _margin(event, host == other != "")
                ]
                step = event.from_step if isinstance(event, Started) else event.step
                if step < (least := max([floor, *known])):
                    verb = {Saved: "saved", Restored: "restored", Started: "resumed from"}[type(event)]
                    yield Promise.CHECKPOINTS, f"the run {verb} step {step} after it had reported step {least} as saved"
                floor = max(floor, step)


def last_reported_checkpoint(terms: Sequence[Term]) -> int:
    """The highest step that the store must have a checkpoint of, according to the history."""
    ends = [event.step for event in terms[-1] if isinstance(event, Finished)] if terms else []
    return max([0, *ends, *(checkpoint.step for checkpoint, *_ in _last_checkpoints(terms))])


def _margin(event: Saved | Restored | Started, same_clock: bool) -> float:
    """How long before `event` a rival must have reported a checkpoint, for the event's author to have seen it."""
    return _LATE_REPORT_SECONDS if isinstance(event, Saved) else 0 if same_clock else _SKEW_SECONDS


def _host(term: Term) -> str:
    return next((event.coordinator.host for event in term if isinstance(event, LaidOut)), "")


def _last_checkpoints(terms: Sequence[Term]) -> list[tuple[Saved, float, str]]:
    """Each term's last checkpoint with the term's end and its host, unless the run later went back on purpose."""
    found: dict[int, tuple[Saved, float, str]] = {}
    for number, term in enumerate(terms):
        host = _host(term)
        for event in term:
            if isinstance(event, Saved):
                found[number] = event, term[-1].time, host
            elif _is_deliberate_rollback(event):
                found.clear()
    return list(found.values())


def _is_deliberate_rollback(event: Event) -> bool:
    """True for --from-save, and for a reference run, which has no etcd and always starts from step 0."""
    return isinstance(event, Started) and (event.from_save or event.etcd is None)
