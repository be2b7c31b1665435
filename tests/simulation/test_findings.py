"""Bugs that the simulation found, each as the exact messages that show it. Unlike seeds, these never go stale."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

import pytest

from tests.simulation.arithmetic import Shape, reference
from tests.simulation.etcd import ElectionClient, Etcd
from tests.simulation.network import Network
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import World
from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator import commit
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import CleanUp, Effect, Emit, FindCheckpoint, Send
from unbroken.coordinator.election import Claim
from unbroken.coordinator.lease import Lease
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.step_log import StepLog
from unbroken.numerics.step_result import StepStats
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.layout import LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.plan.schedule import Pass, PassKind
from unbroken.worker.protocol import Outcome, WorkerProtocol

_SHAPE, _LAYOUT_CONFIG, _MEMORY = Shape(2, False, 4), LayoutConfig(stages=2), 1 << 30


def _state(step: int, *layer_states: str) -> m.StateHashes:
    return m.StateHashes(
        step, {layer_state: reference(_SHAPE)[step].digests[layer_state] for layer_state in layer_states}
    )


def _checkpoint(step: int) -> Manifest:
    return Manifest(step, _state(step, "0", "1").digests, (), {})


def unseen_for(seconds: dict[str, float], gone: Sequence[str] = ()) -> m.Sightings:
    """A host's table, with each worker in its first incarnation."""
    return m.Sightings(0.0, {worker: m.Sighting(0, worker in gone, -age) for worker, age in seconds.items()})


class CoordinatorHarness:
    """A newly elected coordinator of two stages, and workers that say what the test tells them to."""

    def __init__(self, vacancy: float = 0.0, term: int = 2) -> None:
        generation, process = m.first_generation(term, 0), events.Process("host", 1)
        config = CoordinatorConfig(
            _SHAPE.profile(9), _LAYOUT_CONFIG, Cadence(2), 5, _MEMORY, generation, process, vacancy=vacancy
        )
        self.machine = Coordinator(config)
        self.effects: list[Effect] = []
        self.writing: m.Writing | None = None
        self._serial = 0
        self.machine.found(None)
        self.machine.effects()

    def say(
        self,
        worker: str,
        answer: m.Inventory | m.Vote | m.Done | None,
        state_hashes: m.StateHashes,
        deaf: bool = False,
        silence: float = 0.0,
    ) -> None:
        self._serial += 1
        peer, seq = (
            m.Peer(worker, "host", 1, worker, _MEMORY),
            m.SequenceNumber(0, 0) if deaf else self.machine.command.seq,
        )
        health = (), (), "", False, silence
        self.machine.hear(m.Report(peer, self._serial, seq, answer, state_hashes, None, self.writing, *health))
        self.effects += self.machine.effects()

    def arrive(self, worker: str, state_hashes: m.StateHashes, last_workers: Sequence[str] = "") -> None:
        earlier = [WorkerSpec(name, _MEMORY) for name in last_workers]
        layout = Planner(_SHAPE.profile(9), _LAYOUT_CONFIG).plan(earlier).layout if last_workers else None
        self.say(worker, m.Inventory(None, None, m.RecentHistory(), layout), state_hashes)

    def hear_host(self, sightings: m.Sightings) -> None:
        stamp = m.Stamp(self.machine.config.generation, self.machine.membership.elapsed)
        self.machine.hear_host(m.HostHeartbeat("host", 0, m.SequenceNumber(0, 0), sightings=sightings, stamp=stamp))

    def events(self) -> list[type]:
        return [type(effect.event) for effect in self.effects if isinstance(effect, Emit)]


def test_a_checkpoint_that_is_committed_during_a_restore_takes_the_older_one_s_place() -> None:
    harness = CoordinatorHarness()
    harness.arrive("a", m.StateHashes())
    harness.arrive("b", m.StateHashes())
    harness.machine.found(_checkpoint(4))
    assert isinstance(harness.machine.command, m.Assign)
    harness.machine.checkpoint_committed(_checkpoint(6), 6)
    harness.say("a", m.Done(), _state(4, "0"))
    harness.say("b", m.Done(), _state(4, "1"))
    assert events.Restored not in harness.events()
    harness.arrive("a", _state(4, "0"))
    harness.arrive("b", _state(4, "1"))
    harness.machine.found(_checkpoint(6))
    assert harness.machine.command.step == 6


