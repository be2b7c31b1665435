"""What `unbroken status` shows, from the coordinator's state."""

import math

from unbroken.checkpoint.records.run import RunState, Status
from unbroken.comm.messages import RouteTable, Work, host_of
from unbroken.coordinator.coordinator import Coordinator
from unbroken.events import Failed, Finished


def describe(coordinator: Coordinator, time: float, routes: RouteTable, etcd: str, stopped: bool) -> Status:
    state, detail = _state(coordinator, stopped)
    log, membership, layout = coordinator.log, coordinator.membership, coordinator.commit.laid_out
    placed = {worker.id for worker in layout.workers} if layout else set()
    step = coordinator.commit.state.step or max([log.saved, *(r.state_hashes.step for r in membership.live.values())])
    if isinstance(coordinator.ended, Finished):  # Another coordinator may have made the last steps.
        step = coordinator.ended.step
    silent_holders = [r for r in membership.last_reports(but_for=membership.live) if r.state_hashes.step > log.saved]
    withheld = membership.evictions.withheld.keys()
    peers = [report.peer for report in (*silent_holders, *membership.live.values())]
    return Status(
        time=time,
        state=state,
        detail=detail,
        step=step,
        steps=coordinator.config.profile.steps,
        loss=log.last.loss
        if log.last and log.last.step == step and not log.last.skipped and math.isfinite(log.last.loss)
        else None,
        saved=log.saved,
        layout=layout,
        slow=coordinator.balancer.slow(),
        missing=dict(membership.evictions.missing),
        host=coordinator.config.process.host,
        coordinator=routes.coordinator,
        etcd=etcd,
        joining=tuple(sorted(membership.live.keys() - placed - membership.suspected - membership.leaving)),
        leaving=len(membership.leaving),
        left=tuple(sorted(placed - membership.live.keys() - membership.evictions.missing.keys() - withheld)),
        relays=routes.relays,
        addresses=tuple({host_of(peer.id): peer.address for peer in peers}.values()),
        speeds=coordinator.balancer.host_speeds(),
        generation=coordinator.config.generation,
        stepped_at=log.last.time if log.last else 0.0,
        failure=ended if isinstance(ended := coordinator.ended, Failed) and not ended.in_doubt else None,
    )


def _state(coordinator: Coordinator, stopped: bool) -> tuple[RunState, str]:
    if ended := coordinator.ended:
        return ("failed", ended.message) if isinstance(ended, Failed) else ("finished", "")
    if stopped:
        return "stopped", ""
    restoring = coordinator.recovery.restore.description
    if paused := coordinator.commit.paused:
        if restoring and len(coordinator.round.members) >= paused.need:  # A pause ends only with a layout.
            return "paused", restoring
        have = f"{paused.have} worker{'s' * (paused.have != 1)}"
        return "paused", f"It has {have} and needs {paused.need} for one pipeline. {paused.remedy}"
    if coordinator.balancer.layout is None and not coordinator.log.saved:
        return "starting", ""
    return ("training", "") if isinstance(coordinator.command, Work) else ("recovering", restoring)
