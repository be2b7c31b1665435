"""Going back is atomic, and no process of an earlier timeline can harm a later one, wherever it had stopped."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import product
from queue import SimpleQueue

import pytest

from tests.checkpoint.test_capacity import Client, clean_up, commit, written
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.harness import PATIENCE
from unbroken.agent.joining import going_back
from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Doubt, GoBack, Reinstate
from unbroken.checkpoint.manifest import folder, manifest_path
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm import messages as m
from unbroken.comm.messages import LAST_TIMELINE, SequenceNumber, first_generation, first_term, timeline_of
from unbroken.comm.settings import KEPT
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import CommitCheckpoint, Resign, Send
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Refused, WentBack
from unbroken.events import Failed, Saved, Started


def seq(timeline: int, number: int) -> SequenceNumber:
    return SequenceNumber(first_generation(first_term(timeline) + 1, 0) + 1, number)


def start(timeline: int, step: int, retracts_from: int = 0) -> Started:
    return Started(0, "", step, None, 10**6, True, timeline, retracts_from)


def save(store: Store, timeline: int, *steps: int) -> None:
    for step in steps:
        commit(store, written(store, step, seq(timeline, step)), seq(timeline, step))


def clean(store: Store, keep: int = KEPT) -> None:
    clean_up(store, seq(current(store), 10**7), keep)


def current(store: Store) -> int:
    return ledger.read(store).timeline


def go_back(store: Store, event: Started) -> None:
    Ledger(store).append(GoBack(event))


def from_save(store: Store, step: int, timeline: int) -> bool:
    """Whether this host's flags began the `timeline`."""
    event = Started(step, "", step, None, 10**6)
    return going_back.go_back(store, event, going_back.FromSave(step, timeline)) is not None


def reinstate(store: Store) -> None:
    Ledger(store).update(lambda state: [Reinstate()] if state.set_aside else [])


def mark(store: Store, first: int, last: int, timeline: int = 0) -> Failed | None:
    """Appends a finding, and returns the failure that then stands."""
    return in_doubt.standing(Ledger(store).append(Doubt(timeline, first, last, "a host is wrong.", 0)))


def newest(store: Store) -> tuple[int, int]:
    """The step and the timeline of the checkpoint that a restore would load. Raises if any of it is missing."""
    checkpoint = catalog.newest_checkpoint(store)
    return (checkpoint.step, checkpoint.timeline) if checkpoint else (0, 0)


class Recording:
    """A client whose writes a gateway can send again later."""

    def __init__(self, files: Files) -> None:
        self._files, self.writes = files, list[Callable[[], object]]()

    def __getattr__(self, method: str) -> Callable[..., object]:
        def request(*arguments: object) -> object:
            if method in ("put", "create", "delete"):
                self.writes.append(partial(getattr(self._files, method), *arguments))
            return getattr(self._files, method)(*arguments)

        return request


@pytest.mark.parametrize("order", [list, reversed])
def test_any_write_of_a_run_may_arrive_again_at_any_later_time(order: Callable[[list], list]) -> None:
    store = Recording(files := Files())
    life = [
        lambda: save(store, 0, 10, 20, 30, 40),
        lambda: clean(store),
        lambda: go_back(store, start(1, 20)),
        lambda: (save(store, 1, 30), clean(store)),
        lambda: go_back(store, start(2, 20)),
        lambda: reinstate(store),
        lambda: mark(store, 25, 50, timeline=1),
        lambda: (go_back(store, start(3, 0, retracts_from=25)), clean(store)),
        lambda: (save(store, 3, 10, 20, 30, 40), clean(store)),
    ]
    for stage in life:
        stage()
        state = ledger.read(files)
        for late in order(store.writes):
            late()
            assert ledger.read(files) == state
            assert all(catalog.read_checkpoint(files, kept) for kept in (*state.checkpoints, *state.set_aside))
    assert newest(files) == (40, 3)


def test_every_timeline_s_generations_fit_in_63_bits_and_follow_the_earlier_ones() -> None:
    assert first_generation(first_term(LAST_TIMELINE + 1), 0) < 2**63
    for timeline in (1, 2, LAST_TIMELINE):
        first = first_generation(first_term(timeline), 0)
        assert (timeline_of(first - 1), timeline_of(first)) == (timeline - 1, timeline)


@pytest.mark.parametrize(("earlier", "step"), [(None, 20), (10, 30)], ids=["back", "to one that was set aside"])
def test_a_crash_at_any_point_leaves_the_run_either_gone_back_or_as_it_was(earlier: int | None, step: int) -> None:
    for requests in range(1000):
        save(files := Files(), 0, 10, 20, 30, 40)
        if earlier:
            go_back(files, start(1, earlier))
        timeline, before = current(files) + 1, newest(files)
        (host := Client(files, partial(from_save, step=step, timeline=timeline))).go(requests)
        assert newest(files) == ((step, 0) if current(files) == timeline else before)
        reinstate(files)
        assert catalog.saved_steps(files) == [10, 20, 30, 40], "nothing is lost"
        if host.result:
            return
    pytest.fail("going back never ended")


def _commit(writer: Ledger) -> None:
    attempts.commit(writer, written(Files(), 60, seq(0, 60)), seq(0, 60))


