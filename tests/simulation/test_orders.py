"""`unbroken save`, `stop` and `drain` under faults. Whatever a command has released with exit status 0 is destroyed."""

from collections.abc import Callable
from functools import partial
from itertools import chain

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.host import Host
from tests.simulation.operated import Command, OperatedScript
from tests.simulation.script import JITTERS, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.store import NoRoom
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.observe.operating import LiveRun
from unbroken.plan.layout import LayoutConfig

jitters = pytest.mark.parametrize("seed", JITTERS)
Heal = Callable[[], object]
_STEPS = 200
_KINDS = "kill_worker", "kill_stage", "kill_host", "kill_coordinator", "stop_host", "freeze_host", "partition"


def _script(
    seed: int, hosts: tuple[int, ...] = (0, 2, 2), step: int = 5, stages: int = 2, steps: int = _STEPS
) -> OperatedScript:
    rarely = Cadence(seconds=1e6)
    script = OperatedScript(
        scenario(hosts, Shape(4, False, 4), LayoutConfig(stages, stages), cadence=rarely, steps=steps), seed
    )
    if step:
        script.until_event(events.Stepped, step=step)
    return script


def _save(run: LiveRun) -> int:
    return run.save(keep=False)


def _drain(host: str) -> Callable[[LiveRun], object]:
    return lambda run: run.drain(host)


def _ended(script: OperatedScript, command: Command) -> Command:
    script.until(lambda: command.status is not None, within=40 * DEADLINE)
    return command


def _saved(script: OperatedScript) -> list[int]:
    return [event.step for event in script.events(events.Saved)]


# Troubles. Each begins at once, and returns the function that ends it. `host` is the one that a drain would name.


def _nothing(script: OperatedScript, host: Host) -> Heal:
    return lambda: None


def _frozen(script: OperatedScript, host: Host) -> Heal:
    processes = host, *host.workers, *host.leaders
    for process in processes:
        process.freeze()
    return lambda: [process.thaw() for process in processes]


def _frozen_other(script: OperatedScript, host: Host) -> Heal:
    return _frozen(script, script.world.random.choice([other for other in script.run.hosts if other is not host]))


def _frozen_agent(script: OperatedScript, host: Host) -> Heal:
    """Its workers and its coordinator run on."""
    host.freeze()
    return host.thaw


def _split(script: OperatedScript, host: Host) -> Heal:
    names = [one.name for one in script.run.hosts]
    script.world.random.shuffle(names)
    return script.cut(names[:1], [*names[1:], *["etcd"] * script.world.chance(0.7)])


def _failover(script: OperatedScript, host: Host) -> Heal:
    script.leader.kill()
    return lambda: None


def _lost_stage(script: OperatedScript, host: Host) -> Heal:
    for worker in script.dp_groups()[0]:
        worker.kill()
    return lambda: None


def _lost_processes(script: OperatedScript, host: Host) -> Heal:
    """Only the hosts then know how far the run had come."""
    for process in (script.leader, *script.run.workers.values()):
        process.kill()
    return lambda: None


def _full_store(script: OperatedScript, host: Host) -> Heal:
    files, put = script.run.storage.files, script.run.storage.files.put

    def put_if_small(path: str, data: bytes) -> None:
        if path.startswith("saves/"):
            raise NoRoom("The store is full.")
        put(path, data)

    files.put = put_if_small
    return partial(setattr, files, "put", put)


def _starting_host(script: OperatedScript, host: Host) -> Heal:
    script.start_host(2, seconds=script.world.random.uniform(0, 4 * DEADLINE))
    return lambda: None


TROUBLES = (
    _nothing,
    _frozen,
    _frozen_other,
    _frozen_agent,
    _split,
    _failover,
    _lost_stage,
    _lost_processes,
    _full_store,
    _starting_host,
)
_HARMLESS = _nothing, _failover, _starting_host


def check_order(seed: int, kind: str, trouble: Callable[[OperatedScript, Host], Heal]) -> Command:
    """The seed chooses the cluster, the host, whether the trouble comes before the order, and how long it lasts."""
    script = _script(seed, hosts=((1, 1), (2, 2, 2), (0, 1, 1, 1))[seed % 3])
    script.declare(*_KINDS, "store_outage")
    world, heals = script.world, list[Heal]()
    host, gap = world.random.choice(script.run.hosts), world.random.choice((0, 1, 1, 3)) * world.about(DEADLINE / 2)
    if comes_first := trouble is _starting_host or world.chance(0.5):
        heals.append(trouble(script, host))
        script.wait(gap)
    command = script.order({"save": _save, "stop": LiveRun.stop, "drain": _drain(host.name)}[kind])
    if not comes_first:
        script.wait(gap / 3)
        if command.status is None:
            heals.append(trouble(script, host))

    def heal() -> None:
        while heals:
            heals.pop()()

    world.after(world.random.choice((1, 4, 20)) * DEADLINE, None, heal)
    if _ended(script, command).status:
        assert trouble not in _HARMLESS, command.notes
    elif kind == "save":
        assert script.ledger.newest_step >= command.result >= command.present
    elif kind == "stop":
        _stays_stopped(script, command, heal)
    else:
        _needs_nothing_of(script, host, command, heal)
    world.close()
    return command


