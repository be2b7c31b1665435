"""The checker passes a flawless record, and fails it once it is doctored. The record is made up."""

import json
import re
from collections.abc import Callable
from pathlib import Path

import pytest

from . import checker, doctor, recording
from .checker.record import BATCH, EVAL_EVERY, EXAMPLES, LAYERS, job_logs, load

TESTS = Path(__file__).parents[2]
DEADLINE, STEP_SECONDS, SAVE_EVERY, LEGS = 5, 0.25, 10, (75, 150)


def result(kind: str, step: int) -> dict:
    extra = {"grad_norm": 1.0, "hash": f"hash{step}", "seconds": STEP_SECONDS} if kind == "step" else {}
    return {"event": kind, "step": step, "loss": 1 / (step + 1), "count": BATCH} | extra


def examples(step: int) -> list[int]:
    return [index % EXAMPLES for index in range((step - 1) * BATCH, step * BATCH)]


def job_log(t: float, step: int) -> str:
    lines = [f"{t} read {index}" for index in examples(step)]
    lines += [f"{t} update {layer} {step} weights{layer}.{step} moments{layer}.{step}" for layer in range(LAYERS)]
    return "".join(f"{line}\n" for line in lines)


class MadeUpRun:
    """Three hosts that each hold every layer, in two legs. One host is killed in the first."""

    def __init__(self) -> None:
        self.t, self.lines, self.logs, self.hosts, self.kept = 1000.0, [], {}, {}, []
        self.note("config", seed=0, hosts=3, stages=1, deadline=DEADLINE)
        for first, last in zip((0, *LEGS), LEGS, strict=False):
            self.start(first, last)
            for step in range(first + 1, last + 1):
                self.train(step)
                if step % SAVE_EVERY == 0 or step == last:
                    self.save(step)
                if step == 20:
                    self.kill("h2")
            self.finish(last)
        self.note("close")

    def note(self, kind: str, **fields: object) -> None:
        self.t += 0.001
        self.lines.append({"t": self.t, "kind": kind, **fields})

    def say(self, **event: object) -> None:
        event["time"] = self.t
        for host, pid in self.hosts.items():
            self.note("event", host=host, pid=pid, event=event)

    def expect(self, promise: str, what: str, **fields: object) -> None:
        self.note("expect", promise=promise, what=what, hosts=None, since=self.t, limit=30, **fields)

    def call(self, what: str, stdout: str = "", **fields: object) -> None:
        self.note("call", what=what, began=self.t, status=0, stdout=stdout, stderr="", **fields)

    def lay_out(self) -> None:
        layers = list(range(LAYERS))
        workers = [
            {"id": f"{host}-{pid}", "host": host, "pid": pid, "layers": layers} for host, pid in self.hosts.items()
        ]
        self.say(event="layout", generation=len(self.lines), coordinator={"host": "h0", "pid": 0}, workers=workers)

    def start(self, first: int, last: int) -> None:
        self.note("leg", steps=last)
        self.hosts = {f"h{number}": last + number for number in range(3)}
        for host, pid in self.hosts.items():
            self.note("launch", host=host, pid=pid, steps=last)
        self.expect("P38", "step")
        self.say(event="started", etcd="", from_step=first)
        self.lay_out()

    def train(self, step: int) -> None:
        self.t += STEP_SECONDS
        for pid in self.hosts.values():
            self.logs[pid] = self.logs.get(pid, "") + job_log(self.t, step)
        self.say(**result("step", step))
        if step % EVAL_EVERY == 0:
            self.say(**result("evaluated", step))

    def save(self, step: int) -> None:
        self.kept.append(step)
        self.say(event="saved", step=step, manifest="")
        for kind in ("save", "store"):
            digests = [f"{part}{layer}.{step}" for part in ("weights", "moments") for layer in range(LAYERS)]
            uses = [len(range(index, step * BATCH, EXAMPLES)) for index in range(EXAMPLES)]
            found = {"names_step": step, "digests": digests, "uses": uses, "kept": list(self.kept)}
            self.note(kind, began=self.t, step=step, reported=self.t, **found)
        status = result("step", step) | {"saved": step, "live": True, "state": "training"}
        self.call("status", json.dumps(status))
        new = [result("step", other) | {"examples": examples(other)} for other in range(max(step - 9, 1), step + 1)]
        self.call("history", new=new[5 * (step == 80) :], last=step, missing=[], evaluated=[])
        self.call("verify")
        names = ["0.uses", *(f"{layer}.linear.weight" for layer in range(1, LAYERS))]
        self.call("export", digests={name: f"weights{layer}.{step}" for layer, name in enumerate(names)})

    def kill(self, host: str) -> None:
        worker = f"{host}-{(pid := self.hosts.pop(host))}"
        self.note("episode", name="worker")
        details = {"pids": None, "began": self.t, "silenced": [worker], "leader": False, "pairs": []}
        self.note("fault", id=1, how="kill", nodes=[host], **details)
        self.note("exit", host=host, pid=pid, status=-9)
        self.note("gone", worker=worker)
        self.t += 1
        self.say(event="evicted", worker=worker, reason="silent")
        self.lay_out()
        self.note("heal", id=1)
        self.expect("P15", "step")

    def finish(self, last: int) -> None:
        self.say(event="finished", step=last, hash=f"hash{last}")
        self.expect("P33", "exit", pids=list(self.hosts.values()), statuses=[0])
        for host, pid in self.hosts.items():
            self.note("exit", host=host, pid=pid, status=0)
        self.t += 2


