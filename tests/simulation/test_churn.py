"""A checkpoint outlives its writers and its coordinator. In these simulated runs, each worker's uploads are slow."""

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.host import Host
from tests.simulation.script import JITTERS, Script, is_grant, scenario
from tests.simulation.store import WorkerClient
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import catalog, shards
from unbroken.checkpoint.attempts import remember_keep
from unbroken.checkpoint.held_shards import HeldShards
from unbroken.comm.settings import KEPT, Cadence
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.effects import Send
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)
_SHARDS_EACH, _TENSOR_BYTES = 6, 8


class SlowRun(Script):
    """Each host has one worker, which needs `seconds` for its share. It begins once the first shard is permitted."""

    def __init__(self, seed: int, patch: Callable[..., None], hosts: int, seconds: float, stages: int = 1) -> None:
        def request(client: WorkerClient, method: str, *arguments: Any) -> object:
            if method == "put" and arguments[0].endswith(".safetensors"):
                self.world.sleep(seconds / _SHARDS_EACH)
            return real(client, method, *arguments)

        real = WorkerClient._request
        patch(WorkerClient, "_request", request)
        patch(shards, "SHARD_BYTES", _TENSOR_BYTES)
        patch(shards, "_SMALL_SHARE", 1)
        shape = Shape(hosts * _SHARDS_EACH // 2, False, 2 * hosts)  # A layer has two tensors.
        changes = {"cadence": Cadence(seconds=20), "steps": 10**5, "memory": 1 << 40}
        super().__init__(scenario((1,) * hosts, shape, LayoutConfig(stages, stages), **changes), seed)
        self.declare("slow_store", "kill_host", "kill_coordinator", "join", "freeze_worker", "stop_all")
        self.until_effect(lambda effect: isinstance(effect, Send) and is_grant(effect.message))
        self.first_step = self.leader.machine.checkpointing.checkpoint.step

    def replace(self, host: Host) -> None:
        host.kill()
        self.run.add_host(1)

    def first_manifest_paths(self) -> set[str]:
        """Waits for the first checkpoint, which must be that of the first attempt."""
        self.until(lambda: self.events(events.Saved), within=300)
        assert self.events(events.Saved)[0].step == self.first_step
        return {shard.path for shard in catalog.read_manifest(self.run.storage.files, self.first_step).shards}

    def stored(self, host: Host | None = None) -> set[str]:
        return {path for path in self.run.storage.files.list("saves") if not host or f"-{host.name}-" in path}

    def churn(self, every: float, rounds: int, oldest_first: bool = True) -> float:
        """Replaces a third of the hosts at a time. Returns the longest time without a new checkpoint."""
        began = self.leader.machine.out.wall
        for _ in range(rounds):
            self.wait(every)
            hosts = [host for host in self.run.hosts if host.alive]
            count = len(hosts) // 3
            for host in hosts[:count] if oldest_first else self.world.random.sample(hosts, count):
                self.replace(host)
        times = [began, *(event.time for event in self.events(events.Saved)), began + every * rounds]
        return max(later - earlier for earlier, later in pairwise(times))


def test_a_lost_writer_s_shards_are_kept_and_its_peers_write_the_rest(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=12)
    run.wait(5)
    (lost := run.run.hosts[2]).kill()
    written = run.stored(lost)
    assert 0 < len(written) < _SHARDS_EACH and written <= run.first_manifest_paths()
    assert not run.events(events.Restored) and run.events(events.Stepped)[-1].step > run.first_step + 5


def test_a_successor_finishes_the_checkpoint_of_a_lost_coordinator(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=24)
    run.wait(10)
    (lost := run.run.hosts[0]).kill()
    written = run.stored()
    assert written & run.stored(lost) and written <= run.first_manifest_paths() and len(run.run.leaders) > 1


def test_a_checkpoint_outlives_every_worker_that_began_it(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=90)
    for host in reversed(first := list(run.run.hosts)):
        run.wait(12)
        run.replace(host)
    assert not run.events(events.Saved) and not any(host.alive for host in first) and run.first_manifest_paths()


def test_a_frozen_writer_holds_up_no_checkpoint_and_may_come_back_to_it(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=24)
    run.wait(5)
    (frozen := run.run.hosts[2].workers[0]).freeze()
    run.wait(0.7 * DEADLINE)
    written = run.stored(run.run.hosts[2])
    frozen.thaw()
    assert {path for path in run.first_manifest_paths() if frozen.name in path} > written


def test_a_stop_does_not_wait_for_an_older_checkpoint_that_has_lost_writers(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=12)
    run.wait(1)
    run.run.hosts[2].kill()
    run.wait(3)
    for host in run.run.hosts[:2]:
        host.stop()
    run.until(lambda: run.events(events.Saved))
    assert run.events(events.Saved)[0].step == run.events(events.Stepped)[-1].step > run.first_step


def test_the_run_saves_every_90_seconds_while_a_third_of_its_hosts_go_every_20(seed: int, monkeypatch: Any) -> None:
    run = SlowRun(seed, monkeypatch.setattr, hosts=9, seconds=30)
    assert run.churn(every=20, rounds=9) <= 90


@pytest.mark.parametrize(("step_seconds", "batches"), [(1, 1), (3, 2)])
def test_hosts_that_are_replaced_together_work_within_two_steps(seed: int, step_seconds: float, batches: int) -> None:
    """They start a fifth of a step apart. If steps are long, a second quiesce costs less than waiting for the last."""
    shape, hosts = Shape(6, False, 36), (0, *[1] * 9)
    script = Script(scenario(hosts, shape, LayoutConfig(1, 1), step_seconds, steps=10**5, cadence=Cadence(50)), seed)
    script.declare("kill_host", "join")
    for first in (1, 4, 7):
        script.wait(10)
        for host in script.run.hosts[first : first + 3]:
            host.kill()
        script.wait(10)
        known, ready_at = len(script.events(events.LaidOut)), script.leader.machine.out.wall
        limit = ready_at + 2 * script.events(events.Stepped)[-1].seconds
        for _ in range(3):
            script.run.add_host(1)
            script.run.hosts[-1].start_workers()
            script.wait(step_seconds / 5)
        script.until(lambda: len(script.events(events.LaidOut)[-1].workers) == 9)
        layouts = script.events(events.LaidOut)[known:]
        assert layouts[-1].time <= limit and len(layouts) <= batches


def test_a_run_warns_that_a_save_is_overdue_although_each_attempt_is_young(seed: int, monkeypatch: Any) -> None:
    """No worker has room for copies, so each lost writer ends an attempt."""
    monkeypatch.setattr(HeldShards, "_has_room_for", lambda *_: False)
    monkeypatch.setattr(Checkpointing, "reinforce", lambda *_: None)
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=60)
    run.churn(every=3 * DEADLINE, rounds=5)
    warnings = [event.message for event in run.events(events.Warned) if "has been due for" in event.message]
    assert not run.events(events.Saved) and len(warnings) >= 2


