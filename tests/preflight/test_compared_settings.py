"""If a number or a variable has moved `steps`, a resume compares what the layers and the loss hold."""

from collections.abc import Callable
from functools import partial
from itertools import count
from pathlib import Path
from types import MappingProxyType

import pytest
import torch

from tests.support.harness import unbroken
from unbroken.device.arithmetic import Arithmetic
from unbroken.job import JOB_FILE_VARIABLE, load_job
from unbroken.numerics.job_file import JobFile
from unbroken.preflight.definitions import describe_functions, indirect_hashes, settings_hashes
from unbroken.preflight.texts.changes import Inputs, JobTexts, Text, compare
from unbroken.preflight.texts.collect import collect

JOB = """
import functools, os, torch, unbroken
EPOCHS = 1
def horizon(): return 50

def job():
    scale, norm = 3, torch.square if EPOCHS < 9 else torch.abs
    def loss(output, target, shift):
        total = norm(output - target + shift).sum()
        if unbroken.current_step() > 2:
            total = total + 0.1 * scale * output.square().sum() / horizon()
        return total, len(target)
    rows = torch.ones(8, 2)
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(2, 2)], dataset=torch.utils.data.TensorDataset(rows, rows),
        loss=functools.partial(loss, shift=1), optimizer=lambda named: torch.optim.SGD([p for _, p in named]),
        global_batch=2, micro_batch=2, steps=EPOCHS * int(os.environ["STEPS"]),
    )
"""
WITH_A_METRIC = JOB.replace(
    "return total, len(target)",
    "size = sum(one * scale * shift for one in output[0]); return total, len(target), {'size': (size, 7)}",
)


@pytest.mark.parametrize(
    ("old", "new", "is_refused"),
    [("EPOCHS = 1", "EPOCHS = 2", False), ("EPOCHS = 1", "EPOCHS = 9", True), ("0.1", "5.0", True), ("50", "60", True)],
)
def test_an_added_metric_hides_no_edit_of_the_loss(
    old: str, new: str, is_refused: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def texts(text: str, steps: int) -> JobTexts:
        monkeypatch.setenv("STEPS", str(steps))
        (path := tmp_path / f"job_{steps}.py").write_text(text)
        found = collect(job := load_job(path, ()), JobFile(str(path), (), Arithmetic()), (), ())
        return JobTexts(found.texts, job.steps, describe_functions(job))

    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv(JOB_FILE_VARIABLE, "")
    assert bool(compare(texts(JOB, 4), texts(WITH_A_METRIC.replace(old, new), 8)).refused) == is_refused


def test_a_resume_may_add_a_metric_and_raise_the_steps_by_a_variable(tmp_path: Path) -> None:
    for text, steps in ((JOB, 2), (WITH_A_METRIC, 4)):
        (tmp_path / "job.py").write_text(text)
        done = unbroken(
            "reference", tmp_path / "job.py", "--dir", tmp_path / "run", "--json", env={"STEPS": str(steps)}
        )
    assert "size" in done.all("step")[3]["metrics"]


def test_a_hash_that_runs_have_stored_keeps_its_meaning() -> None:
    """The literals are from commit c2050e42, which looked into no such mapping, and left tensors out of `settings`."""

    def pinned(number: int, parts: dict[str, str], settings: dict[str, str], by_a_variable: bool) -> JobTexts:
        texts = {} if by_a_variable else {"--set epochs": Text("argument", str(number), "a number", (str(number),))}
        return JobTexts(texts, number, parts, Inputs({"STEPS": str(number)}, {}, {}, settings))

    def hashes(scale: int) -> tuple[dict[str, str], dict[str, str]]:
        loss = partial(max, torch.ones(4), MappingProxyType({"scale": scale}))
        return indirect_hashes("the loss", loss), settings_hashes("the loss", loss)

    stored = {"a function that the loss calls": "93845722"}, {"the loss": "631ee4b9"}
    for by_a_variable in (False, True):
        assert not compare(pinned(1, *stored, by_a_variable), pinned(2, *hashes(1), by_a_variable)).refused
        assert compare(pinned(1, *hashes(1), by_a_variable), pinned(2, *hashes(2), by_a_variable)).refused
        edited = indirect_hashes("the loss", min), settings_hashes("the loss", min)
        assert compare(pinned(1, *stored, by_a_variable), pinned(2, *edited, by_a_variable)).refused


WITH_TERMS = """
import torch, unbroken
from operator import getitem, setitem
EPOCHS = 1
def take(table, key): return table.pop(key)
def by_way_of(table): return take(table, "z")
def halve(table):
    table["z"] /= 2
def report(table):
    found = {}
    found["z"] = table["z"].detach()
    return found.pop("z")

def loss(output, target):
    terms = {"error": (output - target).square().sum(), "z": output.square().sum()}
    alias = terms
    z = READ
    return sum(terms.values()), len(target), {"z": (z, 1)}

def job():
    return unbroken.Job(
        layers=[torch.nn.Identity], dataset=[(1, 1)], loss=loss, optimizer=torch.optim.SGD, global_batch=1,
        micro_batch=1, steps=len(list(range(EPOCHS))), seed=0 * EPOCHS,
    )
"""
Pin = Callable[..., JobTexts]


@pytest.fixture
def pin(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Pin:
    def texts(read: str = 'terms["z"]', epochs: int = 1, settings: str = "") -> JobTexts:
        path, yaml = tmp_path / f"job_{next(numbers)}.py", tmp_path / "a.yaml"
        path.write_text(WITH_TERMS.replace("READ", read).replace("EPOCHS = 1", f"EPOCHS = {epochs}"))
        yaml.write_text(f"{settings}rate: 1")
        found = collect(job := load_job(path, ()), JobFile(str(path), (), Arithmetic()), (), [str(yaml)])
        return JobTexts(found.texts, job.steps, describe_functions(job))

    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv(JOB_FILE_VARIABLE, "")
    numbers = count()
    return texts


@pytest.mark.parametrize(
    "read",
    [
        'terms.pop("z")',
        'alias.pop("z")',
        "by_way_of(terms)",
        "halve(table=terms)",
        'setitem(terms, "z", 0)',
        "(terms := {})",
    ],
)
def test_a_metric_that_changes_the_terms_is_part_of_the_loss(read: str, pin: Pin) -> None:
    assert compare(pin(), pin(read)).refused and compare(pin(read), pin()).refused


@pytest.mark.parametrize("read", ['terms.get("z")', "report(terms)", "len(terms)", "getitem(target, 0)"])
def test_a_metric_that_only_reads_the_terms_may_be_edited(read: str, pin: Pin) -> None:
    assert not compare(pin(), pin(read, epochs=2)).refused


@pytest.mark.parametrize("epochs", [1, 2])
def test_an_unedited_job_fits_a_pin_that_left_out_other_parts(epochs: int, pin: Pin) -> None:
    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr("unbroken.preflight.texts.slicing.may_change", lambda *_: False)
        earlier.setattr("unbroken.preflight.texts.collect.without_formatting", lambda path, text: text)
        stored = pin('take(terms, "z")', settings="---\n")
    assert not compare(stored, pin('take(terms, "z")', epochs, "---\n")).refused
    assert compare(stored, pin('take(terms, "error")', epochs, "---\n")).refused
