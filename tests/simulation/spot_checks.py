"""A stand-in for the hosts' spot checks, and the checks that a failed one is never forgotten.

No sample is computed. A fault opens a check that is bound to fail, and the real code carries and marks the finding.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING

from tests.simulation.coordinator import Leader
from tests.simulation.host import Host
from tests.simulation.scenario import FINDINGS
from tests.simulation.store import Client
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.checkpoint import catalog
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.comm.settings import CHECK_LAG, DOUBT_STEPS
from unbroken.coordinator.effects import CommitCheckpoint, Effect, Emit
from unbroken.numerics.samples import PassSample

if TYPE_CHECKING:
    from tests.simulation.run import Run


@dataclass(frozen=True)
class _Check:
    host: Host
    worker: Worker
    finding: m.Finding
    answer_at: float
    """By the time for which the host has been awake."""


class SpotChecks:
    def __init__(self, run: "Run", seed: int) -> None:
        self.enabled = seed in FINDINGS
        """Other runs make none of the requests that look for a mark, and so keep their order of events."""
        self._run, self._world, self._files = run, run.world, run.storage.files
        self._open: list[_Check] = []
        self._hosts: dict[Host, m.HostChecks] = {}
        self._made: list[m.Finding] = []
        self._safe: dict[m.Finding, int] = {}
        """For each finding, the newest checkpoint that was old enough when its sample was taken."""
        self._doomed: set[tuple[Leader, int]] = set()
        """The commits that were asked for when the store already had a mark."""
        self.is_wrong: Callable[[Worker, int], bool] = lambda worker, step: False
        """Whether another machine's checker gets other results than this worker."""
        self.repeated: set[tuple[int, int, int]] = set()
        """The step, the micro-batch and the layer of each pass that a second machine has confirmed."""
        if self.enabled:
            self.start()

    def repeat(self, worker: Worker, sample: PassSample, peers: list[str]) -> m.Finding | None:
        """It takes two other machines to single the worker's out."""
        others = set(map(m.machine_of, peers))
        assert others and m.machine_of(worker.name) not in others
        if not self.is_wrong(worker, sample.step):
            self.repeated.add((sample.step, sample.micro_batch, sample.layer))
            return None
        culprit = m.machine_of(worker.name) if len(others) > 1 else ""
        return m.Finding(f"{worker.name} computes wrongly.", sample.step, sample.step, culprit)

    def start(self) -> None:
        """Has the hosts answer open checks, and mark findings."""
        self.enabled = True
        self._tick()

    def open(self, worker: Worker, seconds: float, culprit: str = "") -> None:
        """The worker submits a sample of its current step, whose check fails after `seconds`."""
        step = min(worker.trainer.replica.state_hashes.step + 1, self._run.profile.steps)
        finding = m.Finding(f"{worker.name} computes wrongly.", step, step + CHECK_LAG, culprit)
        host = next(host for host in self._run.hosts if host.name == worker.host)
        self._safe[finding] = max((s for s in catalog.saved_steps(self._files) if s <= step - DOUBT_STEPS), default=0)
        self._open.append(_Check(host, worker, finding, host.awake + seconds))

    def effect(self, leader: Leader, effect: Effect) -> None:
        if self.enabled and isinstance(effect, CommitCheckpoint) and in_doubt.marked(self._files):
            self._doomed.add((leader, effect.manifest.step))
        match effect:
            case Emit(events.Saved(step=step)) if (leader, step) in self._doomed:
                raise Violation("findings", f"step {step} was saved although the store had a mark")
            case Emit(events.Failed(in_doubt=(_, _)) as end) if not (self._made or self._run.faults.explains(end)):
                raise Violation("findings", "the run was stopped although no check had failed")
            case Emit(events.Failed(in_doubt=(_, _))) if not in_doubt.marked(self._files):
                raise Violation("findings", "the run ended before the store had the mark")

    def have_ended(self) -> bool:
        """Call once the run has ended. Whether no live process has an open check, or a finding that is not marked."""
        known = [state for host, state in self._hosts.items() if host.alive and state.finding]
        if any(check.host.alive for check in self._open) or not all(state.marked for state in known):
            return False
        if self.enabled and (failure := in_doubt.marked(self._files)):
            self._check_advice(failure, [state.finding for state in known])
        return True

    def _check_advice(self, failure: events.Failed, known: list[m.Finding]) -> None:
        advised = int(failure.message.rpartition(" ")[2].rstrip("."))
        if any(advised > max(finding.due - DOUBT_STEPS, 0) for finding in known):
            raise Violation("findings", f"step {advised} is advised, which is in doubt")
        if advised not in (0, *catalog.saved_steps(self._files)):
            raise Violation("findings", f"the checkpoint of step {advised} is advised, and has been deleted")
        if not advised and all(self._safe[finding] for finding in self._made):
            raise Violation("findings", "no checkpoint is left from before the steps in doubt")
        self._world.paths["a finding named a checkpoint"] += advised > 0

    def _tick(self) -> None:
        self._world.after(DEADLINE / 20, None, self._tick)
        for host in (host for host in self._run.hosts if host.running):
            self._hosts[host] = state = self._tend(host, self._hosts.get(host, m.HostChecks()))
            if (line := host.followed) and line.running and self._run.network.reaches(host, line):
                line.post(line.machine.hear_checks, host.name, state, len(host.workers))

    def _tend(self, host: Host, before: m.HostChecks) -> m.HostChecks:
        """What agent/checking/spot_checks/ does in one round of the agent's loop."""
        answered = [check for check in self._open if check.host is host and check.answer_at <= host.awake]
        for check in answered:
            self._open.remove(check)
            self._made.append(check.finding)
            self._world.note(host.name, "a spot check failed" + ("" if check.worker.alive else " for a dead worker"))
            check.worker.protocol.finding = m.most_serious(check.worker.protocol.finding, check.finding)
        passed_on = [worker.protocol.finding for worker in host.workers if worker.running]
        finding = m.most_serious(before.finding, *(check.finding for check in answered), *passed_on)
        marked = before.marked if finding == before.finding else None
        if finding and not marked:
            with suppress(StoreError):
                store, reached = Client(self._run.storage, host), max(self._run.checks.saved, finding.step)
                marked = in_doubt.record(store, finding, reached, self._run.profile.steps, host.timeline)
                if marked is None:  # The run has gone back by itself.
                    self._world.after(0, host, host.start_again)
            self._world.paths["a finding waited for the store"] += marked is None
        dues = [check.finding.due for check in self._open if check.host is host]
        return m.HostChecks(min(dues, default=0), bool(dues), finding, marked)
