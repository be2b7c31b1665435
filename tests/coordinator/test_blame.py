"""The record of blame: who is left out, for how long, and when it is the job that is at fault."""

import msgspec
import pytest

from unbroken.comm import messages as m
from unbroken.coordinator.blame import Blame, within
from unbroken.coordinator.failure_counter import FailureCounter
from unbroken.coordinator.membership import Membership

_DEADLINE = 5


class Record:
    """The record of a run whose pipeline needs `need` of its workers."""

    def __init__(self, *workers: str, need: int = 1) -> None:
        self.workers, self.now, self._need = set(workers), 0.0, need
        self.blame = Blame(_DEADLINE, lambda: self.now)
        self.counter = FailureCounter(_DEADLINE, self.blame, lambda s: self.usable(self.workers - within(s, workers)))

    def usable(self, workers: set[str]) -> bool:
        return len(workers) >= self._need

    def avoided(self) -> set[str]:
        return self.blame.avoided(self.workers, self.usable)

    def fails_job(self, worker: str, kind: str, generation: int, step: int = 1, call: str = "a layer") -> bool:
        if kind in ("hung", "crashed"):
            incident = m.Incident(m.slot_of(worker), call, generation, int(kind == "hung"))
            return bool(self.counter.incident(incident, step - 1, step - 1))
        self.blame.note(fault := m.Fault(worker, kind, step, generation, call))
        return self.counter.exhausted(fault) if kind == "raised" else bool(self.counter.corruption(fault, step - 1))


def test_a_retry_avoids_the_whole_host_if_it_can_and_else_the_worker() -> None:
    for need, avoided in ((1, {"a-0-0", "a-1-0"}), (2, {"a-0-0"}), (3, set())):
        record = Record("a-0-0", "a-1-0", "b-0-0", need=need)
        record.fails_job("a-0-0", "raised", 1)
        assert record.avoided() == avoided


def test_unrelated_errors_fail_a_step_only_when_there_is_no_end_to_them() -> None:
    record = Record("a-0-0")
    assert [record.fails_job("a-0-0", "raised", n, call=f"example {n}") for n in range(10)] == [False] * 9 + [True]


@pytest.mark.parametrize(("gap", "backoffs"), [(60, []), (5, [30, 60, 120, 240, 240])])
def test_only_errors_that_come_often_evict_and_the_backoff_grows(gap: int, backoffs: list[float]) -> None:
    record, seen = Record("a-0-0", "b-0-0"), []
    for step in range(gap, 8 * gap, gap):
        assert not record.fails_job("a-0-0", "raised", step, step)
        seen += [bar.seconds for bar, _ in record.blame.completed(step, {"b-0-0"})[:1]]
    assert seen == backoffs


def test_an_error_in_a_step_that_nobody_has_completed_counts_against_no_host() -> None:
    """Seed 22000000177. The job's own bug in step 3 has caused a restore."""
    record = Record("a-0-0", "b-0-0")
    record.fails_job("a-0-0", "raised", 1, step=1)
    record.blame.completed(1, {"b-0-0"})
    record.fails_job("a-0-0", "raised", 2, step=3)
    record.fails_job("a-0-0", "raised", 3, step=2)
    assert not record.blame.completed(2, {"b-0-0"})


def test_an_error_that_every_host_had_counts_against_none() -> None:
    record = Record("a-0-0", "b-0-0")
    for step, workers in ((1, ["a-0-0"]), (2, ["a-0-0", "b-0-0"]), (3, ["a-0-0"])):
        for worker in workers:
            record.fails_job(worker, "raised", step, step)
        assert record.blame.completed(step, {"b-0-0"}) == []


@pytest.mark.parametrize("call", ["a layer", "the builder"])
def test_a_bad_host_does_not_fail_the_job_although_the_other_has_two_transient_errors(call: str) -> None:
    record, transient = Record("bad-0-0", "good-0-0"), [call, call]
    for generation in range(1, 10):
        worker = min(record.workers - record.avoided())
        if worker == "good-0-0" and not transient:
            return
        raised = "a layer" if worker == "bad-0-0" else transient.pop()
        assert not record.fails_job(worker, "raised", generation, call=raised), f"it failed in attempt {generation}"
    pytest.fail("The good host got no third attempt.")


