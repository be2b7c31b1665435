"""Checks that relays change neither which workers are evicted, nor how soon, nor which events each host receives."""

from collections import defaultdict
from typing import TYPE_CHECKING

from msgspec.structs import replace

from tests.simulation.checks.correctness import Checks
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.comm import messages as m

if TYPE_CHECKING:
    from tests.simulation.relayed.coordinator import RelayedLeader
    from tests.simulation.relayed.host import RelayedHost
    from tests.simulation.relayed.worker import RelayedWorker
    from tests.simulation.run import RelayedRun

_LOOK = DEADLINE / 100


class RelayChecks(Checks):
    def __init__(self, run: "RelayedRun") -> None:
        super().__init__(run)
        self._published: dict[int, list[events.Event]] = defaultdict(list)
        """The events of each coordinator, by its generation."""
        self._seen: dict[tuple[str, int], int] = defaultdict(int)
        self._gone: dict[str, dict[str, float]] = {}
        """For each coordinator: since when each of its workers has been stopped or cut off."""

    def look_for_the_dead(self, leader: "RelayedLeader") -> None:
        """Counts the deadline from the fault itself, and not from the last report, which a relay may have held up."""
        run, known = self._run, self._gone.get(leader.name, {})
        relays = [host.thread for host in run.hosts if host.thread] if run.network.cuts else []

        def is_gone(worker: "RelayedWorker") -> bool:
            if not worker.running or run.network.connects(worker, leader):
                return not worker.running
            return not any(run.network.connects(worker, r) and run.network.connects(r, leader) for r in relays)

        live = () if leader.machine.ended or leader.storage_thread.closing else leader.machine.membership.live
        gone = self._gone[leader.name] = {
            w: known.get(w, leader.awake - _LOOK) for w in live if is_gone(run.workers[w])
        }
        for worker, since in gone.items():
            if leader.awake - since > DEADLINE:
                raise Violation("deadline", f"{worker} was stopped or cut off a deadline ago, and is still in")

    def told(
        self, host: "RelayedHost", before: m.SequenceNumber, after: m.SequenceNumber, history: tuple[events.Event, ...]
    ) -> None:
        """A new host starts at the latest event. From then on it must get each coordinator's events once, in order."""
        generation, start = after.generation, after.number - len(history)
        if before.generation and after != before:
            seen = self._seen[host.name, generation]
            if start > seen or (start < seen and generation == before.generation):
                raise Violation("events", f"{host.name} had {seen} events of its coordinator, and went on from {start}")
            if list(history) != self._published[generation][start : after.number]:
                raise Violation("events", f"{host.name} was told other events than were published")
        self._seen[host.name, generation] = max(self._seen[host.name, generation], after.number)

    def moved(self, host: "RelayedHost", old: m.Route | None, new: m.Route) -> None:
        world, leaders = self._run.world, self._run.leaders
        if old is None:
            return world.say(host.name, f"goes by {new.address}")
        world.paths["host moved to a lower generation"] += new.generation < old.generation
        if old.address == new.address:
            return world.note(host.name, "host kept its relay in a failover")
        kinds = ["direct" if route.address in leaders else "relay" for route in (old, new)]
        return world.note(host.name, "host moved: " + " to ".join(kinds), new.address)

    def evicted(self, judge: "RelayedLeader | RelayedHost", event: events.Evicted) -> None:
        if self._run.faults.spares(self._run.workers[event.worker], judge):
            raise Violation("healthy", f"{event.worker} was evicted for another's fault: {event.reason}")
        super().evicted(judge, event)

    def _event(self, leader: "RelayedLeader", event: events.Event) -> None:
        published = replace(event, examples=None) if isinstance(event, events.Stepped) else event
        self._published[leader.machine.config.generation].append(published)
        faults = self._run.faults
        if isinstance(event, events.Finished) and self.ending and faults.spares_the_end(leader):
            raise Violation("end", f"{leader.host} was not told that the run had finished, and elected a coordinator")
        super()._event(leader, event)
