"""Bad input is refused before step 1, and a job's own error fails it once. Either way there is one clear message."""

import re
from pathlib import Path

import pytest

from tests.support.harness import ROOT, Command, sets, unbroken
from tests.support.inprocess import load, path, planned, train
from unbroken.errors import JobFailed, Refused
from unbroken.job import load_job
from unbroken.numerics.model import empty_model

FAULTY = path("faulty")
REFUSALS = {
    "empty": "the data set is empty",
    "stream": "map-style",
    "no target": "must be a pair",
    "no batch": "micro_batch must be a positive integer",
    "mean loss": "loss must return a pair.* a tensor of shape",
    "loss by item": r"loss must return a pair.* shape \[2, 3\]",
    "loss as number": "loss must return a pair",
    "negative count": "loss must return a pair",
    "statistics": r"layer 2 \(BatchNorm1d\) cannot be made exact.*running statistics",
    "rare statistics": r"layer 1 \(Middle\) cannot be made exact.*1.norm.running_mean",
    "spectral norm": r"layer 2 .* cannot be made exact: its forward pass changes",
    "max_norm": r"layer 0 \(Lookup\) cannot be made exact: with max_norm",
    "counts": r"layer 1 \(Middle\) cannot be made exact: run twice",
    "own random": r"layer 1 \(Middle\) cannot be made exact: run twice",
    "running maximum": r"layer 1 \(Middle\) cannot be made exact: run twice",
    "first input": r"layer 1 \(Middle\) cannot be made exact: run twice",
    "own seed": r"layer 1 \(Middle\) cannot be made exact: built twice",
    "returns dict": r"layer 1 \(Middle\) returned dict",
    "lazy": "layer 2 .* no value yet",
    "built": "layer 2 must be a function that builds a module",
    "built outside": "layer 2 .* parameters that exist outside it",
    "no module": "layer 2 returned .* not an nn.Module",
    "builder raises": "(?s)the builder of layer 2.*faulty.py.*TypeError",
    "closure": "LBFGS of layer 1 cannot be made exact",
    "global optimizer": "Normalised of layer \\d .* values of other layers",
    "forgetful optimizer": "Forgetful of layer 1 .* `UPDATES` has changed",
    "slowly forgetful optimizer": "LooksAhead of layer 1 .* `UPDATES` has changed",
    "scheduler": "SGD of layer 1 .*SCHEDULERS.* has changed",
    "no optimizer": "must return a torch.optim.Optimizer",
    "tie unknown": "layer 2 .* has no such parameter",
    "tie out of range": r"tied has \(3, 'bias'\)",
}
FAILURES = {
    "raises at once": r"step 1.* layer 1 \(Middle\).*faulty.py.*ValueError: a bug of mine",
    "raises": r"step 3.* layer 1 \(Middle\).*faulty.py.*ValueError: a bug of mine",
    "backward raises": r"step 3.*backward pass of layer 1 \(Middle\).*faulty.py.*ZeroDivisionError",
    "example raises": "step 3, on example 9.*faulty.py.*no such record",
    "nan": r"step 3.*not finite.*output of layer 1 \(Middle\), on examples \[8, 9\]",
    "infinite gradient": r"step 3.*not finite.*gradient of 1.gain in layer 1 \(Middle\), on examples \[8, 9\]",
    "late change": "step 3.*layer 1 changed.*may not change its own",
}


def assert_one_message(done: Command, pattern: str) -> None:
    """`wait` has checked that no process is left."""
    assert done.errors.startswith("unbroken: ") and done.errors.count("unbroken: ") == 1, done.errors
    assert re.search(pattern, done.errors, re.DOTALL), done.errors
    assert str(ROOT / "src") not in done.errors and done.errors.count("Traceback") <= 1, done.errors


@pytest.mark.parametrize("fault", REFUSALS)
def test_refusals(fault: str) -> None:
    with pytest.raises(Refused, match=REFUSALS[fault]):
        planned(load("faulty", fault=fault))


@pytest.mark.parametrize("fault", FAILURES)
def test_failures_in_one_process(fault: str) -> None:
    with pytest.raises(JobFailed, match=f"(?s){FAILURES[fault]}"):
        train(load("faulty", fault=fault))


def test_a_layer_may_not_change_how_its_process_computes(tmp_path: Path) -> None:
    """In a process of its own, since the change would outlast the test."""
    done = unbroken("reference", FAULTY, *sets(fault="switch"), "--dir", tmp_path, status=2)
    assert_one_message(done, r"layer 2 \(Linear\) cannot be made exact: it changes the flushing of denormal numbers")