def write(folder: Path, lines: list[dict], logs: dict[int, str]) -> None:
    (folder / "record.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    for pid, text in logs.items():
        (folder / "job" / str(pid)).write_text(text)


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """A flawless record, with its reference."""
    steps, run = range(1, LEGS[-1] + 1), MadeUpRun()
    for name in ("job", "reference/job"):
        (tmp_path / name).mkdir(parents=True)
    events = (json.dumps(result(kind, step)) for step in steps for kind in ("step", "evaluated"))
    (tmp_path / "reference/events.jsonl").write_text("\n".join(events))
    (tmp_path / "reference/job/1").write_text("".join(job_log(0, step) for step in steps))
    write(tmp_path, run.lines, run.logs)
    return tmp_path


def status_after(change: Callable[[list[dict], dict], None], folder: Path) -> tuple[int, set[str]]:
    """The exit status for the changed record, and the promises that are broken."""
    lines, logs = load(folder), job_logs(folder / "job")
    change(lines, logs)
    texts = {pid: "".join(" ".join(words) + "\n" for words in log) for pid, log in logs.items()}
    write(folder, sorted(lines, key=lambda line: line["t"]), texts)
    status = checker.report(folder)
    return status, {finding["promise"] for finding in json.loads((folder / "verdict.json").read_text())["findings"]}


def test_a_flawless_record_passes(folder: Path) -> None:
    assert checker.report(folder) == 0


@pytest.mark.parametrize("change", [change for change, promises in doctor.DOCTORS.items() if promises[0] == "P"])
def test_a_doctored_record_breaks_its_promise(change: Callable, folder: Path) -> None:
    status, broken = status_after(change, folder)
    assert status == (2 if change is doctor.starvation_hides_a_late_eviction else 1)
    assert broken & set(doctor.DOCTORS[change].split())


@pytest.mark.parametrize("change", doctor.ALLOWED)
def test_what_a_correct_system_may_do_breaks_nothing(change: Callable, folder: Path) -> None:
    assert not status_after(change, folder)[1] & set(doctor.ALLOWED[change].split())


@pytest.mark.parametrize("line", [{"kind": "lag", "seconds": 0.6}, {"kind": "error", "what": "A thread died."}])
def test_a_starved_or_failed_recorder_gives_no_verdict(line: dict, folder: Path) -> None:
    assert status_after(lambda lines, _: lines.append(line | {"t": 1010}), folder) == (2, set())


def test_every_promise_names_checks_that_exist() -> None:
    rows = dict(re.findall(r"^\| P(\d+) \| .* \| (.+) \|$", (TESTS / "audit/PROMISES.md").read_text(), re.MULTILINE))
    assert list(map(int, rows)) == list(range(1, 129))
    for checks in rows.values():
        tests, targets = re.findall(r"`([\w/]+\.py)(?:::(\w+))?`", checks), re.findall(r"`make ([\w-]+)`", checks)
        assert tests or targets or checks.startswith("The audit")
        assert all(f"def {name}" in (TESTS / path).read_text() for path, name in tests), checks
        assert all(f"\n{target}:" in (TESTS.parent / "Makefile").read_text() for target in targets), checks
        episodes = re.findall(r"\w+", "".join(re.findall(r"^The audit, in ([`\w, ]+`)", checks)))
        assert set(episodes) <= set(recording.EPISODES)
