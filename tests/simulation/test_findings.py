"""What the simulation found, as transcripts. Unlike a seed, they outlive a change to the simulation."""

from collections.abc import Sequence
from itertools import pairwise, product

import pytest

from tests.simulation.etcd import Ballot, Etcd
from tests.simulation.network import Network
from tests.simulation.store import Files
from tests.simulation.symbols import Shape, reference
from tests.simulation.world import World
from unbroken import events
from unbroken.coordinator import phases
from unbroken.coordinator.effects import Effect, Emit, FindSave, Send, Tidy
from unbroken.coordinator.election import Claim
from unbroken.coordinator.ledger import Ledger
from unbroken.coordinator.machine import Charter, Coordinator
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.saving import Saving
from unbroken.coordinator.tenure import Tenure
from unbroken.exact.verdict import Tally
from unbroken.plan.planner import Candidate, Planner
from unbroken.plan.schedule import Kind, Pass
from unbroken.plan.wishes import Wishes
from unbroken.saves import catalogue
from unbroken.saves.contract import StoreError
from unbroken.saves.manifest import Manifest, manifest_path
from unbroken.wire import messages as m
from unbroken.wire.settings import Cadence
from unbroken.worker.member import Member, Outcome

_SHAPE, _WISHES, _MEMORY = Shape(2, False, 4), Wishes(stages=2), 1 << 30


def _state(step: int, *parts: str) -> m.Holding:
    return m.Holding(step, {part: reference(_SHAPE)[step].digests[part] for part in parts})


def _save(step: int) -> Manifest:
    return Manifest(step, _state(step, "0", "1").digests, (), {})


class Desk:
    """A newly elected coordinator of two stages, and workers that say what the test tells them to."""

    def __init__(self, vacancy: float = 0.0) -> None:
        generation, process = m.first_generation(2, 0), events.Process("host", 1)
        charter = Charter(_SHAPE.facts(9), _WISHES, Cadence(2), 5, _MEMORY, generation, process, vacancy=vacancy)
        self.machine = Coordinator(charter)
        self.effects: list[Effect] = []
        self.writing: m.Writing | None = None
        self._serial = 0
        self.machine.found(None)
        self.machine.effects()

    def say(
        self,
        worker: str,
        answer: m.Inventory | m.Vote | m.Done | None,
        holding: m.Holding,
        deaf: bool = False,
        unspoken_to: float = 0.0,
    ) -> None:
        self._serial += 1
        peer, turn = m.Peer(worker, "host", 1, worker, _MEMORY), m.Turn(0, 0) if deaf else self.machine.order.turn
        health = (), (), "", False, unspoken_to
        self.machine.hear(m.Report(peer, self._serial, turn, answer, holding, None, self.writing, *health))
        self.effects += self.machine.effects()

    def arrive(self, worker: str, holding: m.Holding, team: Sequence[str] = "") -> None:
        earlier = [Candidate(name, _MEMORY) for name in team]
        layout = Planner(_SHAPE.facts(9), _WISHES).plan(earlier).layout if team else None
        self.say(worker, m.Inventory(None, None, m.News(), layout), holding)

    def events(self) -> list[type]:
        return [type(effect.event) for effect in self.effects if isinstance(effect, Emit)]


def test_a_save_that_is_sealed_during_a_restore_takes_the_older_one_s_place() -> None:
    desk = Desk()
    desk.arrive("a", m.Holding())
    desk.arrive("b", m.Holding())
    desk.machine.found(_save(4))
    assert isinstance(desk.machine.order, m.Assign)
    desk.machine.sealed(_save(6), 6)
    desk.say("a", m.Done(), _state(4, "0"))
    desk.say("b", m.Done(), _state(4, "1"))
    assert events.Restored not in desk.events()
    desk.arrive("a", _state(4, "0"))
    desk.arrive("b", _state(4, "1"))
    desk.machine.found(_save(6))
    assert desk.machine.order.step == 6


def test_a_coordinator_that_met_a_newcomer_first_still_waits_for_the_holders() -> None:
    desk = Desk()
    desk.arrive("new", m.Holding())
    assert desk.events() == [events.Paused]
    desk.arrive("a", _state(3, "0"), team="ab")
    assert not any(isinstance(effect, FindSave) for effect in desk.effects)
    desk.arrive("b", _state(3, "1"), team="ab")
    assert isinstance(desk.machine.order, m.Assign)
    assert desk.machine.order.step == 3