def test_a_checkpoint_that_a_rival_reports_during_a_restore_takes_the_older_one_s_place() -> None:
    harness = CoordinatorHarness()
    states = [(m.StateHashes(), m.StateHashes()), *((_state(step, "0"), _state(step, "1")) for step in (4, 6))]
    for step, before, after in zip((4, 6), states, states[1:], strict=False):
        for worker, state in zip("ab", before, strict=True):
            harness.arrive(worker, state)
        harness.machine.found(_checkpoint(step))
        for worker, state in zip("ab", after, strict=True):
            harness.say(worker, m.Done(), state)
        assert events.Restored not in harness.events()
        harness.machine.found(_checkpoint(6))
    emitted = [effect.event for effect in harness.machine.effects() if isinstance(effect, Emit)]
    assert [event.step for event in emitted if isinstance(event, events.Restored)] == [6]


def test_a_coordinator_that_met_a_newcomer_first_still_waits_for_the_holders() -> None:
    harness = CoordinatorHarness()
    harness.arrive("new", m.StateHashes())
    assert harness.events() == [events.Paused]
    harness.arrive("a", _state(3, "0"), last_workers="ab")
    assert not any(isinstance(effect, FindCheckpoint) for effect in harness.effects)
    harness.arrive("b", _state(3, "1"), last_workers="ab")
    assert isinstance(harness.machine.command, m.Assign)
    assert harness.machine.command.step == 3


def test_a_heartbeat_during_a_pause_does_not_go_through_all_workers(monkeypatch: pytest.MonkeyPatch) -> None:
    harness = CoordinatorHarness()
    harness.arrive("a", m.StateHashes())
    monkeypatch.setattr(commit, "agree", lambda *_, **__: pytest.fail("all workers' hashes were compared"))
    harness.arrive("a", m.StateHashes())


def test_a_worker_that_reports_but_hears_nothing_is_evicted_within_the_deadline() -> None:
    harness = CoordinatorHarness()
    for beat in range(10):
        harness.machine.tick(beat / 2, 0)
        harness.say("deaf", m.Done(), m.StateHashes(), deaf=True)
        harness.arrive("well", m.StateHashes())
    assert [e.event.worker for e in harness.effects if isinstance(e, Emit) and type(e.event) is events.Evicted] == [
        "deaf"
    ]


@pytest.mark.parametrize("reports", [True, False])
def test_a_coordinator_that_wakes_reads_the_waiting_reports_before_it_evicts_for_silence(reports: bool) -> None:
    harness = CoordinatorHarness()
    harness.arrive("quiet", m.StateHashes())
    for tick in range(38):
        harness.machine.tick(tick / 10, 0)
        harness.arrive("well", m.StateHashes())
    harness.machine.tick(5.2, 0)  # It was frozen for 1.5 s, of which 0.5 s count.
    if reports:
        harness.arrive("quiet", m.StateHashes())
    harness.machine.tick(5.3, 0)
    harness.arrive("well", m.StateHashes())
    assert (events.Evicted in harness.events()) == (not reports)


def test_a_coordinator_whose_claim_lapsed_doubts_its_leadership_although_no_rival_is_left() -> None:
    world = World(0, verbose=False)
    etcd = Etcd(world, Network(world))
    lease = Lease(ElectionClient(etcd, etcd), Claim(m.first_generation(2, 0), "here"), 5)
    assert lease.win(0)
    assert lease.possible_rival() == 0
    world.now += 10
    assert (lease.rival(), lease.possible_rival()) == (0, 2)


