"""Checks that a run's history is consistent, although several coordinators wrote it, some at the same time."""

from collections.abc import Iterator, Mapping, Sequence

from unbroken.events import Evaluated, Event, Finished, LaidOut, Restored, Saved, Started, Stepped
from unbroken.exact.order import DataOrder, HeldOut
from unbroken.observe.promises import Finding, Promise

Reign = Sequence[Event]
"""The events of one coordinator, from its election to its end."""

_RIVAL_SECONDS = 120.0
"""A coordinator cannot know of a save that its rival makes while it loads. This allows for that, and for clocks."""


def first_reports(reigns: Sequence[Reign]) -> dict[int, Stepped]:
    return {e.step: e for reign in reversed(reigns) for e in reversed(reign) if isinstance(e, Stepped)}


def differences(ours: Stepped, theirs: Stepped) -> str:
    fields = ("loss", "grad_norm", "count", "hash")
    pairs = [(name, getattr(ours, name), getattr(theirs, name)) for name in fields]
    found = [f"{name} {a!r} and {b!r}" for name, a, b in pairs if a != b]
    return ", ".join(found + ["other examples"] * (ours.examples != theirs.examples))


def check_steps(reigns: Sequence[Reign], steps: Mapping[int, Stepped]) -> Iterator[Finding]:
    named = {e.step for reign in reigns for e in reign if isinstance(e, Saved | Restored | Finished)}
    previous = 0
    for step in sorted(steps.keys() | {max(named | steps.keys(), default=0) + 1}):
        if step > previous + 1:
            gap = f"steps {previous + 1} to {step - 1}" if step > previous + 2 else f"step {step - 1}"
            yield Promise.EXACT, f"the history lacks {gap}"
        previous = step
    for event in (event for reign in reigns for event in reign):
        if isinstance(event, Stepped) and (differing := differences(steps[event.step], event)):
            yield Promise.EXACT, f"step {event.step} was reported in two ways: {differing}"
        if isinstance(event, Finished) and event.step in steps and steps[event.step].hash != event.hash:
            yield Promise.EXACT, f"the run finished with a hash that is not that of step {event.step}"


def evaluations(reigns: Sequence[Reign]) -> dict[int, Evaluated]:
    return {e.step: e for reign in reigns for e in reign if isinstance(e, Evaluated)}


def compare_evaluations(reigns: Sequence[Reign], others: Mapping[int, Evaluated], whose: str) -> Iterator[Finding]:
    for ours in (event for reign in reigns for event in reign if isinstance(event, Evaluated)):
        theirs = others.get(ours.step, ours)
        if (a := (ours.loss, ours.count)) != (b := (theirs.loss, theirs.count)):
            yield Promise.EXACT, f"the evaluation of step {ours.step} differs from {whose}: loss and count {a} and {b}"


def check_evaluations(reigns: Sequence[Reign], last: int, held_out: HeldOut | None) -> Iterator[Finding]:
    """A step's evaluation is reported before the next step is, and that of the run's end before its last save."""
    if held_out is None:
        return
    found, due = evaluations(reigns), set(range(0, last, held_out.every))
    for reign in reigns:
        due |= {e.step for e in reign if isinstance(e, Finished)} & {e.step for e in reign if isinstance(e, Saved)}
    for step in sorted(due - found.keys()):
        yield Promise.EXACT, f"the history lacks the evaluation of step {step}"
    yield from compare_evaluations(reigns, found, "another report of it")


def check_examples(steps: Mapping[int, Stepped], order: DataOrder) -> Iterator[Finding]:
    """The order is checked too, by counting, so a fault in the shuffle itself would show."""
    epoch, used = 0, set[int]()
    for step in sorted(steps):
        examples = steps[step].examples or ()
        if examples != order.examples(step):
            yield Promise.EXACT, f"step {step} did not use the examples that the job's order gives it"
        for position, index in enumerate(examples, (step - 1) * order.global_batch):
            if position // order.size != epoch:
                epoch, used = position // order.size, set()
            if index in used or not 0 <= index < order.size:
                yield Promise.EXACT, f"step {step} used example {index}, which epoch {epoch + 1} did not have left"
            used.add(index)


def check_layouts(reigns: Sequence[Reign], parts: Sequence[str]) -> Iterator[Finding]:
    layers = {int(part) for part in parts if part.isdecimal()}
    for event in (event for reign in reigns for event in reign if isinstance(event, LaidOut)):
        if lacking := layers - {layer for worker in event.workers for layer in worker.layers}:
            yield Promise.MEMBERS, f"the layout of generation {event.generation} has nobody for layer {min(lacking)}"


def check_no_way_back(reigns: Sequence[Reign]) -> Iterator[Finding]:
    """Nothing is saved, restored or resumed that is older than a save which was reported before."""
    for number, reign in enumerate(reigns):
        earlier, floor = _standing_saves(reigns[:number]), 0
        for event in reign:
            if _goes_back(event):
                earlier, floor = [], 0
            elif isinstance(event, Saved | Restored | Started):
                known = [save.step for save, end in earlier if end < reign[0].time or _long_before(save, event)]
                step = event.from_step if isinstance(event, Started) else event.step
                if step < (least := max([floor, *known])):
                    verb = {Saved: "saved", Restored: "restored", Started: "resumed from"}[type(event)]
                    yield Promise.SAVES, f"the run {verb} step {step} after it had reported step {least} as saved"
                floor = max(floor, step)


def last_reported_save(reigns: Sequence[Reign]) -> int:
    ends = [event.step for event in reigns[-1] if isinstance(event, Finished)] if reigns else []
    return max([0, *ends, *(save.step for save, _ in _standing_saves(reigns))])


def _standing_saves(reigns: Sequence[Reign]) -> list[tuple[Saved, float]]:
    """The last save of each coordinator, with the time of its last event, unless --from-save has undone it."""
    found: dict[int, tuple[Saved, float]] = {}
    for number, reign in enumerate(reigns):
        for event in reign:
            if isinstance(event, Saved):
                found[number] = event, reign[-1].time
            elif _goes_back(event):
                found.clear()
    return list(found.values())


def _goes_back(event: Event) -> bool:
    """A reference has no etcd, and always starts from step 0."""
    return isinstance(event, Started) and (event.from_save or event.etcd is None)


def _long_before(save: Saved, event: Event) -> bool:
    return save.time < event.time - _RIVAL_SECONDS