def test_a_heartbeat_during_a_pause_does_not_go_through_all_workers(monkeypatch: pytest.MonkeyPatch) -> None:
    desk = Desk()
    desk.arrive("a", m.Holding())
    monkeypatch.setattr(phases, "agree", lambda *_, **__: pytest.fail("every worker's holding was looked at"))
    desk.arrive("a", m.Holding())


def test_a_worker_that_reports_but_hears_nothing_is_evicted_within_the_deadline() -> None:
    desk = Desk()
    for beat in range(10):
        desk.machine.tick(beat / 2, 0)
        desk.say("deaf", m.Done(), m.Holding(), deaf=True)
        desk.arrive("well", m.Holding())
    assert [e.event.worker for e in desk.effects if isinstance(e, Emit) and type(e.event) is events.Evicted] == ["deaf"]


def test_a_seal_that_loses_to_a_manifest_which_is_then_cleared_away_is_no_damage() -> None:
    class Swept(Files):
        def create(self, path: str, data: bytes) -> bool:
            created = super().create(path, data)
            self.delete(path)
            return created

    store = Swept()
    store.data = {manifest_path(2): b"", manifest_path(8): b""}
    assert catalogue.seal(store, _save(2)) == 8


def test_a_coordinator_whose_claim_lapsed_doubts_its_office_although_no_rival_is_left() -> None:
    world = World(0, verbose=False)
    etcd = Etcd(world, Network(world))
    tenure = Tenure(Ballot(etcd, etcd), Claim(m.first_generation(2, 0), "here"), 5)
    assert tenure.win(0)
    assert tenure.doubt() == 0
    world.now += 10
    assert (tenure.rival(), tenure.doubt()) == (0, 2)


