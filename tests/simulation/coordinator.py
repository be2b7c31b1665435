"""A stand-in for coordinator/server.py. It runs the real `Coordinator` and `Lease`."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache
from typing import TYPE_CHECKING, Any

from tests.simulation.arithmetic import Shape
from tests.simulation.checks.evictions import EvictionCheck
from tests.simulation.etcd import ElectionClient
from tests.simulation.storage_thread import StorageThread
from tests.simulation.transcript import describe
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process, Thread
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.balancer.planning import SHORT_WORK
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.dispatcher import CHECK_SECONDS
from unbroken.coordinator.effects import (
    BorrowStore,
    CleanUp,
    CommitCheckpoint,
    Effect,
    Emit,
    FindCheckpoint,
    FindRival,
    MarkInDoubt,
    Record,
    RecordEvidence,
    Resign,
    Send,
)
from unbroken.coordinator.election import Candidacy
from unbroken.coordinator.lease import Lease
from unbroken.plan.budget import SLICE_WORK, Budget
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.planner import Plan, Planner

if TYPE_CHECKING:
    from tests.simulation.host import Host
    from tests.simulation.run import Run

_TICK = DEADLINE / 20
_ECHO = 0.05 * DEADLINE
"""A worker that has heard nothing for so many seconds is sent a ping."""
_LINGER = 0.3
"""The seconds for which a coordinator stays after its host has stopped."""
STOP_TIMEOUT = 60.0
_CACHED_PLANS = 2000
_SLICE_SECONDS = SLICE_WORK / 1e6


@cache
def _planner(shape: Shape, layout_config: LayoutConfig) -> Planner:
    """The real planner, with a cache that all runs share. Otherwise its searches would take most of their time."""
    planner = Planner(shape.profile(1), layout_config)
    plan, short_plans = planner.plan, dict[object, Plan]()

    def cached(
        workers: Sequence[WorkerSpec],
        previous: Layout | None = None,
        keep_shape: bool = False,
        fewest_spares: bool = False,
        budget: Budget | None = None,
    ) -> Plan:
        """A long plan is made each time, or a run would take less time for it than when its seed runs alone."""
        budget, terms = budget or Budget(), (tuple(workers), previous, keep_shape, fewest_spares)
        if (key := (terms, budget.limit)) in short_plans:
            return short_plans[key]
        found = plan(*terms, budget)
        if budget.spent <= SHORT_WORK:
            if len(short_plans) == _CACHED_PLANS:
                short_plans.clear()
            short_plans[key] = found
        return found

    planner.plan = cached
    return planner


class Leader(Process):
    """A coordinator's process. `home` is the host on which it was elected, and `machine` the real state machine."""

    def __init__(self, run: "Run", home: "Host", generation: int, candidacy: Candidacy) -> None:
        super().__init__(run.world, f"c{len(run.leaders)}", home.name)
        scenario, process = run.scenario, events.Process(home.name, len(run.leaders))
        self.run, self.home = run, home
        terms = (scenario.layout_config, scenario.cadence, DEADLINE, scenario.memory, generation, process)
        last = None if home.followed else next(reversed(run.leaders.values()), None)  # It wrote the status file.
        speeds = last.machine.balancer.host_speeds() if last else {}
        self.world.paths["start from remembered speeds"] += bool(speeds)
        config = CoordinatorConfig(run.profile, *terms, 0.5, candidacy.vacancy, speeds, inherited=candidacy.inherited)
        self.machine = Coordinator(replace(config, has_open_paths=candidacy.has_open_paths))
        self.machine.balancer.planner = _planner(scenario.shape, scenario.layout_config)
        self.machine.balancer.planning.is_sliced, self._is_planning = True, False
        self.lease = Lease(ElectionClient(run.etcd, self), candidacy.claim(generation, self.name), DEADLINE)
        self.eviction_check = EvictionCheck(self, candidacy.vacancy)
        self.storage_thread = StorageThread(self)
        self._hosts: dict[str, tuple[Host, int, float]] = {}
        self._last = self._renew_at = self._woke = self.world.now
        self._ticks = 0
        self._exit_at = float("inf")

    def start(self) -> None:
        self.world.note(self.name, "election", f"on {self.host}, term {m.term_of(self.machine.config.generation)}")
        self._tick()

    def post(self, call: Callable[..., None], *arguments: Any) -> None:
        """Has the coordinator's main thread make a call into the state machine."""
        self.world.after(0, self, self._enter, call, *arguments)

    def hear(self, report: m.Report, in_touch_at: float) -> None:
        """Takes a report. `in_touch_at` is when the newest message that had reached the worker was sent."""
        self.eviction_check.answered(report)
        self._enter(self.machine.hear, report)
        # `deaf` is subtracted, since an idle connection is no sign of a cut.
        self.eviction_check.heard(report, self.world.now - in_touch_at - report.coordinator_silence)
        if report.coordinator_silence > _ECHO and self.alive and not self.storage_thread.closing:
            self._command(self.run.workers[report.peer.id], m.Ping())

    def hang_up(self, worker: Worker, disconnect: m.Disconnect | None = None) -> None:
        """A worker's connection closes. A `disconnect` message arrives before that, and makes the close harmless."""
        if self.run.network.connects(worker, self):
            call = (self.machine.disconnect, disconnect) if disconnect else (self._closed, worker.name)
            self.world.after(self.world.about(0.01), self, self._enter, *call)

    def watched_by(self, host: "Host", heartbeat: m.HostHeartbeat) -> None:
        known = self._hosts.get(host.name)
        self._hosts[host.name] = (host, heartbeat.workers, self.awake)
        if known is None or known[1] != heartbeat.workers:
            self.post(self._count_workers)
        self.post(self._answer, host, heartbeat)

    def kill(self, quietly: bool = False) -> None:
        if self.alive and not quietly:
            self._wake_hosts()
        super().kill()

    def thaw(self) -> None:
        super().thaw()
        self._wake_hosts()  # Their heartbeats have piled up, and are answered now.

    def retire(self) -> None:
        """Its host is stopping, so it exits as soon as it owes no checkpoint."""
        self._exit_at = self.world.now + _LINGER
        self.machine.stop.closing = self.world.chance(0.3)  # As under `run`, whose etcd ends with it.
        self.world.after(STOP_TIMEOUT, None, self.kill)

    def _answer(self, host: "Host", heartbeat: m.HostHeartbeat) -> None:
        self.machine.hear_host(heartbeat)
        self._send_watch(host, self.machine.watchers.answer(heartbeat), heartbeat.sent)

    def _tell_hosts(self) -> None:
        if news := self.machine.watchers.news():
            for host, _, _ in self._hosts.values():
                self._send_watch(host, news)

    def _send_watch(self, host: "Host", watch: m.Watch | None, echo: float | None = None) -> None:
        if host.followed is self and host.running and self.run.network.connects(self, host):
            after = m.SequenceNumber(self.machine.config.generation, 0)
            if echo is not None:
                host.standing.hear(after.generation, self.machine.rank)
            host.hear_coordinator(
                m.EventBatch(after, (), echo is not None, watch=watch, time=self.machine.membership.elapsed, echo=echo)
            )

    def _wake_hosts(self) -> None:
        for host, _, _ in self._hosts.values():
            self.world.after(self.world.about(0.01), host, host.listen)

    def _closed(self, worker: str) -> None:
        if term := self.lease.rival_for_closed(
            self.world.now - self._woke < DEADLINE, self.machine.membership.out_of_touch([worker])
        ):
            return self._resign(term, "resigned on waking")
        return self.machine.closed([worker])

    def _count_workers(self) -> None:
        self._hosts = {name: h for name, h in self._hosts.items() if h[0].alive and self.awake - h[2] < 2 * DEADLINE}
        self.machine.expect(sum(workers for _, workers, _ in self._hosts.values()))

    def _tick(self) -> None:
        self._ticks += 1
        self._enter(self._count_workers if self._ticks % 4 == 0 else lambda: None)
        if not self.alive:
            return None
        self.eviction_check.tick()
        if self.machine.membership.now > CHECK_SECONDS / 2 and self.storage_thread.reaches_the_store:
            self.run.storage.latest_status = max(self.run.storage.latest_status, self.machine.config.generation)
        if self._ticks % 20 == 10:
            self.storage_thread.encode_unsimulated_records()
        if self._ticks % 4 == 0 and self.home.timeline < self.run.checks.timelines.current:
            self.storage_thread.write_status()
        self.lease.rank, self.lease.predecessor = self.machine.rank, self.machine.side.predecessor
        if self.world.now >= self._renew_at:
            self._renew_at = self.world.now + 0.99 * self.lease.renewal_seconds
            if term := self.lease.rival():
                return self._resign(term, "resigned for a claim in etcd")
        if self._may_exit():
            return self._close()
        return self.world.after(min(_TICK, self.lease.renewal_seconds), self, self._tick)

    def _close(self) -> None:
        """As at the end of `_Server.run`, the wait for the store is short if a successor is needed."""
        is_last = self.machine.stop.closing or not self.machine.membership.live
        self.storage_thread.close(DEADLINE if is_last or self.machine.ended else _LINGER)

    def _may_exit(self) -> bool:
        return (
            self.world.now > self._exit_at
            and not self.machine.membership.leaving
            and not self.machine.owes_checkpoint()
        )

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        """One round of the server's loop: checks the lease, ticks, makes the call, and carries out the effects."""
        now = self.world.now
        if self.storage_thread.closing:
            return None
        if term := self.lease.rival_after_pause(now - self._last):
            return self._resign(term, "resigned on waking")
        self._woke, self._last = now if now - self._last > 0.06 * DEADLINE else self._woke, now
        if now - self._woke > DEADLINE:
            self.lease.lapsed = False
        lease = self.lease
        self.machine.mandate.hear_lease(lease.confirmations, lease.confirmed, lease.replaceable, lease.doubts)
        self._advance_clock(now)
        self.eviction_check.bookkeeping.look_at_suspects()
        call(*arguments)
        for effect in self.machine.effects():
            if self.alive:
                self._carry_out(effect)
        if self.machine.balancer.planning.pending and not self._is_planning:
            self._is_planning = True
            Thread(self, self._plan)
        return self._tell_hosts() if self.alive else None

    def _plan(self) -> None:
        def take_turn() -> bool:
            self.world.sleep(_SLICE_SECONDS)
            return True

        self.world.note(self.name, "plan in slices")
        self.machine.balancer.planning.work(take_turn)
        self._is_planning = False

    def _advance_clock(self, now: float) -> None:
        self.machine.tick(now + self.skew, now)

    def _carry_out(self, effect: Effect) -> None:
        run = self.run
        if self.world.verbose:
            self.world.say(self.name, describe(effect))
        if isinstance(effect, Send) and isinstance(effect.message, m.Agreed):
            for worker in map(run.workers.__getitem__, effect.workers):
                run.network.send_aside(self, worker, worker.protocol.agreed, effect.message)
            return
        run.checks.effect(self, effect)
        run.spot_checks.effect(self, effect)
        match effect:
            case Send():
                self.eviction_check.sent(effect)
                for worker in map(run.workers.__getitem__, effect.workers):
                    self._command(worker, effect.message)
                    run.faults.sent(self, effect)
                    if not self.alive:
                        return
            case Emit() | Record():
                self.storage_thread.record(effect.event)
                for host, _, _ in self._hosts.values() if isinstance(effect.event, events.Saved) else ():
                    host.standing.note_save()
            case FindCheckpoint() | CommitCheckpoint() | MarkInDoubt() | RecordEvidence():
                self.storage_thread.take_on(effect)
            case FindRival():
                self.storage_thread.find_rival(effect)
            case CleanUp():
                self.storage_thread.clean_up(effect)
            case BorrowStore():
                self.storage_thread.borrow(run.workers[effect.worker])
            case Resign(unfit=True) if not self.lease.replaceable:
                self.world.note(self.name, "stayed because etcd is away")
            case Resign(unfit=True):
                self.home.abstain()
                self._resign(effect.term, "resigned because it lacks the store")
            case Resign():
                self._resign(effect.term, "resigned for a worker's generation")
        run.faults.saw(self, effect)

    def _command(self, worker: Worker, message: m.ToWorker) -> None:
        stamp = m.Stamp(self.machine.config.generation, self.machine.membership.elapsed)
        self.run.network.send(self, worker, worker.take_stamped, self, message, stamp, self.world.now)

    def _resign(self, term: int, why: str) -> None:
        self.world.note(self.name, why)
        self.home.term = max(self.home.term, term)
        self.lease.give_up()
        self.kill()
