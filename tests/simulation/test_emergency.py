"""Workers save a stop by themselves, but only a whole state whose update has its evidence, and only unfenced."""

from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.manifest import folder, shard_prefix
from unbroken.checkpoint.records.logs import read_terms
from unbroken.checkpoint.store import NoRoom
from unbroken.checkpoint.store.timeouts import RepeatingStore
from unbroken.comm import messages as m
from unbroken.comm.settings import KEPT, Cadence
from unbroken.coordinator.effects import Send
from unbroken.observe.history_checks import check_no_rollback
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.earlier_state import EarlierState
from unbroken.worker.loading import LayoutLoader

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def _training(seed: int, hosts: tuple[int, ...], stages: int) -> Script:
    """A run at step 4, with no checkpoint. Its coordinator's host has no workers."""
    layout = LayoutConfig(stages, stages, "1f1b")
    script = Script(scenario((0, *hosts), Shape(4, False, 6), layout, cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=4)
    script.declare("kill_coordinator", "kill_host", "partition", "leave")
    return script


def _lose_the_coordinator(script: Script) -> None:
    """For good, since etcd goes too."""
    script.cut(["etcd"], [host.name for host in script.run.hosts])
    script.leader.kill()


def _lose_it_once_step_5_is_decided(script: Script, but: Worker | None = None) -> None:
    """All workers `but` one apply the step. The coordinator never hears their hashes."""
    script.until_effect(lambda e: isinstance(e, Send) and isinstance(e.message, m.Work) and e.message.decision)
    script.cut(script.run.workers, [script.leader.name], both_ways=False)
    if but:
        but.misses_commands = True
    others = [worker for worker in script.run.workers.values() if worker is not but]
    script.until(lambda: all(worker.trainer.replica.state_hashes.step == 5 for worker in others))
    _lose_the_coordinator(script)


def _stop(script: Script, *workers: Worker) -> list[int]:
    """Returns the steps that are then saved. The simulation's checks compare them with an uninterrupted run's."""
    for worker in workers or script.run.workers.values():
        worker.leave()
    script.wait(4 * DEADLINE)
    steps = catalog.saved_steps(script.run.storage.files)
    for step in steps:
        script.run.checks._check_history(step)
    return steps


@pytest.mark.parametrize("hosts", [(1, 1), (1, 1, 1, 1), (4,), (5, 5)], ids=str)
def test_a_step_that_was_never_reported_is_saved_with_its_history(seed: int, hosts: tuple[int, ...]) -> None:
    _lose_it_once_step_5_is_decided(script := _training(seed, hosts, 2))
    assert _stop(script) == [5] and script.events(events.Stepped)[-1].step == 4


@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_worker_that_has_missed_the_last_decision_finds_it_in_the_store(seed: int) -> None:
    script = _training(seed, (1, 1), 2)
    _lose_it_once_step_5_is_decided(script, but=script.dp_groups()[0][0])
    assert _stop(script) == [5]


def test_witnesses_save_the_reported_step_or_the_next_if_one_has_missed_the_last_decision(seed: int) -> None:
    """The one that is behind holds all of step 4, and may commit that first."""
    script = _training(seed, (1, 1), 2)
    _lose_it_once_step_5_is_decided(script, but=script.dp_groups()[0][0])
    assert _stop(script) in ([4], [5], [4, 5]) and script.events(events.Stepped)[-1].step == 4


def test_workers_that_stay_join_in_and_the_run_later_goes_on_from_there(seed: int) -> None:
    script = _training(seed, (1, 1), 2)
    (stays,), (leaves,) = script.dp_groups()
    _lose_it_once_step_5_is_decided(script, but=stays)
    assert _stop(script, leaves) == [5]
    leaves.kill()
    stays.misses_commands, script.run.network.cuts = False, []
    script.finish()
    assert [restored.step for restored in script.events(events.Restored)] == [5]


def test_a_replica_writes_the_share_of_one_that_lacks_the_store(seed: int) -> None:
    script = _training(seed, (1, 1, 1), 1)
    script.cut(["h1"], ["store"])
    _lose_it_once_step_5_is_decided(script)
    assert _stop(script) == [5]


@pytest.mark.parametrize("sound_replica", ["lives", "dies"])
@pytest.mark.parametrize("hosts", [(1, 1), (2, 1)], ids=str)
def test_an_update_of_two_machines_counts_only_with_the_hashes_of_both(
    seed: int, hosts: tuple[int, ...], sound_replica: str
) -> None:
    script = _training(seed, hosts, 1)
    script.declare("miscompute")
    _, wrong, sound = script.run.hosts
    for trainer in (worker.trainer for worker in wrong.workers):
        trainer.after_update = lambda trainer=trainer: trainer.spoil_update(1)
    _lose_it_once_step_5_is_decided(script)
    if sound_replica == "dies":
        sound.kill()
    assert _stop(script) == [4] and script.run.storage.files.list(folder(5))


def test_a_stop_just_after_a_tie_that_the_coordinator_has_seen_saves_the_step_before(seed: int) -> None:
    script = _training(seed, (1, 1), 1)
    script.declare("miscompute")
    (worker,) = script.run.hosts[1].workers
    worker.trainer.after_update = lambda: worker.trainer.spoil_update(1)
    script.until(script.evicted)
    assert _stop(script)[:1] == [4]


@pytest.mark.parametrize("stages", [1, 2])
@pytest.mark.parametrize("regained", [0, 1, 2])
def test_so_does_one_while_the_steps_before_the_tie_are_computed_again(seed: int, stages: int, regained: int) -> None:
    script = _training(seed, (1, 1) * stages, stages)
    script.declare("miscompute")
    worker, _ = script.dp_groups()[0]
    worker.trainer.miscomputes = True
    script.until(script.evicted)
    script.until_event(events.Restored)
    if regained:
        script.until_event(events.Stepped, step=regained)
    assert _stop(script)[-1:] == [4]


@pytest.mark.parametrize("has_a_copy", [True, False])
@pytest.mark.parametrize("stages", [1, 2])
def test_a_tie_in_the_last_step_of_a_stop_saves_the_step_before_if_it_has_a_copy(
    seed: int, stages: int, has_a_copy: bool
) -> None:
    script = _training(seed, (1, 1) * stages, stages)
    script.declare("miscompute")
    worker, other = script.dp_groups()[0]
    worker.trainer.after_update = lambda: worker.trainer.spoil_update(1)
    for one in () if has_a_copy else (worker, other):
        one.trainer.earlier_state.renew = lambda *_, one=one: one.trainer.earlier_state.drop()
    script.wait(0.5)
    saved = _stop(script)
    assert saved == [4] if has_a_copy else 5 not in saved
    assert script.evicted() >= {worker.name, other.name}


@pytest.mark.parametrize("wrong", [1, 2, 3])
def test_two_machines_outvote_a_third(seed: int, wrong: int) -> None:
    script = _training(seed, (1, 1, 1), 1)
    script.declare("miscompute")
    (worker,) = script.run.hosts[wrong].workers
    worker.trainer.after_update = lambda: worker.trainer.spoil_update(1)
    _lose_it_once_step_5_is_decided(script)
    assert _stop(script, worker) == [5]
    history = [event for term in read_terms(script.run.storage.files) for event in term]
    assert {event.worker for event in history if isinstance(event, events.Evicted) and event.outvoted} == {worker.name}


@pytest.mark.parametrize("flipped", [1, 2])
def test_a_replica_writes_the_shards_in_which_another_has_a_flipped_bit(seed: int, flipped: int) -> None:
    script = _training(seed, (1, 1), 1)
    script.wait(0.1)
    _lose_the_coordinator(script)
    script.wait(DEADLINE)  # The workers have voted, and so have last checked their hashes.
    for layer_state in script.run.hosts[flipped].workers[0].trainer.model.layer_states.values():
        layer_state.moment ^= 1
    assert _stop(script) == [4]


def test_a_copy_that_changes_while_its_upload_waits_is_written_again(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    def flip_once_and_put(store: RepeatingStore, path: str, data: memoryview) -> object:
        if path.endswith(".safetensors") and not flipped:
            flipped.append(path)
            data[-1] ^= 1
        return put(store, path, data)

    script, put, flipped = _training(seed, (1, 1), 1), RepeatingStore.put, []
    monkeypatch.setattr(RepeatingStore, "put", flip_once_and_put)
    script.wait(0.1)
    _lose_the_coordinator(script)
    assert _stop(script) == [4] and flipped
    assert flipped[0] not in [shard.path for shard in catalog.read_manifest(script.run.storage.files, 4).shards]


@pytest.mark.parametrize("coordinator", ["lives", "dies"])
@pytest.mark.parametrize("stuck_stages", [1, 2])
def test_an_update_that_does_not_end_leaves_an_earlier_step_to_save(
    seed: int, stuck_stages: int, coordinator: str
) -> None:
    script = _training(seed, (4,), 2)
    stuck = [worker for group in script.dp_groups()[:stuck_stages] for worker in group]
    for worker in stuck:
        worker.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: all(worker._access.is_updating for worker in stuck))
    if coordinator == "dies":
        _lose_the_coordinator(script)
    assert _stop(script) == [4]


@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_worker_in_such_an_update_joins_in_although_it_is_not_stopped(seed: int) -> None:
    script = _training(seed, (1, 1), 2)
    (stuck,), (leaves,) = script.dp_groups()
    stuck.trainer.after_update = lambda: script.run.world.sleep(3600)
    script.until(lambda: stuck._access.is_updating and leaves.trainer.replica.state_hashes.step == 5)
    _lose_the_coordinator(script)
    assert _stop(script, leaves) == [4]


def test_no_stage_leaves_before_that_however_long_the_stop_may_take(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.worker.emergency._LONG_UPDATE", 0.5)  # As with ten times the --stop-timeout.
    test_an_update_that_does_not_end_leaves_an_earlier_step_to_save(seed, 1, "dies")


def test_without_room_on_the_disk_spare_memory_holds_that_step(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.worker.earlier_state._SMALL_BYTES", 0)
    monkeypatch.setattr("unbroken.checkpoint.spill.MIN_BYTES", 0)
    monkeypatch.setattr("unbroken.checkpoint.spill.free_bytes", lambda: 0)
    test_an_update_that_does_not_end_leaves_an_earlier_step_to_save(seed, 1, "lives")


def test_a_copy_in_memory_makes_way_for_a_new_layout(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.worker.earlier_state._SMALL_BYTES", 0)
    monkeypatch.setattr("unbroken.checkpoint.spill.free_bytes", lambda: 0)
    script, load, copies = _training(seed, (1, 1), 1), LayoutLoader.run, []
    stays, leaves = script.run.workers.values()
    earlier = stays.trainer.earlier_state
    assert earlier.copy
    monkeypatch.setattr(LayoutLoader, "run", lambda *given: copies.append(earlier.copy) or load(*given))
    script.declare("kill_worker")
    leaves.kill()
    script.until(lambda: copies)
    assert copies == [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/long-update-without-room-in-tmpdir.md")
def test_such_a_stop_saves_without_any_room(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    renew = EarlierState.renew
    monkeypatch.setattr(EarlierState, "renew", lambda self, replica, _: renew(self, replica, spare_memory=0))
    test_without_room_on_the_disk_spare_memory_holds_that_step(seed, monkeypatch)


def test_one_machine_suffices_once_it_has_heard_that_the_hashes_matched(seed: int) -> None:
    script = _training(seed, (1, 1), 1)
    script.wait(0.1)
    _lose_the_coordinator(script)
    script.run.hosts[2].kill()
    assert _stop(script) == [4]


@pytest.mark.parametrize(
    "change",
    [
        c.Doubt(0, 2, 5, "a host is wrong.", 0.0),
        c.GoBack(events.Started(0.0, "", 0, None, 30, True, 1)),
        c.Mismatch((events.Claim("h1-0-0", 1, 5, "update", "0", "another hash"),)),
    ],
    ids=lambda change: type(change).__name__,
)
def test_the_ledger_has_the_last_word(seed: int, change: c.Change) -> None:
    _lose_it_once_step_5_is_decided(script := _training(seed, (1, 1), 2))
    script.run.storage.files.changed = lambda _: None
    Ledger(script.run.storage.files).append(change)
    assert _stop(script) == ([4] if isinstance(change, c.Mismatch) else [])


def test_a_contribution_that_a_clean_up_has_removed_is_written_again(seed: int) -> None:
    script = _training(seed, (1, 1), 2)
    files, heal = script.run.storage.files, script.cut(["h2"], ["store"])
    _lose_it_once_step_5_is_decided(script)
    assert _stop(script) == [4] and files.list(folder(5))
    attempts.clean_up(Ledger(files), m.SequenceNumber(m.first_generation(9, 0), 0))
    assert not files.list(folder(5))
    heal()
    assert _stop(script) == [4, 5]


@pytest.mark.parametrize("held", ["whole", "half", "in doubt"])
@pytest.mark.parametrize("has_witnesses", [True, False])
def test_a_paused_run_that_stops_saves_only_a_whole_and_trusted_state(
    seed: int, held: str, has_witnesses: bool, request: pytest.FixtureRequest
) -> None:
    """A witness holds the other half too."""
    if not has_witnesses:
        request.getfixturevalue("no_room_for_witnesses")
    is_whole = held == "whole" or (held == "half" and has_witnesses)
    layout = LayoutConfig(2, 2, "1f1b" if held == "half" else "two-way")
    script = Script(scenario((0, 1, 1), Shape(4, False, 6), layout, cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=4)
    script.declare("kill_host", "leave")
    script.run.hosts[2].kill()
    script.until_event(events.Paused)
    (worker,) = script.run.hosts[1].workers
    if held == "in doubt":
        _lose_the_coordinator(script)
        worker.protocol.finding = m.Finding("a host is wrong.", 3, 4)
    assert _stop(script, worker) == [4] * is_whole == [saved.step for saved in script.events(events.Saved)]
    assert worker.dismissed == (held != "in doubt")


def test_a_stop_is_not_called_failed_while_a_frozen_worker_can_complete_it(seed: int) -> None:
    script = _training(seed, (3,), 2)
    script.declare("freeze_worker")
    script.wait(0.1)
    (frozen,), others = sorted(script.dp_groups(), key=len)
    frozen.freeze()
    script.leader.machine.stop.timeout = 30  # So the others have done their part before the eviction pauses the run.
    assert _stop(script, *others) == [] and all(worker.dismissed for worker in others)
    assert not any("could not save" in warning.message for warning in script.events(events.Warned))


@pytest.mark.usefixtures("with_and_without_witnesses")
def test_a_stop_saves_although_a_stage_s_only_worker_lacks_the_store(seed: int) -> None:
    script = _training(seed, (1, 1, 1), 2)
    (lone,) = min(script.dp_groups(), key=len)
    script.cut([m.machine_of(lone.name)], ["store"])
    assert _stop(script)[0] == 4  # The hosts then start new workers, which may save later steps.


def test_one_host_that_leaves_a_live_run_writes_nothing(seed: int) -> None:
    script = _training(seed, (1, 1, 1), 2)
    (lone,) = min(script.dp_groups(), key=len)
    assert _stop(script, lone) == [] and lone.dismissed and not script.run.storage.files.list("saves")
    assert not script.events(events.Restored)


def test_a_run_that_only_ever_saves_in_emergencies_does_not_fill_the_store(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in ("attempts", "retention"):
        monkeypatch.setattr(f"unbroken.checkpoint.{module}.DOUBT_STEPS", 2)
    script = _training(seed, (2,), 2)
    for step in range(5, 29, 3):
        script.until_event(events.Stepped, step=step)
        _lose_the_coordinator(script)
        steps = _stop(script, *script.run.hosts[-1].workers)
        assert steps[-1] == step and len(steps) <= KEPT + 1
        for host in (host for host in script.run.hosts if host.alive):
            host.kill()
        script.run.add_host(2)
    assert steps[0] == 5  # No worker knows how far back a late spot check may reach.


def _cut_off_worker_that_has_found_a_checkpoint(seed: int) -> tuple[Script, Worker, Callable[[], None]]:
    """The worker still reaches the store. The run has since saved later steps. The last result heals the cut."""
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1), steps=200), seed)
    script.until_event(events.Stepped, step=4)
    script.declare("partition", "kill_coordinator", "leave")
    worker, heal = script.run.workers["h3-0-0"], script.cut(["h3"], ["h0", "h1", "h2", "etcd"])
    script.until(lambda: worker.protocol.emergency)
    script.until(lambda: script.run.checks.saved > worker.protocol.emergency.step)
    return script, worker, heal


def test_a_successor_does_not_report_the_old_checkpoint_that_a_leaving_worker_names(seed: int) -> None:
    script, worker, heal = _cut_off_worker_that_has_found_a_checkpoint(seed)
    script.wait(0.2)
    script.leader.kill()
    heal()
    # The successor hears this worker before any other, and before the store.
    script.run.storage.latency, script.run.network.delays = 0.3, {"h1-0-0": 0.5, "h2-0-0": 0.5}
    worker.leave()
    script.elect(script.run.hosts[3])
    script.wait(1.0)
    script.run.storage.latency, script.run.network.delays = 0.01, {}
    script.wait(2 * DEADLINE)
    steps = [saved.step for saved in script.events(events.Saved)]
    assert steps == sorted(steps) and not list(check_no_rollback(read_terms(script.run.storage.files)))


def test_a_worker_that_trains_on_no_longer_names_the_checkpoint_that_it_had_found(seed: int) -> None:
    """Its reports would never again take the coordinator's short cut."""
    script, worker, heal = _cut_off_worker_that_has_found_a_checkpoint(seed)
    heal()
    script.until(lambda: worker in script.dp_groups()[0])
    script.wait(DEADLINE)
    assert worker.protocol.report().emergency is None


def _stop_as_processes_do(script: Script, seconds: float) -> list[int]:
    """Each worker exits as soon as it may, and at the latest after `seconds`."""
    workers, end = list(script.run.workers.values()), script.run.world.now + seconds
    for worker in workers:
        worker.leave()
    while script.run.world.now < end and any(worker.alive for worker in workers):
        script.wait(0.1)
        for worker in workers:
            if worker.alive and worker._emergency.may_exit(worker.protocol, worker._now() - worker._heard):
                worker.kill()
    return catalog.saved_steps(script.run.storage.files)


@pytest.mark.parametrize("delay", [1.0, 2.0])
@pytest.mark.parametrize("stages", [1, 2])
def test_no_worker_exits_in_the_middle_of_a_commit_to_a_slow_store(seed: int, stages: int, delay: float) -> None:
    _lose_it_once_step_5_is_decided(script := _training(seed, (1, 1), stages))
    Ledger(script.run.storage.files).append()  # As a real launch does.
    script.run.storage.delays = dict.fromkeys(script.run.workers, delay)
    assert _stop_as_processes_do(script, 59) == [5]


def test_small_layers_share_files_since_each_file_costs_a_request(seed: int) -> None:
    script = Script(scenario((0, 2), Shape(70, False, 2), LayoutConfig(1, 1), cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=1)
    script.declare("kill_coordinator", "partition", "leave")
    script.wait(0.1)
    _lose_the_coordinator(script)
    assert _stop(script) == [1]
    shards = catalog.read_manifest(script.run.storage.files, 1).shards
    assert sorted(int(name) for shard in shards for name in shard.tensors) == list(range(70)) and len(shards) == 8


def test_replicas_that_take_a_decision_from_the_store_also_record_the_step_before(seed: int) -> None:
    script = _training(seed, (1, 1, 1), 1)
    hears, *deaf = script.run.workers.values()
    script.cut(["h0"], ["store"])
    script.until_event(events.Stepped, step=5)
    script.until_effect(lambda e: isinstance(e, Send) and isinstance(e.message, m.Work) and e.message.decision)
    for worker in deaf:
        worker.misses_commands = True
    script.until(lambda: hears.trainer.replica.state_hashes.step == 6)
    _lose_the_coordinator(script)
    hears.leave()
    script.until(lambda: any("contribution" in path for path in script.run.storage.files.list("saves")))
    hears.kill()
    assert _stop(script, *deaf) == [6]
    history = [event for term in read_terms(script.run.storage.files) for event in term]
    assert {event.step for event in history if isinstance(event, events.Stepped)} == set(range(1, 7))


def test_a_worker_that_cannot_save_tells_its_host_why(seed: int) -> None:
    _lose_it_once_step_5_is_decided(script := _training(seed, (1,), 1))
    script.cut(["h1"], ["store"])
    assert _stop(script) == [] and script.run.workers["h1-0-0"]._emergency.obstacle == "The store is away."


@pytest.mark.parametrize("fifth", ["an unfinished attempt", "an earlier emergency checkpoint"])
def test_a_stop_saves_in_a_store_that_is_full_with_five_checkpoints(seed: int, fifth: str) -> None:
    script = Script(scenario((0, 2), Shape(4, False, 6), LayoutConfig(2, 2, "1f1b"), cadence=Cadence(3)), seed)
    files, put = script.run.storage.files, script.run.storage.files.put
    script.declare("kill_coordinator", "kill_host", "partition", "leave")

    def folders(*more: str) -> set[str]:
        return {path.split("/")[1] for path in (*files.list("saves"), *more)}

    def put_if_it_fits(path: str, data: bytes) -> None:
        if path.startswith("saves/") and len(folders(path)) > KEPT + 1:
            raise NoRoom("The store is full.")
        put(path, data)

    files.put = put_if_it_fits
    script.until_event(events.Stepped, step=13)
    _lose_the_coordinator(script)
    if fifth == "an unfinished attempt":
        earlier = script.commands(m.Work)[-3].seq
        files.data[f"{shard_prefix(13, earlier)}0.safetensors"] = b""
        script.run.network.cuts = []
    else:
        assert _stop(script)[-1] == 13
        script.run.hosts[1].kill()
        script.run.add_host(2)
    script.until_event(events.Stepped, step=14)
    _lose_the_coordinator(script)
    assert len(folders()) == KEPT + 1
    assert _stop(script, *script.run.hosts[-1].workers)[-1] == 14


@pytest.mark.parametrize(("dead_step", "fraction"), [(13, 0.3), (13, 0.7), (14, 0.5)])
def test_a_stop_saves_although_a_dead_attempt_leaves_room_for_only_some_of_its_shards(
    seed: int, dead_step: int, fraction: float
) -> None:
    script = Script(scenario((0, 2), Shape(4, False, 6), LayoutConfig(2, 2, "1f1b"), cadence=Cadence(3)), seed)
    files, put = script.run.storage.files, script.run.storage.files.put
    script.declare("kill_coordinator", "partition", "leave")
    script.until_event(events.Stepped, step=14)
    _lose_the_coordinator(script)

    def used_bytes() -> int:
        return sum(len(data) for path, data in files.data.items() if path.endswith(".safetensors"))

    def put_if_it_fits(path: str, data: bytes) -> None:
        if path.endswith(".safetensors") and used_bytes() + len(data) > (KEPT + 1.1) * checkpoint_bytes:
            raise NoRoom("The store is full.")
        put(path, data)

    checkpoint_bytes, files.put = used_bytes() / KEPT, put_if_it_fits
    seq = next(work.seq for work in script.commands(m.Work) if work.decision and work.decision.result.step == dead_step)
    files.data[f"{shard_prefix(dead_step, seq)}0.safetensors"] = bytes(int(fraction * checkpoint_bytes))
    assert _stop(script)[-1] == 14
