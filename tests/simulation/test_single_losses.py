"""One host of a stage's two machines is lost at each moment of a step. checks/losses.py forbids a restore."""

from collections.abc import Collection

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.scenario import HostKind, costs_of
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.checkpoint import catalog
from unbroken.checkpoint.manifest import folder
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.disputes import Referee
from unbroken.coordinator.effects import Send
from unbroken.errors import Refused
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.attempt import Attempt

_AFTER_THE_DECISION = (0.0, 0.005, 0.01, 0.02, 0.03, 0.05, 0.3, 0.9)
"""Seconds. An update takes about 0.02, and a step 1."""


def _deciding_step_5(hosts: tuple[int, ...], stages: int, seed: int, **changes: object) -> Script:
    layout = LayoutConfig(stages, stages, "1f1b")
    script = Script(scenario(hosts, Shape(4, True, 6), layout, cadence=Cadence(1000), steps=8, **changes), seed)
    script.until_event(events.Stepped, step=4)
    script.declare("kill_host", "freeze_host", "kill_coordinator")
    script.until_effect(lambda e: isinstance(e, Send) and isinstance(e.message, m.Work) and e.message.decision)
    return script


def _lose(script: Script, index: int, how: str) -> None:
    host = script.run.hosts[index]
    if how == "kill":
        host.kill()
    else:
        for process in (host, *host.workers, *host.leaders):
            process.freeze()


@pytest.mark.parametrize("how", ["kill", "freeze"])
@pytest.mark.parametrize("victim", [0, 1], ids=["the coordinator's host", "another"])
@pytest.mark.parametrize("hosts", [(1, 1, 1, 1), (1, 1, 1), (2, 2)], ids=str)
def test_no_moment_of_a_step_costs_a_restore(hosts: tuple[int, ...], victim: int, how: str) -> None:
    undone = []
    for seed, seconds in enumerate(_AFTER_THE_DECISION):
        script = _deciding_step_5(hosts, 2, seed)
        script.wait(seconds)
        _lose(script, victim, how)
        script.until_event(events.Stepped, step=7)
        assert not script.events(events.Restored)
        undone += script.undone()
    assert set(undone) == {5}


def test_the_check_notices_a_restore(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Referee, "can_undo", lambda *_: False)
    _lose(script := _deciding_step_5((1, 1, 1, 1), 2, 0), 1, "kill")
    with pytest.raises(Violation, match="only"):
        script.finish()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_successor_completes_an_undo_that_reached_only_some_workers(seed: int) -> None:
    _lose(script := _deciding_step_5((0, 1, 1, 1, 1), 2, seed), 1, "kill")
    script.until(script.undone)
    deaf = next(group for group in script.dp_groups() if all(worker.alive for worker in group))
    for worker in deaf:
        worker.misses_commands = True
    script.wait(DEADLINE / 20)
    assert sorted(w.trainer.replica.state_hashes.step for w in script.run.workers.values() if w.alive) == [4, 5, 5]
    script.leader.kill()
    for worker in deaf:
        worker.misses_commands = False
    script.finish()
    assert script.undone() == [5, 5] and not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_copy_with_a_flipped_bit_is_not_trained_on(seed: int) -> None:
    _lose(script := _deciding_step_5((0, 1, 1), 1, seed), 1, "kill")
    script.declare("flip_bit")
    earlier = script.run.workers["h2-0-0"].trainer.earlier_state
    script.until(lambda: earlier.copy.state.step == 4)
    data = bytes(earlier.copy.data)
    earlier.copy = earlier.copy._replace(data=bytes([data[0] ^ 1]) + data[1:])
    script.finish()
    assert script.undone() == [5] and script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(("hosts", "stages"), [(3, 1), (6, 2), (7, 1)], ids=str)
def test_all_but_one_of_a_stage_s_machines_are_lost_in_an_update(hosts: int, stages: int, seed: int) -> None:
    script = _deciding_step_5((0, *[1] * hosts), stages, seed)
    _, *lost = script.dp_groups()[0]
    for host in script.run.hosts:
        if any(worker in host.workers for worker in lost):
            host.kill()
    script.finish()
    assert script.undone() == [5] and not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("raises", ["all", "one stage"])
def test_an_update_that_is_refused_leaves_the_step_before_to_save(raises: str, seed: int) -> None:
    def refuse() -> None:
        raise Refused("The job is refused at step 5, in its update.")

    script = _deciding_step_5((0, 1, 1, 1, 1), 2, seed)
    script.run.errors.bug = "a refusal", 5
    for worker in script.run.workers.values() if raises == "all" else script.dp_groups()[1]:
        worker.trainer.after_update = refuse
    script.until_event(events.Failed)
    assert catalog.saved_steps(script.run.storage.files) == [4]


def test_three_parties_save_the_step_before_an_update_that_hangs_on_all() -> None:
    script = _deciding_step_5((0, 1, 1, 1), 1, 0)
    script.declare("leave")
    for worker in (workers := list(script.run.workers.values())):
        worker.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: all(worker._access.is_updating for worker in workers))
    for worker in workers:
        worker.leave()
    script.until_event(events.Saved, step=4)


