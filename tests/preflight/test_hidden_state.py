"""A layer that is right only in a loop with one process and one batch at a time is refused, and its twin is not."""

import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.inprocess import load, path, probe
from tests.support.preflight import outcomes
from unbroken.errors import JobFailed, Refused
from unbroken.preflight.profiling.passes import LayerRunner

SUBTLE = runpy.run_path(str(path("subtle")))
REASONS = {
    "an injected loss": r"layer [15] \(Layer\) .* Injects adds a gradient of its own.*tuple of outputs",
    "a hook": r"layer 1 \(Layer\) .* a hook on an activation adds a gradient of its own",
    "a value kept": r"layer 1 \(Layer\) .* if the next micro-batch's forward pass comes first.*local variable",
    "a count": r"(layer \d \(Layer\)|the data set) .* `(calls|CALLS|number|ticks|kept|ring|seen)` changes from call to",
    "a history": r"layer 1 \(Layer\) .* `(ring|seen)` changes from call to call",
    "a start time": r"layer 0 \(Timed\) .* reads the clock with `clock`",
    "an evaluation with running": r"layer 1 \(Layer\) .* `number` changes from call to call",
    "an evaluation that carries": r"layer 1 \(Layer\) .* depends on earlier micro-batches",
    "an evaluation of longer": r"layer 1 \(Layer\) .* depend on which held-out micro-batches it saw before",
    "an evaluation that changes": r"layer 1 \(Layer\) .* trains differently after an evaluation",
}


def test_each_is_refused_with_the_layer_and_the_reason() -> None:
    def is_right(case: str, status: int, message: str) -> bool:
        (reason,) = (reason for start, reason in REASONS.items() if case.startswith(start))
        return status == 2 and bool(re.search(reason, message, re.DOTALL))

    found = outcomes(path("subtle"), {case: {"case": case} for case in SUBTLE["REFUSED"]})
    assert {case: one for case, one in found.items() if not is_right(case, *one)} == {}


def test_a_gradient_through_a_global_is_found_in_a_model_that_no_process_can_hold() -> None:
    ((status, message),) = outcomes(path("subtle"), {"": {"case": "a gradient through a global"}}, 1 << 20).values()
    assert status == 2 and re.search(r"layer 2 \(Layer\) .* gives 0\.\w+ a gradient that does not pass", message)


def test_memory_that_numpy_owns_is_found_in_a_model_that_no_process_can_hold() -> None:
    cases = {case: {"case": case} for case in ("one array in two layers", "an array for each layer")}
    (status, message), separate = outcomes(path("subtle"), cases, 1 << 20).values()
    assert status == 2 and "2.weight shares memory with 0.weight" in message
    assert separate == (0, "")


def test_a_layer_that_will_act_on_the_clock_is_refused() -> None:
    ((status, _),) = outcomes(path("subtle"), {"": {"case": "a rare look at the clock"}}).values()
    assert status == 2


def test_a_layer_that_acts_on_a_hash_of_its_count_is_refused() -> None:
    ((status, _),) = outcomes(path("subtle"), {"": {"case": "a hash of a count"}}).values()
    assert status == 2


@pytest.mark.parametrize("machine", ["", "without_seccomp"])
def test_trying_a_counter_changes_no_file_and_prints_nothing(tmp_path: Path, machine: str) -> None:
    (tmp_path / "snapshot").write_text("Three weeks of training.")
    snapshots = {"case": "snapshots", "folder": str(tmp_path)} | ({"machine": machine} if machine else {})
    found = outcomes(path("subtle"), {"harmless": snapshots, "acts": snapshots | {"case": "a count with a period"}})
    assert found["harmless"] == (0, "") and found["acts"][0] == 2
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == {"snapshot": b"Three weeks of training."}


def test_a_layer_that_reads_back_a_file_that_its_count_names_needs_a_declaration(tmp_path: Path) -> None:
    scratch = {"case": "scratch files", "folder": str(tmp_path)}
    found = outcomes(path("subtle"), {"plain": scratch, "declared": scratch | {"unchecked": "calls"}})
    assert found["declared"] == (0, "") and '`unchecked=["calls"]`' in found["plain"][1]


@pytest.mark.parametrize(
    "form", ["mean times a fixed count", "sum", "sum in the first layer", "mean beside a mean"], ids=str
)
def test_an_injected_loss_is_refused_however_it_is_weighted(form: str) -> None:
    with pytest.raises(Refused, match="adds a gradient of its own"):
        probe(load("subtle", case=f"an injected {form}"))


def test_a_mended_job_has_the_fingerprint_of_the_one_that_kept_a_value(monkeypatch: pytest.MonkeyPatch) -> None:
    """So it resumes that job's run."""
    mended = probe(load("subtle", case="a value kept in a variable"))
    monkeypatch.setattr("unbroken.preflight.profiling.probe.check_overlap", lambda *_: None)
    kept = probe(load("subtle", case="a value kept in an attribute"))
    assert [one.digest for one in kept] == [one.digest for one in mended]


def test_an_error_that_does_not_repeat_is_not_blamed_on_the_overlap(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_once(*_: object) -> None:
        monkeypatch.undo()
        raise JobFailed("A file could not be read.")

    monkeypatch.setattr(LayerRunner, "forward_only", fail_once)
    probe(load("subtle", case="a value kept in a variable"))


def test_their_sound_twins_are_accepted() -> None:
    found = outcomes(path("subtle"), {case: {"case": case} for case in SUBTLE["ACCEPTED"]})
    assert {case: one for case, one in found.items() if one != (0, "")} == {}


CONFINED = """
import sys, numpy
from unbroken.agent.checking.preflight_runner import confinement, subprocesses

confinement._COPIED_BYTES = int(sys.argv[2])
mapped, file = numpy.memmap(sys.argv[1], "u1", "r+"), open(sys.argv[1], "r+b", 0)
file.seek(1)
subprocesses.limit_growth(1 << 20)
confinement.confine()
mapped[0] = 7
assert file.read(1) == b"b" and list(mapped[:2]) == [7, ord("b")]
try:
    file.write(b"x")
except OSError:
    assert not confinement._COPIED_BYTES
"""


@pytest.mark.parametrize("copied_bytes", [0, 1 << 30])
def test_a_trial_changes_no_file_that_the_job_has_open_or_mapped(tmp_path: Path, copied_bytes: int) -> None:
    (path := tmp_path / "log").write_bytes(contents := b"ab" * (2 << 20))
    subprocess.run([sys.executable, "-c", CONFINED, path, str(copied_bytes)], check=True)
    assert path.read_bytes() == contents