@pytest.mark.parametrize("kind", ["raised", "hung", "crashed", "corrupt", "wrong"])
@pytest.mark.parametrize(
    ("failing", "need", "blames_job"),
    [(["a-0-0", "a-1-0"], 1, False), (["a-0-0", "a-1-0"], 3, True), (["a-0-0", "b-0-0"], 1, True)],
    ids=["one host", "a host that is needed", "unrelated hosts"],
)
def test_when_the_job_is_blamed(kind: str, failing: list[str], need: int, blames_job: bool) -> None:
    record = Record("a-0-0", "a-1-0", "b-0-0", need=need)
    assert any(record.fails_job(failing[n % 2], kind, n) for n in range(8)) == blames_job


@pytest.mark.parametrize("restored", [False, True])
def test_crashes_at_ever_later_steps_blame_the_job_only_if_each_undoes_the_progress(restored: bool) -> None:
    counter, crashes = Record("a-0-0").counter, [m.Incident("a-0", "a layer", n, 0) for n in range(3)]
    verdicts = [counter.incident(crash, 10 * n, 0 if restored else 10 * n) for n, crash in enumerate(crashes)]
    assert bool(verdicts[-1]) == restored


def test_an_incident_that_its_host_repeats_counts_once() -> None:
    record = Record("a-0-0")
    assert not any(record.fails_job("a-0-0", "crashed", generation) for generation in (1, 1, 1, 2, 2, 2))
    assert record.fails_job("a-0-0", "crashed", 3)


@pytest.mark.parametrize(("skew", "left"), [(0, 20), (-3600, 30)])
def test_a_bar_holds_for_restarted_workers_and_under_a_successor_and_then_ends(skew: float, left: float) -> None:
    first, second = Record("a-0-0", "b-0-0"), Record("a-0-7", "b-0-0")
    for step in range(1, 4):
        first.fails_job("a-0-0", "raised", step, step)
        first.blame.completed(step, {"b-0-0"})
    carried = msgspec.msgpack.decode(msgspec.msgpack.encode(first.blame.record(1e9)), type=m.BlameRecord)
    second.blame.inherit(carried, 1e9 + 10 + skew)
    for second.now, avoided in ((left - 1, {"a-0-7"}), (left + 1, set())):
        assert second.avoided() == avoided


@pytest.mark.parametrize("hiccups", [2, 12])
@pytest.mark.parametrize("frozen", ["frozen-0-0", "shaky-1-0"])
def test_a_frozen_worker_is_suspected_before_its_eviction_although_another_has_had_hiccups(
    hiccups: int, frozen: str
) -> None:
    membership = with_false_alarms(["shaky-0-0"] * hiccups, frozen)
    assert membership.unresponsive([frozen])
    assert not membership.unresponsive(["shaky-0-0"])


def test_false_alarms_on_many_hosts_make_the_coordinator_patient_with_all() -> None:
    assert not with_false_alarms([f"h{n}-0-0" for n in range(13)], "late-0-0").unresponsive(["late-0-0"])


def report(worker: str, serial: int = 1) -> m.Report:
    peer, seq = m.Peer(worker, m.host_of(worker), 1, worker, 1 << 30), m.SequenceNumber(0, 0)
    return m.Report(peer, serial, seq, None, m.StateHashes(), None, None, (), (), "", False)


def with_false_alarms(workers: list[str], silent: str) -> Membership:
    """Each stall takes 3 s, and all fall into one step."""
    membership = Membership(_DEADLINE)
    membership.patience.steps.begin(1, membership.now)
    for serial, worker in enumerate(workers, 1):
        membership.hear(report(worker, 2 * serial), needed=False)
        membership.now += 3
        membership.suspect(worker)
        membership.hear(report(worker, 2 * serial + 1), needed=False)
    membership.hear(report(silent), needed=False)
    membership.now += 0.75 * _DEADLINE
    return membership


