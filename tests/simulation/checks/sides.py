"""Checks who leads in a lasting cut between hosts: a side that can train and save does so, and elections end.

It looks only at the faults and at what the run reports, and never at a claim or a rank.
"""

from itertools import combinations, starmap
from typing import TYPE_CHECKING

from tests.simulation.scenario import CORRUPTING
from tests.simulation.world import DEADLINE, Violation

if TYPE_CHECKING:
    from tests.simulation.host import Host
    from tests.simulation.run import Run

SETTLING = 12 * DEADLINE
"""After the last change, every side has had its turn by then."""
_SAVES_APART = 3
"""So many times --save-every may pass without a checkpoint, since one that is under way delays the next."""


class SidesCheck:
    def __init__(self, run: "Run") -> None:
        self._run, self._circumstances = run, None
        self._changed_at = self._stepped_at = self._saved_at = 0.0
        self._elections = self._steps = self._saved = self._steps_at_save = 0
        run.world.after(0, None, self._tick)

    def _tick(self) -> None:
        run, now = self._run, self._run.world.now
        run.world.after(DEADLINE / 5, None, self._tick)
        elections, steps, saved = len(run.leaders), run.world.paths["step"], run.checks.saved
        if (circumstances := self._look()) != self._circumstances:
            self._circumstances, self._changed_at, self._steps_at_save = circumstances, now, steps
        if steps != self._steps:
            self._steps, self._stepped_at = steps, now
        if saved != self._saved:
            self._saved, self._saved_at, self._steps_at_save = saved, now, steps
        has_elected, self._elections = elections > self._elections, elections
        if now - self._changed_at < SETTLING or run.checks.ending or not self._is_split():
            return
        # With more than two hosts, sides that cannot train need elections to find out whether they have met.
        if has_elected and len(run.hosts) == 2 and all(map(self._is_sound, run.hosts)):
            raise Violation("elections", f"nothing has changed since {self._changed_at:.0f} s, but elections go on")
        is_owed = steps - self._steps_at_save > _SAVES_APART * (run.scenario.cadence.steps or 1)
        is_late = now - self._saved_at > max(SETTLING, _SAVES_APART * (run.scenario.cadence.seconds or 0))
        failures = (
            (has_elected, "elections", "elections go on"),
            (now - self._stepped_at > SETTLING, "idle side", "no step is made"),
            (is_owed and is_late, "idle side", "no checkpoint is saved"),
        )
        for has_failed, check, what in failures:
            if has_failed and (side := self._able_side()):
                raise Violation(check, f"{side} could train and save since {self._changed_at:.0f} s, but {what}")

    def _look(self) -> object:
        run, storage, network = self._run, self._run.storage, self._run.network
        processes = [(one.name, one.running) for host in run.hosts if host.alive for one in (host, *host.workers)]
        frozen = [leader.name for leader in run.leaders.values() if leader.alive and not leader.running]
        services = storage.latency, storage.failures, sorted(storage.silent_to), network.loss, network.lateness
        return run.faults.injected.total(), list(network.cuts), processes, frozen, services

    def _is_split(self) -> bool:
        hosts = [host for host in self._run.hosts if host.alive] if self._run.network.cuts else []
        return not all(starmap(self._run.network.connects, combinations(hosts, 2)))

    def _able_side(self) -> list[str]:
        """Hosts that have a pipeline, and reach each other, etcd and the store. Empty if there are none."""
        run, connects = self._run, self._run.network.connects
        hosts = [host for host in run.hosts if self._is_sound(host)]
        machines_needed = 1 if run.faults.injected.keys().isdisjoint(CORRUPTING) else 2
        for first in hosts:
            side = [first]
            for host in hosts:
                if host is not first and all(connects(host, other) for other in side):
                    side.append(host)
            workers = [worker for host in side for worker in host.workers if worker.running]
            workers = [worker for worker in workers if all(connects(worker, other) for other in workers)]
            if len(workers) >= run.scenario.layout_config.stages and len(side) >= machines_needed:
                return [host.name for host in side]
        return []

    def _is_sound(self, host: "Host") -> bool:
        run = self._run
        is_served = all(run.network.connects(host, service) for service in (run.etcd, run.storage))
        is_spoiled = host.name in (run.bad_host.name, *run.storage.silent_to)
        return host.running and host.stopping_since is None and is_served and not is_spoiled