def _working(workers: str) -> CoordinatorHarness:
    """A run whose workers, one for each letter, compute step 4. The first half of them hold the first stage."""
    harness = CoordinatorHarness()
    layer_states = {worker: str(2 * place // len(workers)) for place, worker in enumerate(workers)}
    for worker, layer_state in layer_states.items():
        harness.arrive(worker, _state(3, layer_state), last_workers=workers)
    for worker in workers:
        harness.say(worker, m.Done(), _state(3, str(harness.machine.command.layout.stage_of(worker))))
    assert isinstance(harness.machine.command, m.Work)
    return harness


def test_nobody_is_suspected_for_the_coordinator_s_own_pause() -> None:
    harness = _working("abcd")
    harness.machine.tick(0, 0)
    harness.machine.tick(60, 0)
    for worker in "abc":
        harness.say(worker, None, harness.machine.membership.live[worker].state_hashes)
    harness.machine.tick(60.1, 0)
    assert isinstance(harness.machine.command, m.Work)


def test_an_evicted_worker_stays_out_while_it_hears_nothing() -> None:
    membership, peer = Membership(5), m.Peer("deaf", "host", 1, "deaf", _MEMORY)
    protocol = WorkerProtocol(peer)
    membership.hear(protocol.report(), needed=False)
    membership.evict("deaf", Eviction(Reason.SILENT))
    membership.now = 60
    assert not membership.hear(protocol.report(coordinator_silence=60), needed=True)
    assert membership.hear(protocol.report(coordinator_silence=0.1), needed=True)


@pytest.mark.parametrize("corrupt", [False, True])
def test_a_step_is_not_repaired_if_the_lost_worker_was_corrupt(corrupt: bool) -> None:
    harness = _working("abcdefgh")
    coordinator, generation = harness.machine, harness.machine.command.seq.generation
    layout = coordinator.balancer.layout
    if corrupt:
        coordinator.referee.found_corrupt("a", m.Problem("corrupt", "its state changed", generation))
    coordinator.closed(["a"])
    for worker in "bcdefgh":
        stage = layout.stage_of(worker)
        batches = [batch for batch, owner in enumerate(layout.owners(stage)) if owner == worker]
        done = tuple(Pass(stage, batch, kind) for batch in batches for kind in (PassKind.FORWARD, PassKind.BACKWARD))
        progress = m.Progress(4, generation, layout.cuts, done)
        harness.say(worker, m.Inventory(None, None, m.RecentHistory(), layout, progress), _state(3, str(stage)))
    assert (coordinator.command.repair is None) == corrupt


def test_a_suspected_worker_is_not_evicted_for_the_command_that_it_missed() -> None:
    membership, protocol = Membership(5), WorkerProtocol(m.Peer("a", "host", 1, "a", _MEMORY))
    membership.hear(protocol.report(), needed=False)
    membership.lags("a")
    membership.suspect("a")
    membership.now = 3.8
    membership.hear(protocol.report(), needed=False)
    assert membership.stalled() == {}


def test_a_learner_remembers_the_steps_that_the_history_lacks() -> None:
    harness = _working("ab")
    coordinator, learner = harness.machine, WorkerProtocol(m.Peer("new", "host", 1, "new", _MEMORY))

    def take_updates() -> None:
        for effect in harness.effects + coordinator.effects():
            if isinstance(effect, Send) and isinstance(effect.message, m.Learn):
                for task in learner.obey(effect.message):
                    learner.finished(task, Outcome(effect.message.state or m.StateHashes()))
        coordinator.hear(learner.report())

    take_updates()
    coordinator.admission.plan_ahead(coordinator.round.members, 3, coordinator.command.seq.generation)
    take_updates()
    for worker, layer_state in zip("ab", "01", strict=True):
        harness.say(
            worker, m.Vote(StepStats({}, {}, {layer_state: 1.0}, True, True, None), 0.1), _state(3, layer_state)
        )
    for worker, layer_state in zip("ab", "01", strict=True):
        harness.say(worker, None, _state(4, layer_state))
    take_updates()
    state_hashes = learner.report().state_hashes
    [check] = learner.obey(m.Quiesce(m.SequenceNumber(m.first_generation(3, 0), 0), m.RecentHistory(), (), ()))
    learner.finished(check, Outcome(state_hashes))
    assert [event.step for event in learner.report().answer.history.steps] == [state_hashes.step] == [4]


def _working_dp_groups_of_two(closing: bool = False) -> tuple[CoordinatorHarness, dict[str, str]]:
    """Two stages of two workers each, after step 2. Also returns the layer state that each worker holds."""
    harness, layer_states = CoordinatorHarness(), {"a": "0", "b": "0", "c": "1", "d": "1"}
    for worker, layer_state in layer_states.items():
        harness.arrive(worker, _state(2, layer_state), last_workers="abcd")
    command = harness.machine.command
    assert isinstance(command, m.Assign)
    layer_states = {worker: str(command.layout.stage_of(worker)) for worker in layer_states}
    harness.machine.stop.closing = closing
    for worker, layer_state in layer_states.items():
        harness.say(worker, m.Done(), _state(2, layer_state))
    return harness, layer_states


@pytest.mark.parametrize("decided", [False, True])
def test_the_only_witness_of_an_unchecked_update_is_not_suspected(decided: bool) -> None:
    harness, layer_states = _working_dp_groups_of_two()
    for worker, layer_state in layer_states.items() if decided else ():
        harness.say(
            worker, m.Vote(StepStats({}, {}, {layer_state: 1.0}, True, True, None), 1.0), _state(2, layer_state)
        )
    for tick in range(20):
        harness.machine.tick(tick / 10, 0)
        for worker in "abc":
            harness.say(worker, None, _state(3 if decided else 2, layer_states[worker]))
    assert harness.machine.membership.suspected == (set() if decided else {"d"})


@pytest.mark.parametrize("pause", range(10, 60, 3))
def test_reports_that_wait_while_the_coordinator_plans_are_not_taken_for_silence(pause: int) -> None:
    """`pause` is in hundredths of a second. The workers report in turn, each as seldom as a healthy one may."""
    harness, layer_states = _working_dp_groups_of_two()
    command, waiting = harness.machine.command, []
    for time in range(200):
        waiting += [worker for place, worker in enumerate(layer_states) if time % 17 == 4 * place]
        if not 50 < time < 50 + pause:
            harness.machine.tick(time / 100, 0)
            while waiting:
                harness.say(worker := waiting.pop(), None, _state(2, layer_states[worker]))
    assert harness.machine.command is command


def test_a_long_checkpoint_outlasts_a_suspected_writer_but_not_an_evicted_one() -> None:
    harness, layer_states = _working_dp_groups_of_two()
    checkpoint = harness.machine.checkpointing.checkpoint
    assert checkpoint is not None
    harness.writing = m.Writing(checkpoint.seq)
    for tick in range(150):
        harness.machine.tick(tick / 10, 0)
        for worker in "abcd" if tick < 80 else "abc":
            harness.say(worker, None, _state(2, layer_states[worker]))
        if tick == 100:
            assert (
                harness.machine.membership.suspected == {"d"} and harness.machine.checkpointing.checkpoint is checkpoint
            )
    assert "d" not in harness.machine.membership.live and harness.machine.checkpointing.checkpoint is None


@pytest.mark.parametrize("asks", [0, 1], ids=["still failing", "has written again"])
def test_a_writer_s_trouble_is_warned_of_only_if_a_checkpoint_goes_without_it(asks: int) -> None:
    """A request that was pending during a freeze times out when its worker wakes, although the store is healthy."""
    harness, layer_states = _working_dp_groups_of_two()
    checkpoint = harness.machine.checkpointing.checkpoint
    assert checkpoint is not None
    harness.machine.checkpointing.abandon()
    harness.writing = m.Writing(checkpoint.seq, trouble="The store does not answer.")
    harness.say("d", None, _state(2, layer_states["d"]))
    assert events.Warned not in harness.events()
    for worker, layer_state in layer_states.items():
        harness.writing = (
            m.Writing(checkpoint.seq, trouble="The store does not answer.", asks=asks) if worker == "d" else None
        )
        harness.say(
            worker, m.Vote(StepStats({}, {}, {layer_state: 1.0}, True, True, None), 1.0), _state(2, layer_state)
        )
    assert isinstance(command := harness.machine.command, m.Work) and command.cannot_write == ("d",)
    harness.say("d", None, _state(2, layer_states["d"]))
    assert (events.Warned in harness.events()) == (not asks)


def test_a_checkpoint_that_follows_a_lost_writer_looks_again_for_its_late_shards() -> None:
    machine = Coordinator(replace(CoordinatorHarness().machine.config, cadence=Cadence(1), generation=1))
    checkpointing, clock, looks = machine.checkpointing, machine.membership, []
    clock.now = 100
    checkpointing.start_if_due(1, False, m.SequenceNumber(2, 1), "ab")
    checkpointing.lose("b")
    clock.now = 101
    checkpointing.start_if_due(2, False, seq := m.SequenceNumber(3, 1), "a")
    checkpointing.hear("a", m.Writing(seq, asks=1), cannot_write=False)
    for clock.now in range(101, 131):
        if checkpointing.clean_up_if_due():
            looks.append(clock.now)
            checkpointing.cleaned_up(seq, None)
    assert max(later - earlier for earlier, later in pairwise([101, *looks, 130])) < 5


def test_the_last_checkpoint_goes_on_after_an_outage_that_troubled_all_its_writers() -> None:
    """A writer goes on reporting its error until it has written a shard, for which it needs a permit."""
    harness, layer_states = _working_dp_groups_of_two(closing=True)
    checkpoint = harness.machine.checkpointing.checkpoint
    assert checkpoint is not None
    for tick in range(200):
        harness.machine.tick(tick / 10, 0)
        harness.writing = m.Writing(checkpoint.seq, trouble="The store is away.", asks=int(tick >= 180))
        for worker, layer_state in layer_states.items():
            harness.say(worker, m.Done(), _state(2, layer_state))
        if any(isinstance(effect, CleanUp) and effect.seq == checkpoint.seq for effect in harness.effects):
            harness.machine.cleaned_up(checkpoint.seq, None if tick >= 180 else StoreError("The store is away."))
            harness.effects.clear()
        if tick < 180:
            harness.machine.store_failed(StoreError("The store is away."))
    assert harness.machine.checkpointing.checkpoint is checkpoint and checkpoint.opened_at is not None


@pytest.mark.parametrize("cut", [False, True])
def test_one_of_a_dp_group_of_two_that_votes_and_hears_no_more_is_suspected(cut: bool) -> None:
    """A vote still gets out when only incoming traffic is cut. After a decision all would wait for an eviction."""
    harness, layer_states = _working_dp_groups_of_two()
    votes = {
        worker: m.Vote(StepStats({}, {}, {layer_state: 1.0}, True, True, None), 1.0)
        for worker, layer_state in layer_states.items()
    }
    for worker, layer_state in layer_states.items():
        harness.say(worker, votes[worker], _state(2, layer_state), silence=0.2)
    assert not harness.machine.log.decisions
    for tick in range(1, 8):
        harness.machine.tick(tick / 10, 0)
        for worker in "abc" if cut else "abcd":
            harness.say(
                worker,
                votes[worker] if harness.machine.command.seq.number == 2 else None,
                _state(2, layer_states[worker]),
            )
        if cut and tick == 1:
            harness.say("d", votes["d"], _state(2, layer_states["d"]), silence=0.3)
    assert harness.machine.membership.suspected == ({"d"} if cut else set())
    assert bool(harness.machine.log.decisions) != cut


def test_dissent_about_a_freshly_built_model_has_everyone_build_again() -> None:
    harness, workers = CoordinatorHarness(), "abcdef"
    harness.machine.expect(len(workers))
    for worker in workers:
        harness.arrive(worker, m.StateHashes())
    harness.machine.found(None)
    command = harness.machine.command
    assert isinstance(command, m.Assign)
    odd = max(command.layout.dp_groups, key=len)[0]
    for worker in workers:
        built = _state(int(worker == odd), str(command.layout.stage_of(worker)))
        harness.say(worker, m.Done(), m.StateHashes(0, built.digests))
    assert isinstance(harness.machine.command, m.Quiesce)
    assert harness.machine.command.discard == tuple(workers)


def test_a_paused_coordinator_finds_out_that_a_rival_has_finished_the_run() -> None:
    harness = CoordinatorHarness()
    for tick in range(300):
        harness.machine.tick(tick / 10, 0)
        harness.arrive("a", _state(2, "0"), last_workers="ab")
    assert harness.machine.commit.paused
    assert FindCheckpoint() in harness.effects
    harness.machine.found(Manifest(9, {}, (), {}))
    assert isinstance(harness.machine.ended, events.Finished)


@pytest.mark.parametrize("complete", [False, True])
def test_the_silence_of_the_absent_counts_from_when_the_last_coordinator_s_began(complete: bool) -> None:
    harness, layer_states = CoordinatorHarness(vacancy=2.5), {"a": "0", "b": "1" if complete else "0"}
    for tick in range(25):
        harness.machine.tick(tick / 10, 0)
        for worker, layer_state in layer_states.items():
            if harness.machine.round.is_quiesce:
                harness.arrive(worker, _state(3, layer_state), last_workers="abc")
            else:
                harness.say(worker, None, _state(3, layer_state))
        if tick == 10:
            assert events.Evicted not in harness.events()
            assert isinstance(harness.machine.command, m.Assign) == complete
    assert harness.events().count(events.Evicted) == 1


@pytest.mark.parametrize(("absent", "waits"), [(["x-0-0", "x-1-0"], False), (["x-0-0", "y-0-0"], True)])
def test_the_successor_of_a_silent_coordinator_hardly_waits_for_one_host(absent: list[str], waits: bool) -> None:
    harness, last_workers = CoordinatorHarness(vacancy=1.5), ["a-0-0", "b-0-0", *absent]
    for worker, layer_state in zip(last_workers, "01", strict=False):
        harness.arrive(worker, _state(3, layer_state), last_workers=last_workers)
    for tick in range(4):
        harness.machine.tick(tick / 10, 0)
    assert harness.machine.round.is_quiesce == waits
    assert not harness.machine.membership.evictions.announced


@pytest.mark.parametrize("returns", [False, True])
def test_at_the_end_a_suspected_worker_is_reported_only_if_it_stays_silent(returns: bool) -> None:
    harness, layer_states = _working_dp_groups_of_two()
    for tick in range(100):
        harness.machine.tick(tick / 20, 0)
        for worker in "abcd" if returns and tick > 40 else "abc":
            harness.say(worker, None, _state(2, layer_states[worker]))
        if tick == 20:
            assert harness.machine.membership.suspected == {"d"}
            harness.machine.checkpoint_committed(_checkpoint(9), 9)
    assert harness.events() == [events.LaidOut, events.Saved, *[events.Evicted] * (not returns), events.Finished]


def _told_to_a_successor(old: CoordinatorHarness, vacancy: float = 0.0) -> m.Sightings:
    """What a host tells a successor, if the old coordinator has assigned a layout without "d"."""
    assert "d" not in old.machine.command.layout.workers and events.Evicted not in old.events()
    return old.machine.membership.sightings.copy(old.machine.membership.elapsed + vacancy)


def _first_eviction(new: CoordinatorHarness, sightings: m.Sightings, present: str, seconds: float = 5) -> float | None:
    """When the successor evicts "d". The `present` workers keep reporting, and know of no layout with "d"."""
    new.hear_host(sightings)
    for tick in range(round(20 * seconds)):
        new.machine.tick(tick / 20, 0)
        for worker in present:
            held = _state(2, "0" if worker == "a" else "1")
            new.arrive(worker, held) if new.machine.round.is_quiesce else new.say(worker, None, held)
        assert new.machine.membership.evictions.announced.isdisjoint(present)
        if "d" in new.machine.membership.evictions.announced:
            return tick / 20
    return None


@pytest.mark.parametrize("present", ["abc", "ab", "a", "abcd", "dabc", "ad"])
def test_a_successor_evicts_a_worker_that_the_last_coordinator_had_only_suspected(present: str) -> None:
    old, layer_states = _working_dp_groups_of_two()
    for tick in range(21):
        old.machine.tick(tick / 20, 0)
        for worker in "abc":
            old.say(worker, None, _state(2, layer_states[worker]))
    for worker in "abc":
        old.say(worker, m.Inventory(None, None, m.RecentHistory(), None), _state(2, layer_states[worker]))
    evicted = _first_eviction(CoordinatorHarness(term=3), _told_to_a_successor(old, vacancy=0.5), present)
    assert evicted is None if "d" in present else 4 <= 1 + 0.5 + evicted < 4.2


@pytest.mark.parametrize("successors", [1, 2, 3])
def test_no_successor_starts_the_wait_anew_for_a_worker_that_never_reported_to_the_first(successors: int) -> None:
    sightings = unseen_for(dict.fromkeys("abcd", 0.5))
    for term in range(2, 2 + successors):
        old = CoordinatorHarness(term=term)
        assert _first_eviction(old, sightings, "abc", seconds=1) is None
        sightings = _told_to_a_successor(old)
    assert 4 <= 0.5 + 0.95 * successors + _first_eviction(CoordinatorHarness(term=9), sightings, "abc") < 4.3


@pytest.mark.parametrize("order", ["sa", "as"])
def test_a_successor_goes_by_the_latest_sightings_whichever_host_reports_first(order: str) -> None:
    """Host s has been frozen since before x was evicted, and before d fell silent."""
    harness = CoordinatorHarness()
    tables = {
        "s": unseen_for(dict.fromkeys("abdsx", 20)),
        "a": unseen_for({"a": 0, "b": 0, "s": 0, "d": 3.3, "x": 9}, gone="x"),
    }
    harness.hear_host(tables[order[0]])
    assert _first_eviction(harness, tables[order[1]], "abs") < 1.2
    for tick in range(25, 100):
        harness.machine.tick(tick / 20, 0)
        for worker in "abs":
            harness.say(worker, None, m.StateHashes())
    assert harness.machine.membership.evictions.announced == {"d"}


@pytest.mark.parametrize("order", ["sab", "abs"])
def test_a_successor_does_not_report_a_step_that_only_an_idle_worker_takes_for_unrecorded(order: str) -> None:
    log = StepLog(_SHAPE.profile(9).order)
    old, new = (events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0) for step in (1, 5))
    for worker in order:
        log.learn(
            m.Inventory(None, None, m.RecentHistory((old,), 0) if worker == "s" else m.RecentHistory((new,), 4), None)
        )
    assert [event.step for event in log.publish(m.StateHashes(5), 0)] == [5]


def test_a_frozen_worker_s_passes_are_not_kept_beside_those_of_the_replica_that_ran_them_again() -> None:
    """The frozen worker had rejoined, and the coordinator died before either worker heard of the new layout."""
    harness, last_workers = CoordinatorHarness(), "abcdefgh"
    layout = (
        Planner(_SHAPE.profile(9), _LAYOUT_CONFIG).plan([WorkerSpec(name, _MEMORY) for name in last_workers]).layout
    )
    frozen, replica = layout.owners(0)[0], layout.dp_groups[0][-1]
    for worker in last_workers:
        stage = layout.stage_of(worker)
        shares = (worker, frozen) if worker == replica else (worker,)
        batches = [batch for batch, owner in enumerate(layout.owners(stage)) if owner in shares]
        done = tuple(Pass(stage, batch, kind) for batch in batches for kind in (PassKind.FORWARD, PassKind.BACKWARD))
        progress = m.Progress(4, 1 if worker == frozen else 2, layout.cuts, done)
        harness.say(worker, m.Inventory(None, None, m.RecentHistory(), layout, progress), _state(3, str(stage)))
    assert set(harness.machine.command.repair.resuming) == set(last_workers) - {frozen}


def test_a_call_that_crashes_all_for_good_fails_the_job_before_their_connections_are_seen_to_close() -> None:
    harness, slots = CoordinatorHarness(), [f"h-{number}" for number in range(6)]
    for slot in slots:
        harness.arrive(f"{slot}-0", m.StateHashes())
    for slot in slots:
        harness.machine.incident(m.Incident(slot, "a layer", 1, 0, True))
    assert isinstance(harness.machine.ended, events.Failed)


def test_an_absent_worker_is_evicted_as_soon_as_its_host_confirms_its_death() -> None:
    harness, last_workers = CoordinatorHarness(vacancy=2.0), ["h-0-0", "h-1-0", "h-2-0"]
    for tick in range(10):
        harness.machine.tick(tick / 10, 0)
        for worker, layer_state in zip(last_workers, "01", strict=False):
            if harness.machine.round.is_quiesce:
                harness.arrive(worker, _state(3, layer_state), last_workers=last_workers)
    assert isinstance(harness.machine.command, m.Assign) and events.Evicted not in harness.events()
    pulse = m.Pulse("h", dict.fromkeys(last_workers[:2], 0.0))
    harness.machine.hear_host(m.HostHeartbeat("h", 2, m.SequenceNumber(0, 0), pulse=pulse))
    harness.machine.tick(1.1, 0)
    harness.effects += harness.machine.effects()
    assert harness.events().count(events.Evicted) == 1


@pytest.mark.parametrize("seed", JITTERS)
def test_a_flip_after_the_quiesce_is_not_blamed_on_the_workers_that_are_given_the_state(seed: int) -> None:
    script = Script(scenario((1,), Shape(4, False, 6), LayoutConfig(1, 1), steps=12), seed)
    script.until_event(events.Saved)
    script.declare("join", "flip_bit")
    script.run.add_host(3)
    script.run.hosts[1].start_workers()
    script.until(lambda: script.commands(m.Assign)[-1].transfers)
    script.run.workers["h0-0-0"].trainer.flip()
    script.finish()
    assert script.evicted() == {"h0-0-0"}