@pytest.mark.parametrize("work", [_commit, partial(attempts.clean_up, current=seq(0, 60))])
def test_a_coordinator_that_wakes_at_any_point_harms_nothing(work: Callable[[Ledger], object]) -> None:
    """It was committing step 60, or pruning steps 10 and 20. Meanwhile the run goes back, and may save those anew."""

    def fenced(store: Store) -> int:
        with suppress(WentBack):
            work(Ledger(store, timeline=0))
        return 1

    for requests, choice, saved in product(range(60), (0, 1, 2), ((), (20,), (60,))):
        save(files := Files(), 0, 10, 20, 30, 40, 50)
        written(files, 60, seq(0, 60))
        (sleeper := Client(files, fenced)).go(requests)
        step = [0, *catalog.saved_steps(files)][choice]
        go_back(files, start(1, step))
        save(files, 1, *(later := [later for later in saved if later > step]))
        sleeper.go()
        clean(files)
        assert newest(files) == ((later[0], 1) if later else (step, 0))
        save(files, 1, 60)
        assert newest(files) == (60, 1)


def test_a_coordinator_that_was_left_behind_writes_nothing_and_resigns() -> None:
    save(files := Files(), 0, 10, 20)
    request = CommitCheckpoint(written(files, 30, seq(0, 30)), seq(0, 30))
    go_back(files, start(1, 20))
    before, machine, calls = dict(files.data), CoordinatorHarness().machine, SimpleQueue[Callable[[], None]]()
    storage = StorageThread(files, machine, calls.put)
    storage.record(Saved(0, 20, manifest_path(20)))
    storage.submit(request)
    while not any(isinstance(effect, Resign) for effect in machine.effects()):
        calls.get(timeout=PATIENCE)()
    storage.close(PATIENCE)
    assert files.data == before


def test_a_worker_that_was_left_behind_is_dismissed() -> None:
    machine = Coordinator(replace(CoordinatorHarness().machine.config, generation=seq(1, 0).generation))
    machine.found(None)
    machine.effects()
    peer, health = m.Peer("old", "host", 1, "old", 1 << 30), ((), (), "", False, 0.0)
    machine.hear(m.Report(peer, 1, seq(0, 5), None, m.StateHashes(), None, None, *health))
    assert [effect.message for effect in machine.effects() if isinstance(effect, Send)] == [m.Shutdown()]
    assert not machine.membership.live


def test_only_one_of_two_hosts_begins_a_timeline() -> None:
    def begins(store: Store, step: int) -> bool:
        with suppress(Refused):
            return from_save(store, step, timeline=1)
        return False

    for requests in range(30):
        save(files := Files(), 0, 10, 20, 30)
        (first := Client(files, partial(begins, step=10))).go(requests)
        second = begins(files, 20)
        first.go()
        assert first.result != second and newest(files) == (20 if second else 10, 0)


def test_a_manifest_that_cannot_be_read_does_not_prevent_going_back() -> None:
    class BadSector(Files):
        bad = b""

        def get(self, path: str, limit: int | None = None) -> bytes | None:
            if (data := super().get(path)) is self.bad:
                raise StoreError("Input/output error")
            return data

    save(files := BadSector(), 0, 10, 20, 30)
    files.bad = files.data[manifest_path(30)]
    assert from_save(files, 20, timeline=1) and newest(files) == (20, 0)
    save(files, 1, 30)
    assert newest(files) == (30, 1)


def test_going_back_to_a_checkpoint_that_is_being_pruned_loses_nothing() -> None:
    """The run is live. Going back is either refused, or finds its checkpoint whole."""

    def prune(store: Store) -> int:
        with suppress(WentBack):
            attempts.clean_up(Ledger(store, timeline=0), seq(0, 99), attempts.Retention(2))
        return 1

    for before, asked, meanwhile in product(range(0, 40, 2), range(0, 24, 2), (1, 3, 1000)):
        save(files := Files(), 0, 10, 20, 30)
        pruner, host = Client(files, prune), Client(files, partial(from_save, step=10, timeline=1))
        with suppress(Refused):
            for client, requests in ((pruner, before), (host, asked), (pruner, meanwhile), (host, 1000)):
                client.go(requests)
        pruner.go()
        assert newest(files) == (10 if host.result else 30, 0)
        reinstate(files)
        assert newest(files) == (30, 0)


def gone_back(files: Files, times: int) -> Files:
    save(files, 0, 10)
    for timeline in range(1, times + 1):
        go_back(files, start(timeline, 10))
    return files


def test_a_commit_takes_no_more_reads_after_going_back_many_times() -> None:
    """A scheduler that repeats a refused --from-save begins a timeline each time."""

    class Counting(Files):
        reads = 0

        def get(self, path: str, limit: int | None = None) -> bytes | None:
            self.reads += 1
            return super().get(path)

    def reads(times: int) -> int:
        gone_back(files := Counting(), times)
        before = files.reads
        save(files, times, 20)
        clean(files)
        return files.reads - before

    assert reads(30) == reads(1)


def test_a_clean_up_spares_what_an_operator_has_put_beside_a_checkpoint() -> None:
    save(files := Files(), 0, 10, 20, 30, 40)
    theirs = [f"{folder(step)}{end}" for step in (10, 40) for end in (".tar.gz", ".bak/manifest.json", "/export/model")]
    files.data |= dict.fromkeys(theirs, b"kept")
    for _ in range(2):
        clean(files, keep=3)
        assert catalog.saved_steps(files) == [20, 30, 40] and all(map(files.data.get, theirs))
