"""What coordinators do about the orders of `unbroken save`, `stop` and `drain`."""

from functools import partial

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.coordinator import Leader
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.records.orders import Order
from unbroken.checkpoint.records.run import Answer
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.orders import Orders
from unbroken.plan.layout import LayoutConfig

jitters = pytest.mark.parametrize("seed", JITTERS)


class Operator:
    """Stands in for the store's orders, and for the server's thread that reads them each second."""

    def __init__(self, seed: int, hosts: tuple[int, ...] = (0, 2, 2), stages: int = 2, step: int = 5) -> None:
        rarely = Cadence(seconds=1e6)
        self.script = Script(scenario(hosts, Shape(4, False, 4), LayoutConfig(stages, stages), cadence=rarely), seed)
        self.standing: dict[str, Order | None] = {}
        self._orders: dict[Leader, Orders] = {}
        self._read()
        if step:
            self.script.until_event(events.Stepped, step=step)

    @property
    def answer(self) -> Answer | None:
        orders = self._orders.get(self.script.leader)
        return orders.answers.get("order") if orders else None

    @property
    def saved(self) -> list[int]:
        return [event.step for event in self.script.events(events.Saved)]

    def await_save(self) -> None:
        self.script.until(lambda: self.saved and self.answer and self.answer.step in range(self.saved[-1] + 1))

    def _read(self) -> None:
        if (leader := self.script.leader).alive:
            leader.post(self._review, leader)
        self.script.world.after(1.0, None, self._read)

    def _review(self, leader: Leader) -> None:
        orders = self._orders.setdefault(leader, Orders(leader.machine))
        hosts = {host.name: host for host in self.script.run.hosts if host.alive and host.followed is leader}
        for name in orders.review(self.standing, hosts):
            hosts[name].stop()


@jitters
@pytest.mark.parametrize("step", [0, 5])
def test_an_order_to_save_makes_one_checkpoint(seed: int, step: int) -> None:
    operator = Operator(seed, step=step)
    operator.standing["order"] = Order("save")
    operator.script.finish()
    assert len(operator.saved) == 2 and step <= operator.saved[0] <= step + 4 and operator.saved[1] == 30


@jitters
def test_an_order_without_the_token_does_nothing(seed: int) -> None:
    operator = Operator(seed)
    operator.standing["order"] = None
    operator.script.finish()
    assert operator.saved == [30] and operator.answer == Answer(is_refused=True)


@jitters
def test_the_next_coordinator_carries_an_order_out(seed: int) -> None:
    operator = Operator(seed)
    script = operator.script
    script.declare("kill_coordinator")
    operator.standing["order"] = Order("save")
    script.until(lambda: operator.answer)
    script.leader.kill()
    script.elect(script.run.hosts[1])
    operator.await_save()
    assert 5 <= operator.saved[0] < 30
    script.finish()


@jitters
def test_a_run_that_loses_its_state_saves_what_it_has_then(seed: int) -> None:
    operator = Operator(seed, step=15)
    script = operator.script
    script.declare("kill_worker", "kill_stage")
    operator.standing["order"] = Order("save")
    script.until(lambda: operator.answer)
    for worker in script.dp_groups()[0]:
        worker.kill()
    operator.await_save()
    assert script.events(events.Restored) and operator.saved[0] < 15
    script.finish()


@jitters
@pytest.mark.parametrize("waits", [True, False])
def test_a_paused_run_saves_the_state_that_it_holds(seed: int, waits: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    """With --checks all, one machine holds everything and still may not train. The second may return at any time."""
    monkeypatch.setattr(m, "Peer", partial(m.Peer, checks_all=True))
    operator = Operator(seed)
    script = operator.script
    script.declare("kill_worker", "kill_host")
    script.run.hosts[2].kill()
    script.until_event(events.Paused)
    held = script.events(events.Stepped)[-1].step
    operator.standing["order"] = Order("save")
    script.until(lambda: operator.answer)
    if waits:
        operator.await_save()
        script.wait(DEADLINE)
        assert operator.saved == [held]
    script.run.add_host(2)
    script.run.hosts[-1].start_workers()
    script.finish()
    assert held <= operator.saved[0] < 30 and not script.events(events.Restored)


@jitters
@pytest.mark.parametrize("host", ["h0", "h1"])
def test_a_drain_in_a_failover_loses_no_step(seed: int, host: str) -> None:
    operator = Operator(seed, hosts=(2, 2, 2))
    script = operator.script
    script.declare("kill_coordinator", "stop_host")
    script.leader.kill()
    operator.standing["order"] = Order("drain", (host,))
    script.elect(script.run.hosts[1])
    script.finish()
    assert not script.events(events.Restored) and not script.evicted()
    assert host not in {m.host_of(worker.id) for worker in script.events(events.LaidOut)[-1].workers}


@jitters
def test_a_stop_in_a_failover_saves_the_last_step(seed: int) -> None:
    operator = Operator(seed)
    script = operator.script
    script.declare("kill_coordinator", "stop_host")
    script.leader.kill()
    operator.standing["order"] = Order("stop")
    script.elect(script.run.hosts[1])
    script.until(lambda: not any(worker.alive for worker in script.run.workers.values()))
    assert operator.saved[-1] == script.events(events.Stepped)[-1].step < 30
