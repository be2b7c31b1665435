"""No message grows with an outage of the store, and the history still gets every step."""

from collections.abc import Iterator

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import catalog
from unbroken.comm import messages as m
from unbroken.comm import unrecorded_steps
from unbroken.comm.settings import Cadence
from unbroken.comm.unrecorded_steps import UnrecordedSteps
from unbroken.coordinator import step_log
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import Send
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.protocol import WorkerProtocol

RECENT, PIECE = 2, 3


@pytest.fixture(autouse=True)
def short_messages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(unrecorded_steps, "RECENT", RECENT)
    monkeypatch.setattr(unrecorded_steps, "PIECE", PIECE)
    monkeypatch.setattr(step_log, "_BACKLOG_AT_ONCE", 4)


def _histories(script: Script, reports: list[m.Report]) -> Iterator[m.RecentHistory]:
    sent = (effect.message for effect in script.effects if isinstance(effect, Send))
    for holder in (*sent, *(report.answer for report in reports)):
        yield getattr(holder, "history", m.RecentHistory())
    yield from (report.piece for report in reports if report.piece)


@pytest.mark.parametrize("seed", JITTERS)
def test_every_host_may_be_replaced_in_a_long_outage(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """The simulation's own checks compare the history with every step, at each checkpoint."""
    reports, hear = list[m.Report](), Coordinator.hear
    monkeypatch.setattr(Coordinator, "hear", lambda self, report: (reports.append(report), hear(self, report)))
    plan = scenario((2, 2), Shape(4, False, 4), LayoutConfig(2, 2), cadence=Cadence(seconds=1e6), steps=90)
    script = Script(plan, seed)
    script.declare("kill_coordinator", "stop_host", "store_outage")
    script.until_event(events.Stepped, step=2)
    heal = script.cut([f"h{number}" for number in range(4)], ["store"])
    for old in list(script.run.hosts):
        script.until_event(events.Stepped, step=script.events(events.Stepped)[-1].step + 15)
        script.run.add_host(2)
        script.until(
            lambda: len(script.events(events.LaidOut)[-1].workers) == 4 < len(script.leader.machine.membership.live)
        )
        old.stop()
        script.until(lambda: not (old.alive or old.leaders))  # noqa: B023
        script.leader.kill()
        script.elect(script.run.hosts[-1])
    script.until_event(events.LaidOut)
    heal()
    script.finish()
    assert not script.events(events.Restored) and any(report.piece for report in reports)
    assert max(len(history.steps) for history in _histories(script, reports)) == PIECE


@pytest.mark.parametrize("first", [20, 25])
def test_random_faults_leave_no_gap_in_the_history(first: int) -> None:
    results = [simulate(seed) for seed in range(first, first + 5)]
    assert not [str(result) for result in results if result.check]


def test_the_highest_missing_step_is_found_without_a_search() -> None:
    def add(*numbers: int) -> None:
        steps.add(events.Stepped(0.0, step, 0.0, 0.0, 1, "", 0.0) for step in numbers)

    steps = UnrecordedSteps()
    add(10**9 + 1, 10**9 + 2)
    assert steps.highest_missing(saved=10**9) == 0 and len(steps.between(0, 10**10)) == 2
    add(10**9 + 5)
    assert steps.highest_missing(saved=10**9) == 10**9 + 4
    add(10**9 + 3, 10**9 + 4)
    steps.forget_up_to(10**9 + 2)
    assert steps.highest_missing(saved=0) == 0 and len(steps.all()) == 3


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("others_survive", [True, False])
def test_a_newcomer_that_lacks_old_steps_commits_a_stop_only_if_nobody_else_does(
    seed: int, others_survive: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 1), Shape(4, False, 4), LayoutConfig(1, 1), cadence=Cadence(1000), steps=90), seed)
    script.declare("kill_coordinator", "kill_host", "store_outage", "partition", "leave", "join")
    script.until_event(events.Stepped, step=2)
    heal = script.cut(["h0", "h1", "h2"], ["store"])
    script.until_event(events.Stepped, step=15)
    monkeypatch.setattr(WorkerProtocol, "backfill", lambda *_: None)
    script.run.add_host(1)
    script.until(lambda: len(script.commands(m.Assign)[-1].layout.workers) == 2)
    old, new = script.run.workers.values()
    script.until(lambda: new.trainer.replica.state_hashes == old.trainer.replica.state_hashes)
    step = old.trainer.replica.state_hashes.step
    script.cut(["etcd"], ["h0", "h1", "h2"])
    script.leader.kill()
    heal()
    if not others_survive:
        script.run.hosts[1].kill()
        monkeypatch.setattr(script.run.checks, "_check_history", lambda _: None)
    new.leave()
    script.wait(4 * DEADLINE)
    assert catalog.saved_steps(script.run.storage.files) == [step]
    if others_survive:  # Otherwise nobody is left who knows the missing steps.
        script.run.checks._check_history(step)