def _working(workers: str) -> Desk:
    """They compute step 4, and the first half of them hold the first stage."""
    desk = Desk()
    parts = {worker: str(2 * place // len(workers)) for place, worker in enumerate(workers)}
    for worker, part in parts.items():
        desk.arrive(worker, _state(3, part), team=workers)
    for worker in workers:
        desk.say(worker, m.Done(), _state(3, str(desk.machine.order.layout.stage_of(worker))))
    assert isinstance(desk.machine.order, m.Work)
    return desk


def test_nobody_is_gone_round_for_the_coordinator_s_own_pause() -> None:
    desk = _working("abcd")
    desk.machine.tick(0, 0)
    desk.machine.tick(60, 0)
    for worker in "abc":
        desk.say(worker, None, desk.machine.roster.live[worker].holding)
    desk.machine.tick(60.1, 0)
    assert isinstance(desk.machine.order, m.Work)


def test_an_evicted_worker_stays_out_while_it_hears_nothing() -> None:
    roster, peer = Roster(5), m.Peer("deaf", "host", 1, "deaf", _MEMORY)
    member = Member(peer)
    roster.hear(member.report(), needed=False)
    roster.evict("deaf", "silent")
    roster.now = 60
    assert not roster.hear(member.report(deaf=60), needed=True)
    assert roster.hear(member.report(deaf=0.1), needed=True)


@pytest.mark.parametrize("corrupt", [False, True])
def test_a_step_is_not_repaired_if_the_lost_worker_was_corrupt(corrupt: bool) -> None:
    desk = _working("abcdefgh")
    coordinator, generation = desk.machine, desk.machine.order.turn.generation
    layout = coordinator.placement.layout
    if corrupt:
        coordinator.note_corruption(["a"], "its state changed", generation)
    coordinator.closed(["a"])
    for worker in "bcdefgh":
        stage = layout.stage_of(worker)
        batches = [batch for batch, owner in enumerate(layout.owners(stage)) if owner == worker]
        done = tuple(Pass(stage, batch, kind) for batch in batches for kind in (Kind.FORWARD, Kind.BACKWARD))
        progress = m.Progress(4, generation, layout.cuts, done)
        desk.say(worker, m.Inventory(None, None, m.News(), layout, progress), _state(3, str(stage)))
    assert (coordinator.order.repair is None) == corrupt


def test_a_worker_that_was_gone_round_is_not_evicted_for_the_order_that_it_missed() -> None:
    roster, member = Roster(5), Member(m.Peer("a", "host", 1, "a", _MEMORY))
    roster.hear(member.report(), needed=False)
    roster.lags("a")
    roster.set_aside(["a"])
    roster.now = 3.8
    roster.hear(member.report(), needed=False)
    assert roster.stalled() == {}


def test_a_pupil_remembers_the_steps_that_the_history_lacks() -> None:
    desk = _working("ab")
    coordinator, pupil = desk.machine, Member(m.Peer("new", "host", 1, "new", _MEMORY))

    def take_lessons() -> None:
        for effect in desk.effects + coordinator.effects():
            if isinstance(effect, Send) and isinstance(effect.message, m.Learn):
                for task in pupil.obey(effect.message):
                    pupil.finished(task, Outcome(effect.message.state or m.Holding()))
        coordinator.hear(pupil.report())

    take_lessons()
    coordinator.look_ahead()
    take_lessons()
    for worker, part in zip("ab", "01", strict=True):
        desk.say(worker, m.Vote(Tally({}, {}, {part: 1.0}, True, True, None), 0.1), _state(3, part))
    for worker, part in zip("ab", "01", strict=True):
        desk.say(worker, None, _state(4, part))
    take_lessons()
    holding = pupil.report().holding
    [check] = pupil.obey(m.Halt(m.Turn(m.first_generation(3, 0), 0), m.News(), (), ()))
    pupil.finished(check, Outcome(holding))
    assert [event.step for event in pupil.report().answer.news.steps] == [holding.step] == [4]


def _working_pools_of_two(closing: bool = False) -> tuple[Desk, dict[str, str]]:
    """Also the part that each worker holds, at step 2."""
    desk, parts = Desk(), {"a": "0", "b": "0", "c": "1", "d": "1"}
    for worker, part in parts.items():
        desk.arrive(worker, _state(2, part), team="abcd")
    order = desk.machine.order
    assert isinstance(order, m.Assign)
    parts = {worker: str(order.layout.stage_of(worker)) for worker in parts}
    desk.machine.closing = closing
    for worker, part in parts.items():
        desk.say(worker, m.Done(), _state(2, part))
    return desk, parts


@pytest.mark.parametrize("decided", [False, True])
def test_the_only_witness_of_an_unchecked_update_is_not_set_aside(decided: bool) -> None:
    desk, parts = _working_pools_of_two()
    for worker, part in parts.items() if decided else ():
        desk.say(worker, m.Vote(Tally({}, {}, {part: 1.0}, True, True, None), 1.0), _state(2, part))
    for tick in range(20):
        desk.machine.tick(tick / 10, 0)
        for worker in "abc":
            desk.say(worker, None, _state(3 if decided else 2, parts[worker]))
    assert desk.machine.roster.aside == (set() if decided else {"d"})


@pytest.mark.parametrize("pause", range(10, 60, 3))
def test_reports_that_wait_while_the_coordinator_plans_are_not_taken_for_silence(pause: int) -> None:
    """In hundredths of a second. The workers take turns to report, each at the slowest pace that is healthy."""
    desk, parts = _working_pools_of_two()
    order, waiting = desk.machine.order, []
    for time in range(200):
        waiting += [worker for turn, worker in enumerate(parts) if time % 17 == 4 * turn]
        if not 50 < time < 50 + pause:
            desk.machine.tick(time / 100, 0)
            while waiting:
                desk.say(worker := waiting.pop(), None, _state(2, parts[worker]))
    assert desk.machine.order is order


def test_a_long_save_outlasts_a_quiet_writer_but_not_an_evicted_one() -> None:
    desk, parts = _working_pools_of_two()
    save = desk.machine.saving.save
    assert save is not None
    desk.writing = m.Writing(save.turn)
    for tick in range(150):
        desk.machine.tick(tick / 10, 0)
        for worker in "abcd" if tick < 80 else "abc":
            desk.say(worker, None, _state(2, parts[worker]))
        if tick == 100:
            assert desk.machine.roster.aside == {"d"} and desk.machine.saving.save is save
    assert "d" not in desk.machine.roster.live and desk.machine.saving.save is None


@pytest.mark.parametrize("asks", [0, 1], ids=["still failing", "has written again"])
def test_a_writer_s_trouble_is_warned_of_only_if_a_save_goes_without_it(asks: int) -> None:
    """A request that a freeze has outlasted times out as its worker wakes, though the store is well."""
    desk, parts = _working_pools_of_two()
    save = desk.machine.saving.save
    assert save is not None
    desk.machine.saving.abandon()
    desk.writing = m.Writing(save.turn, trouble="The store does not answer.")
    desk.say("d", None, _state(2, parts["d"]))
    assert events.Warned not in desk.events()
    for worker, part in parts.items():
        desk.writing = m.Writing(save.turn, trouble="The store does not answer.", asks=asks) if worker == "d" else None
        desk.say(worker, m.Vote(Tally({}, {}, {part: 1.0}, True, True, None), 1.0), _state(2, part))
    assert isinstance(order := desk.machine.order, m.Work) and order.spared == ("d",)
    desk.say("d", None, _state(2, parts["d"]))
    assert (events.Warned in desk.events()) == (not asks)


def test_a_save_that_follows_a_lost_writer_looks_again_for_its_late_shards() -> None:
    saving, looks = Saving(Cadence(1), generation=1, deadline=5), []
    saving.start_if_due(1, False, m.Turn(2, 1), "ab", now=100)
    saving.lose("b")
    saving.start_if_due(2, False, turn := m.Turn(3, 1), "a", now=101)
    saving.hear("a", m.Writing(turn, asks=1), now=101)
    for now in range(101, 131):
        if saving.tidy_if_due(now):
            looks.append(now)
            saving.tidied(turn, failed=False, now=now)
    assert max(later - earlier for earlier, later in pairwise([101, *looks, 130])) < 5


def test_the_last_save_goes_on_after_an_outage_that_troubled_all_its_writers() -> None:
    """A writer's trouble stands until it has written a shard, for which it needs the permit."""
    desk, parts = _working_pools_of_two(closing=True)
    save = desk.machine.saving.save
    assert save is not None
    for tick in range(200):
        desk.machine.tick(tick / 10, 0)
        desk.writing = m.Writing(save.turn, trouble="The store is away.", asks=int(tick >= 180))
        for worker, part in parts.items():
            desk.say(worker, m.Done(), _state(2, part))
        if Tidy(save.turn) in desk.effects:
            desk.machine.tidied(save.turn, None if tick >= 180 else StoreError("The store is away."))
            desk.effects.clear()
        if tick < 180:
            desk.machine.store_failed(StoreError("The store is away."))
    assert desk.machine.saving.save is save and save.opened is not None


@pytest.mark.parametrize("cut", [False, True])
def test_one_of_a_pool_of_two_that_votes_and_hears_no_more_is_gone_round(cut: bool) -> None:
    """A vote still gets out after a cut of what comes in. If the step were decided, all would wait for an eviction."""
    desk, parts = _working_pools_of_two()
    votes = {worker: m.Vote(Tally({}, {}, {part: 1.0}, True, True, None), 1.0) for worker, part in parts.items()}
    for worker, part in parts.items():
        desk.say(worker, votes[worker], _state(2, part), unspoken_to=0.2)
    assert not desk.machine.ledger.decisions
    for tick in range(1, 8):
        desk.machine.tick(tick / 10, 0)
        for worker in "abc" if cut else "abcd":
            desk.say(worker, votes[worker] if desk.machine.order.turn.number == 2 else None, _state(2, parts[worker]))
        if cut and tick == 1:
            desk.say("d", votes["d"], _state(2, parts["d"]), unspoken_to=0.3)
    assert desk.machine.roster.aside == ({"d"} if cut else set())
    assert bool(desk.machine.ledger.decisions) != cut


def test_dissent_about_a_freshly_built_model_has_everyone_build_again() -> None:
    desk, workers = Desk(), "abcdef"
    desk.machine.expect(len(workers))
    for worker in workers:
        desk.arrive(worker, m.Holding())
    desk.machine.found(None)
    order = desk.machine.order
    assert isinstance(order, m.Assign)
    odd = max(order.layout.pools, key=len)[0]
    for worker in workers:
        built = _state(int(worker == odd), str(order.layout.stage_of(worker)))
        desk.say(worker, m.Done(), m.Holding(0, built.digests))
    assert isinstance(desk.machine.order, m.Halt)
    assert desk.machine.order.discard == tuple(workers)


def test_a_paused_coordinator_finds_out_that_a_rival_has_finished_the_run() -> None:
    desk = Desk()
    for tick in range(300):
        desk.machine.tick(tick / 10, 0)
        desk.arrive("a", _state(2, "0"), team="ab")
    assert desk.machine.paused
    assert FindSave() in desk.effects
    desk.machine.found(Manifest(9, {}, (), {}))
    assert isinstance(desk.machine.ended, events.Finished)


@pytest.mark.parametrize("whole", [False, True])
def test_the_silence_of_the_absent_counts_from_when_the_last_coordinator_s_began(whole: bool) -> None:
    desk, parts = Desk(vacancy=2.5), {"a": "0", "b": "1" if whole else "0"}
    for tick in range(25):
        desk.machine.tick(tick / 10, 0)
        for worker, part in parts.items():
            if desk.machine.team.halted:
                desk.arrive(worker, _state(3, part), team="abc")
            else:
                desk.say(worker, None, _state(3, part))
        if tick == 10:
            assert events.Evicted not in desk.events()
            assert isinstance(desk.machine.order, m.Assign) == whole
    assert desk.events().count(events.Evicted) == 1


@pytest.mark.parametrize(("absent", "waits"), [(["x-0-0", "x-1-0"], False), (["x-0-0", "y-0-0"], True)])
def test_the_successor_of_a_silent_coordinator_hardly_waits_for_one_host(absent: list[str], waits: bool) -> None:
    desk, team = Desk(vacancy=1.5), ["a-0-0", "b-0-0", *absent]
    for worker, part in zip(team, "01", strict=False):
        desk.arrive(worker, _state(3, part), team=team)
    for tick in range(4):
        desk.machine.tick(tick / 10, 0)
    assert desk.machine.team.halted == waits
    assert not desk.machine.out.lost


@pytest.mark.parametrize("returns", [False, True])
def test_at_the_end_a_quiet_worker_is_reported_only_if_it_stays_silent(returns: bool) -> None:
    desk, parts = _working_pools_of_two()
    for tick in range(100):
        desk.machine.tick(tick / 20, 0)
        for worker in "abcd" if returns and tick > 40 else "abc":
            desk.say(worker, None, _state(2, parts[worker]))
        if tick == 20:
            assert desk.machine.roster.aside == {"d"}
            desk.machine.sealed(_save(9), 9)
    assert desk.events() == [events.LaidOut, events.Saved, *[events.Evicted] * (not returns), events.Finished]


def _told_to_a_successor(old: Desk, parts: dict[str, str], working: bool) -> m.Inventory:
    """By a worker whose coordinator has just assigned a layout without "d", or has gone on to work in it."""
    member = Member(m.Peer("a", "host", 1, "a", _MEMORY))

    def obey(order: m.Order) -> None:
        member.finished(member.obey(order)[-1], Outcome(_state(2, parts["a"])))

    obey(m.Halt(m.Turn(old.machine.order.turn.generation, 0), m.News(), (), (), ()))
    obey(old.machine.order)
    if working:
        for worker in "abc":
            old.say(worker, m.Done(), _state(2, str(member.layout.stage_of(worker))))
        assert isinstance(old.machine.order, m.Work)
        obey(old.machine.order)
    obey(m.Halt(m.Turn(m.first_generation(3, 0), 0), m.News(), (), (), ()))
    assert sorted(member.layout.workers) == list("abc") and events.Evicted not in old.events()
    return member.report().answer


@pytest.mark.parametrize("working", [False, True])
def test_a_successor_evicts_a_worker_that_the_last_coordinator_had_only_gone_round(working: bool) -> None:
    old, parts = _working_pools_of_two()
    for tick in range(20):
        old.machine.tick(tick / 20, 0)
        for worker in "abc":
            old.say(worker, None, _state(2, parts[worker]))
    for worker in "abc":
        old.say(worker, m.Inventory(None, None, m.News(), None), _state(2, parts[worker]))
    inventory = _told_to_a_successor(old, parts, working)

    # It may allow for a rival, or wait for a stage's holders, but not for one who was silent before.
    for rival, present in product((False, True), ("abc", "a", "abcd", "dabc", "ad")):
        new = Desk()
        if rival:
            new.machine.absentees.allow_for_a_rival()
        for worker in present:
            new.say(worker, inventory, _state(2, parts[worker]))
        for tick in range(20):
            new.machine.tick(tick / 20, 0)
        assert new.machine.out.lost & {*present, "d"} == {"d"} - set(present)


@pytest.mark.parametrize("working", [False, True])
def test_a_second_successor_evicts_a_worker_that_never_reported_to_the_first(working: bool) -> None:
    old, new, parts = Desk(vacancy=2.0), Desk(), dict(zip("abc", "011", strict=True))
    for tick in range(10):
        old.machine.tick(tick / 10, 0)
        for worker, part in parts.items() if old.machine.team.halted else ():
            old.arrive(worker, _state(2, part), team="abcd")
    inventory = _told_to_a_successor(old, parts, working)
    for worker, part in parts.items():
        new.say(worker, inventory, _state(2, part))
    assert new.machine.out.lost == {"d"}


@pytest.mark.parametrize("order", ["sab", "asb", "abs"])
def test_a_successor_goes_by_the_latest_layout_whoever_reports_first(order: str) -> None:
    """Worker s has slept since before x was evicted, and before d fell silent."""
    desk, planner, earlier = Desk(), Planner(_SHAPE.facts(9), _WISHES), m.first_generation(1, 0)

    def inventory(team: str, aside: str, generation: int) -> m.Inventory:
        layout, as_of = planner.plan([Candidate(name, _MEMORY) for name in team]).layout, m.Turn(generation, 2)
        return m.Inventory(None, None, m.News(), layout, suspects=m.Suspects(tuple(aside)), as_of=as_of)

    said = {"s": inventory("absx", "", earlier + 1), **dict.fromkeys("ab", inventory("ab", "d", earlier + 5))}
    held = {"s": _state(1, "0"), "a": _state(3, "0"), "b": _state(3, "1")}
    for tick in range(40):
        desk.machine.tick(tick / 20, 0)
        for worker in order:
            desk.say(worker, said[worker] if desk.machine.team.halted else None, held[worker])
    assert desk.machine.out.lost == {"d"}


@pytest.mark.parametrize("order", ["sab", "abs"])
def test_a_successor_does_not_report_a_step_that_only_an_idle_worker_takes_for_unrecorded(order: str) -> None:
    ledger = Ledger(_SHAPE.facts(9).order)
    old, new = (events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0) for step in (1, 5))
    for worker in order:
        ledger.learn(m.Inventory(None, None, m.News((old,), 0) if worker == "s" else m.News((new,), 4), None))
    assert [event.step for event in ledger.report(m.Holding(5), 0)] == [5]


def test_a_sleeper_s_passes_are_not_kept_beside_those_of_the_mate_that_ran_them_again() -> None:
    """It was taken back, and that coordinator died before either of the two had heard of the layout."""
    desk, team = Desk(), "abcdefgh"
    layout = Planner(_SHAPE.facts(9), _WISHES).plan([Candidate(name, _MEMORY) for name in team]).layout
    sleeper, mate = layout.owners(0)[0], layout.pools[0][-1]
    for worker in team:
        stage = layout.stage_of(worker)
        shares = (worker, sleeper) if worker == mate else (worker,)
        batches = [batch for batch, owner in enumerate(layout.owners(stage)) if owner in shares]
        done = tuple(Pass(stage, batch, kind) for batch in batches for kind in (Kind.FORWARD, Kind.BACKWARD))
        progress = m.Progress(4, 1 if worker == sleeper else 2, layout.cuts, done)
        desk.say(worker, m.Inventory(None, None, m.News(), layout, progress), _state(3, str(stage)))
    assert set(desk.machine.order.repair.keepers) == set(team) - {sleeper}


def test_a_call_that_crashes_all_for_good_fails_the_job_before_their_connections_are_seen_to_close() -> None:
    desk, slots = Desk(), [f"h-{number}" for number in range(6)]
    for slot in slots:
        desk.arrive(f"{slot}-0", m.Holding())
    for slot in slots:
        desk.machine.incident(m.Incident(slot, "a layer", 1, 0, True))
    assert isinstance(desk.machine.ended, events.Failed)


def test_an_absent_worker_is_evicted_as_soon_as_its_replacement_reports() -> None:
    desk, team = Desk(vacancy=2.0), ["h-0-0", "h-1-0", "h-2-0"]
    for tick in range(10):
        desk.machine.tick(tick / 10, 0)
        for worker, part in zip(team, "01", strict=False):
            if desk.machine.team.halted:
                desk.arrive(worker, _state(3, part), team=team)
    assert isinstance(desk.machine.order, m.Assign) and events.Evicted not in desk.events()
    desk.say("h-2-1", None, m.Holding(), deaf=True)
    desk.machine.tick(1.1, 0)
    desk.effects += desk.machine.effects()
    assert desk.events().count(events.Evicted) == 1