def test_unequal_weights_cannot_be_tied() -> None:
    model = empty_model(load("faulty", fault="tie unequal"))
    model.build(1, at_start=True)
    with pytest.raises(Refused, match="differ in shape"):
        model.build(2, at_start=True)


@pytest.mark.parametrize(
    ("source", "pattern"),
    [
        ("def job(:", "(?s)failed to load.*SyntaxError"),
        ("import nothing_of_the_kind", "(?s)failed to load.*line 1.*ModuleNotFoundError"),
        ("raise SystemExit(0)", "failed to load"),
        ("work = 1", r"must define a function job\(\)"),
        ("def job(): pass", "must return an unbroken.Job, not NoneType"),
        ("def job(width): pass", "missing a required argument: 'width'"),
        ("from unbroken import Job\ndef job(): return Job(steps=1)", "(?s)line 2.*missing"),
    ],
)
def test_broken_job_files(source: str, pattern: str, tmp_path: Path) -> None:
    (tmp_path / "broken.py").write_text(source)
    with pytest.raises(Refused, match=pattern):
        load_job(tmp_path / "broken.py")


@pytest.mark.parametrize(
    ("command", "words", "pattern"),
    [
        ("run", ["no/such/job.py"], "no job file at .*no/such/job.py"),
        ("run", [ROOT / "LICENSE"], "not a Python file"),
        ("run", [FAULTY, *sets(fault="exits")], "ended its process"),
        ("run", [FAULTY, "--set", "widht=3"], "widht.*It takes fault, steps"),
        ("run", [FAULTY, *sets(fault="empty")], REFUSALS["empty"]),
        ("run", [FAULTY, *sets(fault="builder raises")], "the builder of layer 2.*faulty.py.*TypeError"),
        ("run", [FAULTY, *sets(fault="mean loss")], REFUSALS["mean loss"]),
        ("run", [FAULTY, *sets(fault="statistics")], REFUSALS["statistics"]),
        ("run", [FAULTY, *sets(fault="tie unequal")], "tied weights 1.gain and 2.bias differ"),
        ("run", [FAULTY, "--workers", 4, "--stages", 4], "--stages 4 is more than the job's 3 layers"),
        ("run", [FAULTY, *sets(fault="large"), "--memory", "450MiB"], r"layer 2 .*--memory"),
        ("run", [FAULTY, *sets(fault="huge"), "--memory", "450MiB"], "layer 2 .*--memory"),
        ("run", [FAULTY, "--memory", "lots"], "--memory: 'lots' is not a size"),
        ("reference", [FAULTY, "--set", "steps"], "--set takes NAME=VALUE"),
        ("reference", [FAULTY, *sets(fault="statistics")], REFUSALS["statistics"]),
    ],
    ids=lambda value: str(value[-1]).rpartition("/")[2] if isinstance(value, list) else value[:9],
)
def test_commands_refuse_with_status_2(command: str, words: list[object], pattern: str, tmp_path: Path) -> None:
    done = unbroken(command, *words, "--dir", tmp_path / "run", "--json", status=2)
    assert_one_message(done, pattern)
    assert done.events == [] and not (tmp_path / "run").exists()


@pytest.mark.parametrize("fault", FAILURES)
def test_a_run_fails_once_with_status_1(fault: str, tmp_path: Path) -> None:
    flags = ["--workers", 6, "--stages", 3, "--deadline", 60, "--json"]
    done = unbroken("run", FAULTY, "--dir", tmp_path, *flags, *sets(fault=fault), status=1)
    assert_one_message(done, FAILURES[fault])
    assert list(done.bits()) == ([] if fault == "raises at once" else [1, 2])
    assert fault == "late change" or not done.all("evicted")


def test_data_that_differs_from_worker_to_worker_is_refused(tmp_path: Path) -> None:
    done = unbroken("run", FAULTY, "--dir", tmp_path, "--workers", 2, "--json", *sets(fault="unseeded data"), status=2)
    assert_one_message(done, "data set cannot be made exact")
    assert not done.all("step")


def test_the_reference_fails_with_status_1(tmp_path: Path) -> None:
    done = unbroken("reference", FAULTY, "--dir", tmp_path, *sets(fault="raises"), status=1)
    assert_one_message(done, FAILURES["raises"])
