"""What a start spares itself: processes, imports, reads of the save, and learning the hosts' speeds anew."""

from collections import Counter
from pathlib import Path

import pytest

from tests.harness import sets, unbroken
from tests.inprocess import path
from tests.trial import Trial, reference, settled
from unbroken.coordinator.charter import Charter
from unbroken.coordinator.muster import Muster
from unbroken.coordinator.placement import Placement
from unbroken.coordinator.recovery import passing_on
from unbroken.coordinator.roster import Roster
from unbroken.events import Process
from unbroken.exact.digests import Digests
from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.plan.layout import Layout, Span
from unbroken.plan.wishes import Wishes
from unbroken.saves.record import read_status
from unbroken.saves.store import open_store
from unbroken.wire import messages as m
from unbroken.wire.settings import Cadence

_LAYER = LayerFacts("Block", Cost(3000, 1000, 2000), 1000, 100, 0.1, 0.2)
_FACTS = Facts((_LAYER,) * 2, (), DataOrder(1000, 60, 1, 0, False), 10, None, {}, 0)


def _charter(speeds: dict[str, tuple[float, ...]]) -> Charter:
    return Charter(_FACTS, Wishes(max_stages=1), Cadence(50), 5, 1 << 30, 0, Process("", 1), settle=0.5, speeds=speeds)


@pytest.mark.parametrize("last", ["plain", "checkpointed"])
def test_only_like_layers_share_a_process_and_only_a_job_that_needs_it_gets_the_compiler(
    tmp_path: Path, last: str
) -> None:
    job = path("leaning"), *sets(diary=str(tmp_path / "diary"), last=last)
    assert unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1, "--json").bits() == reference(*job)
    lines = [line.split() for line in (tmp_path / "diary").read_text().splitlines()]
    built: dict[str, set[str]] = {}
    for _, pid, kind, _ in (line for line in lines if line[0] == "ub-surveyor"):
        built.setdefault(pid, set()).add(kind)
    # Two processes probe, and two more compare the layers with the plain loop.
    assert list(built.values()) == [{"alike"}, {last}, {"alike", last}, {"alike", last}]
    assert {compiler for role, *_, compiler in lines if role == "ub-worker"} == {str(last == "checkpointed")}


@pytest.mark.parametrize("readers", [1, 2, 4, 125, 200])
def test_a_save_reaches_a_pool_from_a_few_readers(readers: int) -> None:
    pool, digests = tuple(f"w{n:03}" for n in range(125)), {"0": Digests("a", "a"), "1": Digests("b", "b")}
    layout = Layout((Span(0, 2, 0, 1),), (pool,), ((1,) * 125,), "1f1b")
    moves = passing_on(_FACTS, layout, m.Holding(3, digests), {"w007": m.Holding(3, {"1": digests["1"]})}, readers)
    assert [(move.part, move.taker) for move in moves] == [("0", worker) for worker in pool[readers:]]
    assert all(move.giver < move.taker for move in moves)
    assert max(Counter(move.giver for move in moves).values(), default=0) <= 2


def test_after_a_loss_of_power_one_worker_of_a_pool_reads_the_save(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 2) as trial:
        host, store = trial.run(4), open_store(str(trial.directory))
        settled(host, 4)
        host.wait_for("saved", since=len(host.events))
        host.wait_for("saved", since=len(host.events))
        host.kill()
        assert (status := read_status(store)) and sum(map(len, status.speeds.values())) > 0
        before = len(trial.diary("give"))
        again = trial.run(4)
        again.wait_for("restored")
        assert len({entry.pid for entry in trial.diary("give")[before:]}) == 2  # To two mates, and on to the last.
        trial.finish(again)


def test_the_first_layout_deals_by_the_speeds_that_the_hosts_had() -> None:
    roster = Roster(5)
    for name in ("fast", "slow", "dying", "new"):
        peer = m.Peer(name, name, 0, "", 1 << 30)
        roster.hear(m.Report(peer, 1, m.Turn(0, 0), None, m.Holding(), None, None, (), (), "", False), False)
    speeds = {"fast": (1.7,), "slow": (0.8,), "dying": (0.01,), "gone": (1.0,)}
    placement = Placement(_charter(speeds), roster)
    layout, _ = placement.choose(sorted(roster.live), roster.live, m.Holding(), may_repair=False)
    quotas = dict(zip(layout.pools[0], layout.quotas[0], strict=True))
    assert quotas["fast"] > quotas["new"] > quotas["slow"] > quotas["dying"] > 0
    assert placement.host_speeds() == speeds  # The power may fail again before a step is timed.


@pytest.mark.parametrize(("back", "waits"), [(40, True), (57, True), (58, False), (64, False)])
def test_a_start_waits_no_longer_once_most_of_the_last_workers_are_back(back: int, waits: bool) -> None:
    muster = Muster(_charter({str(host): (1.0,) for host in range(64)}), Roster(5))
    assert muster.should_wait(set(map(str, range(back))), None, whole=False) == waits
