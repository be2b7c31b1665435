"""Checks liveness in a run with no last step: every healthy worker ends up in a layout, and that layout stays.

A worker may stay a spare only if it could add neither speed nor safety.
"""

from typing import TYPE_CHECKING

from tests.simulation.scenario import ENDLESS
from tests.simulation.world import DEADLINE
from unbroken.comm import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_STABLE_SECONDS, _STABLE_STEPS = 1.5 * DEADLINE, 12
"""How long a layout must stay: longer than an eviction takes, and than the balancer needs to trust a new speed."""
_TOLERATED_SHARE = 0.03
"""A new host that adds no more than this to a step gets a place, as in docs/cluster.md."""


class SettlingCheck:
    def __init__(self, run: "Run") -> None:
        self.settled = False
        self.obstacle = "no step was made"
        """Why the run has not settled yet."""
        self._run = run
        self._stable_since: dict[int, tuple[float, int]] = {}
        """By generation, the time and number of its first step with nobody missing."""
        self._slowdowns: dict[tuple[object, ...], float] = {}

    def stepped(self, leader: "Leader", step: int) -> None:
        run, command = self._run, leader.machine.command
        if run.scenario.steps != ENDLESS or run.faults.finish_by == float("inf") or not isinstance(command, m.Work):
            return
        if run.scenario.defect and not run.errors.is_mended:
            return
        permanently_hit, placed = run.faults.injector.permanently_hit, run.checks.placed[command.seq.generation]
        hosts = (
            host
            for host in run.hosts
            if host.alive and host.stopping_since is None and host.name not in permanently_hit
        )
        missing = [
            w.name for host in hosts for w in host.workers if w.name not in placed and w.name not in permanently_hit
        ]
        if missing and not self._has_no_use_for(missing, leader):
            self.obstacle = f"{', '.join(missing)} still had no place at {run.world.now:.0f} s"
            self._stable_since.pop(command.seq.generation, None)
            return
        self.obstacle = f"no layout has stayed. The last step was at {run.world.now:.0f} s"
        since, first = self._stable_since.setdefault(command.seq.generation, (run.world.now, step))
        if run.world.now - since > _STABLE_SECONDS and step - first > _STABLE_STEPS and not self.settled:
            self.settled = True
            run.world.note("", "layout settled with everyone in it")

    def _has_no_use_for(self, spares: list[str], leader: "Leader") -> bool:
        """Each stage has three machines. The spares would slow the run too much, or no micro-batch is left for them.

        The spares must also be heard, be no faster than any member, and have machines that are not in the layout.
        """
        layout, scenario = leader.machine.balancer.layout, self._run.scenario
        micro_batches, most_stages = scenario.shape.micro_batches, scenario.layout_config.max_stages
        is_deepest = layout.stages == (most_stages or scenario.shape.layers)
        is_full = all(len(group) >= micro_batches for group in layout.dp_groups)
        is_safe = all(len(set(map(m.machine_of, group))) >= 3 for group in layout.dp_groups)
        is_heard = all(spare in leader.machine.membership.live for spare in spares)
        speeds = {name: worker.speed * worker.speed_factor for name, worker in self._run.workers.items()}
        is_no_faster = max(speeds[spare] for spare in spares) <= min(speeds[member] for member in layout.workers)
        is_elsewhere = set(map(m.machine_of, spares)).isdisjoint(map(m.machine_of, layout.workers))
        if not (is_safe and is_heard and is_no_faster and is_elsewhere):
            return False
        if is_deepest and is_full:
            return True
        one_host = [spare for spare in spares if m.host_of(spare) == m.host_of(spares[0])]
        by_one, by_host, by_all = (self._slowdown(some, leader) for some in (spares[:1], one_host, spares))
        return min(by_one, by_all) > 0 and (is_full or min(by_host, by_all) > _TOLERATED_SHARE)

    def _slowdown(self, spares: list[str], leader: "Leader") -> float:
        """The share that they would add to a step, by a search from scratch."""
        balancer, key = leader.machine.balancer, (leader.machine.command.seq.generation, *spares)
        if key not in self._slowdowns:
            held = {w: frozenset(report.state_hashes.digests) for w, report in leader.machine.membership.live.items()}
            members = [balancer._candidate(worker, held.get(worker, frozenset())) for worker in balancer.layout.workers]
            others = [balancer._candidate(worker, held[worker]) for worker in spares]
            present = balancer.planner.predict(balancer.layout, members)
            self._slowdowns[key] = balancer.planner.plan(members + others).seconds / present - 1
        return self._slowdowns[key]