@pytest.mark.parametrize("kind", ["raised", "hung", "crashed", "wrong"])
@pytest.mark.parametrize("failovers", [False, True])
def test_a_bug_that_hits_every_worker_of_a_large_run_fails_the_job(kind: str, failovers: bool) -> None:
    workers = [f"m{host}-a-{slot}-0" for host in range(512) for slot in range(2)]
    record = Record(*workers)
    for generation in range(1, 5):
        if any(record.fails_job(worker, kind, generation) for worker in sorted(record.workers - record.avoided())):
            return
        if failovers:
            carried, record = record.blame.record(0), Record(*workers)
            record.blame.inherit(carried, 0)
    pytest.fail("Each attempt's faults crowded out those of the one before.")


def test_an_error_on_every_host_does_not_crowd_out_the_doubt_about_one() -> None:
    record = Record("bad-0-0")
    for generation in (1, 2):
        record.blame.note(m.Fault("bad-0-0", "wrong", 1, generation))
    for host in range(512):
        record.blame.note(m.Fault(f"h{host}-0-0", "raised", 1, 3))
    successor = Record("bad-0-0")
    successor.blame.inherit(record.blame.record(0), 0)
    assert successor.blame.doubted(successor.workers) == {"bad-0-0"}


@pytest.mark.parametrize(("hosts", "kept"), [(512, 256), (256, 4)])
def test_leaving_out_hundreds_of_hosts_takes_few_questions_to_the_planner(hosts: int, kept: int) -> None:
    record, questions = Record(*(f"m{host}-a-0-0" for host in range(hosts)), need=4), []
    for worker in sorted(record.workers):
        record.blame.note(m.Fault(worker, "raised", 1, 1))
    avoided = record.blame.avoided(record.workers, lambda rest: questions.append(rest) or record.usable(rest))
    assert len(record.workers - avoided) == kept and len(questions) < 80


@pytest.mark.parametrize("kind", ["wrong", "lost"])
def test_no_number_of_later_faults_pushes_a_side_of_an_open_tie_out_of_the_record(kind: m.FaultKind) -> None:
    blame = Record().blame
    good, bad = (m.DisputedResult(30, "update", "0", value) for value in ("right", "wrong"))
    blame.note(m.Fault("bad-a-0-0", "wrong", 31, 1, claim=bad))
    blame.note(m.Fault("good-a-0-0", "wrong", 31, 1, claim=good))
    for start in range(2, 40):
        for slot in range(16):
            blame.note(m.Fault(f"bad-{start}-{slot}-0", kind, 31, start, claim=bad if kind == "wrong" else None))
    for kept, limit in ((blame.faults, 256), (blame.record(0).faults, 64)):
        assert {good, bad} <= {fault.claim for fault in kept} and len(kept) == limit and kept[-1].generation == 39


def test_a_delayed_report_of_a_worker_that_has_no_stamp_yet_does_not_put_off_its_eviction() -> None:
    """The worker reports twice within 0.1 s, and freezes. The network holds the second report back."""
    membership = Membership(_DEADLINE)
    membership.hear(report("new-0-0", 1), needed=False)
    membership.now = 1.8
    membership.hear(msgspec.structs.replace(report("new-0-0", 2), coordinator_silence=0.1), needed=False)
    membership.now = _DEADLINE
    assert "new-0-0" in membership.stalled()


@pytest.mark.parametrize("scope", [(m.HOST, "m-bad"), (m.SLOT, "m-bad-0")])
def test_a_bar_from_the_ledger_holds_for_each_host_that_did_not_run_beside_it(scope: m.Scope) -> None:
    blame = Blame(1.0, lambda: 0.0)
    blame.recall_bar(scope, 5, -100.0, beside=("m-sound",))
    groups = [["m-sound-0-0"], ["m-later-3-0"], ["elsewhere-later-0-0"], ["m-later-1-0", "m-later-2-0"]]
    expected = {"m-later-3-0", *(groups[3] if scope[0] == m.HOST else ())}
    assert blame.unwitnessed(groups) == expected
    blame.lacks_witness(expected, 6)  # That must not make the later host an offender, whose bar would hit the others.
    assert blame.unwitnessed(groups) == expected