def _stays_stopped(script: OperatedScript, command: Command, heal: Heal) -> None:
    steps = len(script.events(events.Stepped))
    heal()
    script.wait(6 * DEADLINE)
    assert script.ledger.newest_step == command.result >= command.present
    assert not script.events(events.Stepped)[steps:], "a step was trained after the stop"
    assert not any(host.alive for host in script.run.hosts)


def _needs_nothing_of(script: OperatedScript, host: Host, command: Command, heal: Heal) -> None:
    assert host.has_left and not host.workers
    host.kill(quietly=True)
    states = (worker.protocol.report().state_hashes for worker in script.run.workers.values() if worker.alive)
    held = set(chain(*(state.digests for state in states if state.step >= command.present)))
    assert script.ledger.newest_step >= command.present or held == set(script.run.profile.layer_states())
    heal()
    script.run.add_host(2)
    restores = len(script.events(events.Restored))
    script.until(lambda: script.events(events.Stepped)[-1].step > max(host.shown, command.present) + 2)
    assert all(event.step >= command.present for event in script.events(events.Restored)[restores:])


@pytest.mark.parametrize("trouble", TROUBLES, ids=lambda trouble: trouble.__name__[1:])
@pytest.mark.parametrize("kind", ["save", "stop", "drain"])
def test_an_order_that_exits_0_loses_no_step(kind: str, trouble: Callable[[OperatedScript, Host], Heal]) -> None:
    for seed in range(6):
        check_order(seed, kind, trouble)


@jitters
@pytest.mark.parametrize("step", [0, 5])
def test_an_order_to_save_makes_one_checkpoint(seed: int, step: int) -> None:
    script = _script(seed, step=step, steps=30)
    saved = _ended(script, script.order(_save)).result
    script.finish()
    assert _saved(script) == [saved, 30] and step <= saved <= step + 4


@jitters
def test_an_order_without_the_token_does_nothing(seed: int) -> None:
    script = _script(seed)
    command = _ended(script, script.order(LiveRun.stop, key=b"guess"))
    assert command.status == 2 and "is not this run's token" in command.notes[-1]
    script.until_event(events.Stepped, step=20)
    assert not _saved(script) and not script.run.storage.files.list("orders")


@jitters
@pytest.mark.parametrize("trouble", [_lost_stage, _lost_processes])
def test_a_save_waits_for_the_steps_that_the_run_has_lost(seed: int, trouble: Callable[..., Heal]) -> None:
    script = _script(seed, step=15)
    script.declare(*_KINDS)
    trouble(script, None)
    command = _ended(script, script.order(_save))
    assert [event.step for event in script.events(events.Restored)] == [0]
    assert command.result >= 15 and "until it has computed step 15 again" in command.notes[-1]


@jitters
@pytest.mark.parametrize("trouble", [_lost_stage, _lost_processes])
def test_a_stop_in_a_recovery_names_the_lost_steps(seed: int, trouble: Callable[..., Heal]) -> None:
    script = _script(seed, step=15)
    script.declare(*_KINDS)
    trouble(script, None)
    command = _ended(script, script.order(LiveRun.stop))
    assert command.status == 1 and f"Steps {script.ledger.newest_step + 1} to 15 are not saved" in command.notes[-1]


@jitters
@pytest.mark.usefixtures("no_room_for_witnesses")
@pytest.mark.parametrize("trouble", [_frozen, _full_store])
def test_a_drain_that_cannot_hand_over_names_the_steps_at_stake(seed: int, trouble: Callable[..., Heal]) -> None:
    script = _script(seed, hosts=(0, 1, 1))
    script.declare(*_KINDS, "store_outage")
    trouble(script, script.run.hosts[2])
    command = _ended(script, script.order(_drain("h2")))
    assert command.status == 1 and "Steps 1 to" in command.notes[-1]


@jitters
@pytest.mark.usefixtures("with_and_without_witnesses")
@pytest.mark.parametrize("give", [_save, LiveRun.stop])
def test_the_smaller_side_of_a_split_confirms_no_old_step(seed: int, give: Callable[[LiveRun], int]) -> None:
    """It has the store, which has every step that it knows of. The other side trains on."""
    script = _script(seed, hosts=(2, 1))
    script.declare(*_KINDS, "store_outage")
    script.order(_save)
    script.until_command(m.Work)
    script.until(lambda: script.leader.machine.checkpointing.checkpoint)
    for worker in script.run.workers.values():
        worker.speed = 0.2
    script.until(lambda: _saved(script))
    heal = script.cut(["h0"], ["h1", "etcd", "store"])
    script.until_event(events.Paused)
    script.until(lambda: script.run.hosts[0].shown > _saved(script)[0])
    command = script.order(give)
    script.wait(3 * DEADLINE)
    assert command.status is None
    heal()
    assert _ended(script, command).result >= command.present


