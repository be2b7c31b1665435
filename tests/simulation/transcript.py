"""Describes commands, tasks and events in a few words each, for a run's transcript."""

import msgspec

from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.effects import CommitCheckpoint, Emit, Send
from unbroken.worker.protocol import Outcome, Task


def describe(thing: object) -> str:
    match thing:
        case m.SequenceNumber(generation, number):
            return f"{m.term_of(generation)}.{generation % 10**6}.{number}"
        case Send(workers, message):
            return f"{describe(message)} -> {_few(workers)}"
        case m.Quiesce():
            decided = [f"step {d.result.step} of {describe(d.voted_seq)}" for d in thing.decisions]
            head = f"Quiesce {describe(thing.seq)}" + " with a forecast" * bool(thing.forecast)
            return f"{head}{_listed('decided', decided)}{_listed('discard', thing.discard)}"
        case m.Assign():
            kept = _listed("repair, kept by", sorted(thing.repair.resuming)) if thing.repair else ""
            dp_groups = " | ".join(map(_few, thing.layout.dp_groups))
            head = f"Assign {describe(thing.seq)} at step {thing.step}"
            return f"{head} [{dp_groups}], {len(thing.transfers)} transfers{kept}"
        case m.Work():
            apply = f" apply {thing.decision.result.step}" if thing.decision else ""
            flags = "".join(f" {name}" for name in ("checkpoint", "compute", "rescale") if getattr(thing, name))
            return f"Work {describe(thing.seq)}{apply}{flags}{_listed('learners', [p.id for p in thing.learners])}"
        case m.Learn():
            return f"Learn {describe(thing.seq)} " + (f"step {thing.state.step}" if thing.state else str(thing.layers))
        case Emit(event):
            return f"EVENT {describe(event)}"
        case events.LaidOut():
            return "LaidOut"
        case events.Stepped():
            return f"Stepped {thing.step} {thing.hash[:8]}"
        case CommitCheckpoint(manifest):
            return f"CommitCheckpoint {manifest.step}"
        case Task():
            return f"{type(thing).__name__} {describe(thing.seq)}"
        case Outcome(state_hashes, vote, problem):
            said = " votes" * bool(vote) + (f" {problem.kind}: {problem.message}" if problem else "")
            return f"holds [{' '.join(sorted(state_hashes.digests))}] of step {state_hashes.step}{said}"
        case msgspec.Struct():
            values = [str(value) for name, value in msgspec.structs.asdict(thing).items() if name != "time"]
            return " ".join([type(thing).__name__, *values])
    return str(thing)


def _few(names: tuple[str, ...]) -> str:
    return " ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")


def _listed(label: str, items: list[str] | tuple[str, ...]) -> str:
    return f", {label} {', '.join(items)}" if items else ""
