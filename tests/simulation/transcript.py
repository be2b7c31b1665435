"""Orders, tasks and events in a few words each."""

import msgspec

from unbroken import events
from unbroken.coordinator.effects import Emit, Seal, Send
from unbroken.wire import messages as m
from unbroken.worker.member import Outcome, Task


def describe(thing: object) -> str:
    match thing:
        case m.Turn(generation, number):
            return f"{m.term_of(generation)}.{generation % 10**6}.{number}"
        case Send(workers, message):
            return f"{describe(message)} -> {_few(workers)}"
        case m.Halt():
            decided = [f"step {d.verdict.step} of {describe(d.attempt)}" for d in thing.decisions]
            return f"Halt {describe(thing.turn)}{_listed('decided', decided)}{_listed('discard', thing.discard)}"
        case m.Assign():
            kept = _listed("repair, kept by", sorted(thing.repair.keepers)) if thing.repair else ""
            pools = " | ".join(map(_few, thing.layout.pools))
            return (
                f"Assign {describe(thing.turn)} at step {thing.step} [{pools}], {len(thing.transfers)} transfers{kept}"
            )
        case m.Work():
            apply = f" apply {thing.decision.verdict.step}" if thing.decision else ""
            flags = "".join(f" {name}" for name in ("save", "compute", "regrid") if getattr(thing, name))
            return f"Work {describe(thing.turn)}{apply}{flags}{_listed('pupils', [p.id for p in thing.pupils])}"
        case m.Learn():
            return f"Learn {describe(thing.turn)} " + (f"step {thing.state.step}" if thing.state else str(thing.layers))
        case Emit(event):
            return f"EVENT {describe(event)}"
        case events.LaidOut():
            return "LaidOut"
        case events.Stepped():
            return f"Stepped {thing.step} {thing.hash[:8]}"
        case Seal(manifest):
            return f"Seal {manifest.step}"
        case Task():
            return f"{type(thing).__name__} {describe(thing.turn)}"
        case Outcome(holding, vote, problem):
            said = " votes" * bool(vote) + (f" {problem.kind}: {problem.message}" if problem else "")
            return f"holds [{' '.join(sorted(holding.digests))}] of step {holding.step}{said}"
        case msgspec.Struct():
            values = [str(value) for name, value in msgspec.structs.asdict(thing).items() if name != "time"]
            return " ".join([type(thing).__name__, *values])
    return str(thing)


def _few(names: tuple[str, ...]) -> str:
    return " ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")


def _listed(label: str, items: list[str] | tuple[str, ...]) -> str:
    return f", {label} {', '.join(items)}" if items else ""