def test_checkpoints_outlive_their_writers_in_a_store_that_refuses_deletes(seed: int, monkeypatch: Any) -> None:
    """The capacity check lets the store overflow only for an attempt whose clean-up has failed."""
    run = SlowRun(seed, monkeypatch.setattr, hosts=3, seconds=12)
    run.declare("refuse_deletes")
    run.run.storage.deletes = False
    run.churn(every=25, rounds=8)
    assert run.world.paths["saved in a store that cannot be cleaned up"] and len(run.events(events.Saved)) > KEPT + 1


def test_a_spared_writer_counts_as_able_again_before_the_checkpoint_ends(seed: int, monkeypatch: Any) -> None:
    """A coordinator that loses the store needs such a worker, to step down for its host or to borrow its store."""
    run = SlowRun(seed, monkeypatch.setattr, hosts=2, seconds=12)
    run.declare("lose_store")
    heal, checkpointing = run.cut(["h1"], ["store"]), run.leader.machine.checkpointing
    run.until(lambda: checkpointing.checkpoint.spared)
    heal()
    run.wait(DEADLINE)
    assert not checkpointing.unable and not run.events(events.Saved) and run.first_manifest_paths()


def test_every_nth_step_is_saved_although_a_writer_or_the_coordinator_dies_each_time(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tests.simulation.coordinator.CoordinatorConfig", partial(CoordinatorConfig, keep_every=5))
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2), cadence=Cadence(2)), seed)
    script.declare("kill_worker", "kill_coordinator", "slow_store")
    script.run.storage.latency = 0.3
    for step in range(5, 30, 5):
        script.until_event(events.Stepped, step=step)
        (script.leader if step % 10 else script.world.random.choice(script.dp_groups())[0]).kill()
    script.finish()
    assert {saved.step for saved in script.events(events.Saved)} >= set(range(5, 31, 5))


def test_so_it_is_if_only_the_ledger_has_the_flag(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """A new coordinator trains on before it has read the ledger."""
    monkeypatch.setattr("tests.simulation.checks.capacity.KEPT", KEPT + 6)  # The permanent ones need room too.
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2), cadence=Cadence(1000)), seed)
    script.declare("kill_coordinator", "slow_store")
    remember_keep(script.run.storage.files, None, every=5)
    script.run.storage.latency = 0.3
    for step in (7, 18):
        script.until_event(events.Stepped, step=step)
        script.leader.kill()
    script.finish()
    assert {saved.step for saved in script.events(events.Saved)} >= set(range(5, 31, 5))
