"""What `unbroken status` shows, from the coordinator's state."""

import math

from unbroken.coordinator.machine import Coordinator
from unbroken.events import Failed, Finished
from unbroken.saves.record import RunState, Status
from unbroken.wire.messages import Directions, Work


def describe(machine: Coordinator, time: float, ways: Directions, etcd: str, stopped: bool) -> Status:
    state, detail = _state(machine, stopped)
    last, roster = machine.ledger.last, machine.roster
    placed = {worker.id for worker in machine.laid_out.workers} if machine.laid_out else set()
    step = machine.state.step or max([machine.ledger.saved, *(r.holding.step for r in roster.live.values())])
    return Status(
        time=time,
        state=state,
        detail=detail,
        step=step,
        steps=machine.charter.facts.steps,
        loss=last.loss if last and last.step == step and math.isfinite(last.loss) else None,
        saved=machine.ledger.saved,
        layout=machine.laid_out,
        slow=machine.placement.speeds.slow(),
        missing=dict(machine.out.missing),
        host=machine.charter.process.host,
        coordinator=ways.coordinator,
        etcd=etcd,
        joining=tuple(sorted(roster.live.keys() - placed - roster.aside - roster.leaving)),
        relays=ways.relays,
        speeds=machine.placement.host_speeds(),
    )


def _state(machine: Coordinator, stopped: bool) -> tuple[RunState, str]:
    if isinstance(machine.ended, Finished):
        return "finished", ""
    if isinstance(machine.ended, Failed):
        return "failed", machine.ended.message
    if stopped:
        return "stopped", ""
    if paused := machine.paused:
        if machine.restore.awaited and len(machine.team.members) >= paused.need:  # Only a layout ends a pause.
            return "paused", machine.restore.awaited
        return "paused", f"It has {paused.have} workers and needs {paused.need} for one pipeline."
    if machine.placement.layout is None and not machine.ledger.saved:
        return "starting", ""
    return ("training", "") if isinstance(machine.order, Work) else ("recovering", machine.restore.awaited)