@jitters
@pytest.mark.parametrize("is_ordered", [True, False])
def test_a_stop_saves_the_state_of_evicted_workers_in_time(seed: int, is_ordered: bool) -> None:
    """Their calls hang, and no layout tells the new coordinator that it lacks a pipeline."""
    script = _script(seed, hosts=(1, 1, 1), stages=1)
    script.declare(*_KINDS, "hang")
    for worker in script.run.workers.values():
        worker.hang = 100 * DEADLINE
    script.until(lambda: all(worker.hung_since is not None for worker in script.run.workers.values()))
    script.leader.kill()
    script.wait(1.2 * DEADLINE)
    if is_ordered:
        script.order(LiveRun.stop)
    else:
        for host in script.run.hosts:
            host.stop()
    script.until(lambda: script.ledger.newest_step >= 5, within=2 * DEADLINE)


@jitters
@pytest.mark.parametrize("frozen", [0, 1])
def test_a_stop_hands_nothing_over_to_a_host_that_cannot_obey(seed: int, frozen: int) -> None:
    script = _script(seed, hosts=(1, 1), stages=1)
    script.declare(*_KINDS)
    _frozen_agent(script, script.run.hosts[frozen])
    command = _ended(script, script.order(LiveRun.stop))
    assert command.status == 0 and command.result == script.events(events.Stepped)[-1].step < 10


@jitters
def test_hosts_that_cannot_have_elected_another_coordinator_leave_no_doubt(seed: int) -> None:
    script = _script(seed, hosts=(1, 2))
    script.declare(*_KINDS)
    script.cut(["h1"], ["h0", "etcd"])
    script.until_event(events.Paused)
    assert "may have later steps" not in " ".join(_ended(script, script.order(LiveRun.stop)).notes)


@jitters
def test_a_run_whose_hosts_wait_for_etcd_is_live(seed: int) -> None:
    """A coordinator that cannot be replaced records a stop as it leaves."""
    script = _script(seed, hosts=(2, 2))
    script.declare(*_KINDS, "etcd_outage")
    heal = script.cut(["h0", "h1"], ["etcd"])
    script.wait(2 * DEADLINE)
    assert _ended(script, script.order(_drain("h0"))).status == 0
    script.until(lambda: not script.leader.alive)
    assert script.ledger.ending.outcome == "stopped"
    stop = script.order(LiveRun.stop)
    script.wait(2 * DEADLINE)
    heal()
    assert _ended(script, stop).status == 0


@jitters
@pytest.mark.parametrize("waits", [True, False])
def test_a_paused_run_saves_the_state_that_it_holds(seed: int, waits: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    """With --checks all, one machine holds everything and still may not train. The second may return at any time."""
    monkeypatch.setattr(m, "Peer", partial(m.Peer, checks_all=True))
    script = _script(seed)
    script.declare("kill_worker", "kill_host")
    script.run.hosts[2].kill()
    script.until_event(events.Paused)
    held = script.events(events.Stepped)[-1].step
    command = script.order(_save)
    script.wait(1)
    if waits:
        assert _ended(script, command).result == held
        script.wait(DEADLINE)
        assert _saved(script) == [held]
    script.run.add_host(2)
    script.run.hosts[-1].start_workers()
    script.until_event(events.Stepped, step=held + 5)
    assert _ended(script, command).result >= held and not script.events(events.Restored)


@jitters
@pytest.mark.parametrize("host", ["h0", "h1"])
def test_a_drain_in_a_failover_loses_no_step(seed: int, host: str) -> None:
    script = _script(seed, hosts=(2, 2, 2))
    script.declare("kill_coordinator", "stop_host")
    script.leader.kill()
    command = script.order(_drain(host))
    script.elect(script.run.hosts[1])
    assert _ended(script, command).result == (host,)
    script.until_event(events.Stepped, step=30)
    assert not script.events(events.Restored) and not script.evicted() and not script.run.storage.files.list("orders")
    assert host not in {m.host_of(worker.id) for worker in script.events(events.LaidOut)[-1].workers}


@jitters
def test_a_stop_in_a_failover_saves_the_last_step(seed: int) -> None:
    script = _script(seed)
    script.declare("kill_coordinator", "stop_host")
    script.leader.kill()
    command = script.order(LiveRun.stop)
    script.elect(script.run.hosts[1])
    assert _ended(script, command).result == _saved(script)[-1] == script.events(events.Stepped)[-1].step