@pytest.mark.parametrize("coordinator", ["lives", "dies"])
@pytest.mark.parametrize(
    ("hosts", "stages", "spared"), [(3, 1, 1), (6, 2, 0), (6, 2, 1), (6, 2, 4), (20, 1, 0), (20, 1, 1)], ids=str
)
@pytest.mark.parametrize("in_files", [False, True], ids=["in memory", "in files"])
def test_the_copies_make_up_the_step_before_an_update_that_stalls_on_most_holders(
    hosts: int, stages: int, spared: int, coordinator: str, in_files: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if in_files:
        monkeypatch.setattr("unbroken.worker.earlier_state._SMALL_BYTES", 0)
        monkeypatch.setattr("unbroken.worker.earlier_state._PIECE_BYTES", 8)
    script = _deciding_step_5((0, *[1] * hosts), stages, 0)
    script.declare("leave", "partition")
    workers = [worker for group in script.dp_groups() for worker in group]
    for worker in workers[spared:]:
        worker.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: all(worker._access.is_updating for worker in workers[spared:]))
    if coordinator == "dies":
        script.cut(["etcd"], [host.name for host in script.run.hosts])
        script.leader.kill()
    for worker in workers:
        worker.leave()
    script.wait(2 * DEADLINE)
    assert catalog.saved_steps(script.run.storage.files) == [4]


def test_a_stop_in_a_stalled_update_saves_although_one_holder_is_lost() -> None:
    script = _deciding_step_5((0, 1, 1, 1, 1), 1, 0)
    script.declare("leave")
    (workers,) = script.dp_groups()
    for worker in workers:
        worker.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: all(worker._access.is_updating for worker in workers))
    next(host for host in script.run.hosts if workers[0] in host.workers).kill()
    for worker in workers[1:]:
        worker.leave()
    script.wait(2 * DEADLINE)
    assert catalog.saved_steps(script.run.storage.files) == [4]


def _stalled_in_update_5(hosts: tuple[int, ...], stages: int) -> Script:
    script = _deciding_step_5((0, *hosts), stages, 0)
    script.declare("leave")
    for worker in (workers := script.run.workers.values()):
        worker.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: all(worker._access.is_updating for worker in workers))
    return script


def _saved_by_a_stop(script: Script, lost: Collection[int], how: str = "kill") -> list[int]:
    for index, host in enumerate(script.run.hosts):
        if index in lost:
            _lose(script, index, how)
        else:
            for worker in host.workers:
                worker.leave()
    script.wait(2 * DEADLINE)
    return catalog.saved_steps(script.run.storage.files)


@pytest.mark.parametrize("how", ["kill", "freeze"])
@pytest.mark.parametrize(("hosts", "stages"), [((1, 1, 1), 1), ((3, 2, 1), 1), ((1,) * 6, 2)], ids=str)
def test_the_copies_outlast_the_loss_of_any_one_machine(hosts: tuple[int, ...], stages: int, how: str) -> None:
    for victim in range(1, len(hosts) + 1):
        assert _saved_by_a_stop(_stalled_in_update_5(hosts, stages), [victim], how) == [4]


def test_a_stop_writes_only_one_of_a_layer_state_s_copies() -> None:
    script = _stalled_in_update_5((1, 1, 1), 1)
    assert _saved_by_a_stop(script, lost=()) == [4]
    shards = [path for path in script.run.storage.files.list(folder(4)) if path.endswith(".safetensors")]
    assert len(shards) == len(script.run.profile.layer_states())


def test_a_stop_in_a_stalled_update_saves_although_two_holders_are_lost() -> None:
    assert _saved_by_a_stop(_stalled_in_update_5((1, 1, 1), 1), [1, 2]) == [4]


@pytest.mark.parametrize("seed", JITTERS)
def test_a_rack_with_two_of_three_holders_is_lost_in_an_update(seed: int) -> None:
    pool = tuple(HostKind(1 << 30, rack=rack) for rack in "baa")
    _lose(script := _deciding_step_5((1, 1, 1), 1, seed, pool=pool), 1, "kill")
    _lose(script, 2, "kill")
    script.finish()
    assert script.undone() == [5] and not script.events(events.Restored)


@pytest.mark.parametrize("victim", [1, 6])
def test_workers_with_no_room_for_the_totals_repair_a_step_until_their_all_reduce_begins(victim: int) -> None:
    shape, repairs = Shape(4, True, 12), 0
    memory = int(costs_of(shape).worker_memory([(0, 2, 4)])) + (1 << 19)
    for seed, seconds in enumerate((0.3, 0.6, 0.8, 0.9, 1.0, 1.1, 1.2, 1.3)):
        script = Script(scenario((0, *[1] * 6), shape, LayoutConfig(2, 2, "1f1b"), steps=7, memory=memory), seed)
        script.until_event(events.Stepped, step=4)
        assert not all(worker.trainer.stage._keeps_sums for worker in script.run.workers.values())
        script.declare("kill_host")
        script.wait(seconds)
        _lose(script, victim, "kill")
        script.finish()
        repairs += bool(script.world.paths["repair with no room for the totals"])
    assert repairs >= 3


def test_a_newcomer_with_no_room_to_spare_keeps_the_buckets_that_it_has_made_in_advance() -> None:
    shape = Shape(4, True, 12)
    memory = int(costs_of(shape).worker_memory([(0, 2, 4)])) + (1 << 19)
    script = Script(scenario((0, *[1] * 5), shape, LayoutConfig(2, 2, "1f1b"), steps=20, memory=memory), 0)
    script.until_event(events.Stepped, step=4)
    script.declare("join")
    script.run.add_host(1)
    script.until(lambda: script.run.hosts[-1].workers and script.run.hosts[-1].workers[0].trainer.replica._buckets)
    trainer = script.run.hosts[-1].workers[0].trainer
    assert trainer.stage is None
    in_advance = [held.bucket for held in trainer.replica._buckets]
    script.until(lambda: trainer.stage)
    assert trainer.stage._buckets == in_advance


def test_the_checks_notice_a_repair_from_overwritten_sums(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Attempt, "has_lost_sums", property(lambda _: False, lambda *_: None), raising=False)
    with pytest.raises(Violation):
        test_workers_with_no_room_for_the_totals_repair_a_step_until_their_all_reduce_begins(1)
