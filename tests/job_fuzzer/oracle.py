"""Runs one generated job as the reference, as a pipeline and with a resume, and judges the results."""

import math
import re
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum
from functools import partial
from pathlib import Path

import safetensors.torch
import torch

import unbroken as package
from tests.job_fuzzer import plain_loop
from tests.job_fuzzer.commands import Result, in_new_process, unbroken
from tests.job_fuzzer.generator import Case, Layout
from tests.job_fuzzer.plain_loop import Weights
from tests.support.harness import Bits, bits_of
from tests.support.plain_loop import Curve

_NAMES_A_CAUSE = re.compile(r"layer \d|tied weight|data set|collate|loss|optimizer|learning_rate|lr_scheduler", re.I)
_UNBROKEN_FRAME = f'File "{Path(package.__file__).parent}/'


class Outcome(StrEnum):
    TRAINED = "trained"
    REFUSED = "refused"
    STOPPED = "stopped"
    FALSE_ALARM = "FALSE ALARM"
    NOT_REFUSED = "NOT REFUSED"
    BITS_DIFFER = "BITS DIFFER"
    NOT_THE_PLAIN_LOOP = "NOT THE PLAIN LOOP"
    BAD_EXIT = "BAD EXIT"
    """A hang, a crash, a traceback from Unbroken's own code, or a message that names no cause."""
    INVALID_JOB = "INVALID JOB"
    """The plain loop cannot train the job, which is a mistake of the generator."""


@dataclass(frozen=True)
class Judgement:
    outcome: Outcome
    detail: str = ""
    error: float = 0.0
    """The largest difference from the plain loop, as a share of its tolerance."""

    @property
    def passed(self) -> bool:
        return self.outcome in (Outcome.TRAINED, Outcome.REFUSED, Outcome.STOPPED)


def judge(case: Case) -> Judgement:
    with tempfile.TemporaryDirectory(prefix="job-fuzzer-") as name:
        folder = Path(name)
        (folder / "job.py").write_text(case.source)
        results = dict(_train_in_every_way(case, folder))
        if problem := _judge_exits(case, results):
            return problem
        ended = [result for result in results.values() if result.status != 0]
        # Only `run` checks during training. So the reference may go on with a trap that a run has reported.
        finished = [way for way in ("pipeline", "resumed", "reference") if way in results and not results[way].status]
        if any(results[way].status for way in results if way != "reference") and "reference" in finished:
            finished.remove("reference")
        judgement = _judge_training(case, folder, results, finished) if finished else Judgement(Outcome.TRAINED)
        if ended and judgement.passed:
            return Judgement(Outcome.REFUSED if ended[0].status == 2 else Outcome.STOPPED, ended[0].errors.strip())
        return judgement


def _train_in_every_way(case: Case, folder: Path) -> Iterator[tuple[str, Result]]:
    def run(directory: str, layout: Layout, steps: int) -> Result:
        stages, replicas = layout
        flags = f"--workers {stages * replicas} --stages {stages} --max-stages {stages} --set steps={steps}"
        result = unbroken("run", job, "--dir", folder / directory, "--json", "--dashboard", "off", *flags.split())
        for event in (event for event in result.events if event["event"] == "layout"):
            assert len({worker["stage"] for worker in event["workers"]}) == stages, (case.seed, event)
        return result

    job = folder / "job.py"
    yield "reference", unbroken("reference", job, "--dir", folder / "reference", "--json")
    yield "pipeline", (pipeline := run("pipeline", case.pipeline, case.steps))
    if pipeline.status and not pipeline.events:  # The checks before step 1 do not depend on the layout.
        return
    yield "before the resume", (before := run("resumed", case.before_resume, case.resume_step))
    if before.status == 0:
        after = run("resumed", case.after_resume, case.steps)
        assert not after.events or after.events[0]["from_step"] == case.resume_step, (case.seed, after.events[0])
        yield "resumed", Result(after.status, before.events + after.events, after.errors)


def _judge_exits(case: Case, results: dict[str, Result]) -> Judgement | None:
    for way, result in results.items():
        detail = f"{way}: exit status {result.status}: {result.errors.strip()}"
        message = result.errors.rpartition("unbroken: ")[2]
        if result.status not in (0, 1, 2) or _UNBROKEN_FRAME in result.errors:
            return Judgement(Outcome.BAD_EXIT, detail)
        if result.status == 1 and not _NAMES_A_CAUSE.search(message):
            return Judgement(Outcome.BAD_EXIT, detail)
        if case.must_be_refused and result.status != 2:
            return Judgement(Outcome.NOT_REFUSED, detail)
        if result.status and case.trap is None:
            return Judgement(Outcome.FALSE_ALARM, detail)
    return None


def _judge_training(case: Case, folder: Path, results: dict[str, Result], finished: list[str]) -> Judgement:
    """Every way of training that finished must be right, even if another way was stopped."""
    try:
        bits = {way: bits_of(results[way].events) for way in finished}
    except AssertionError as error:
        return Judgement(Outcome.BITS_DIFFER, str(error))
    first = finished[0]
    for way in finished:
        for step in range(1, case.steps + 1):
            if step not in bits[way] or bits[way][step] != bits[first][step]:
                detail = f"step {step}: {way} has {bits[way].get(step)}, and {first} has {bits[first].get(step)}"
                return Judgement(Outcome.BITS_DIFFER, detail)
    plain = in_new_process(partial(plain_loop.train, folder / "job.py", folder / "plain.pt"))
    if plain.status != 0:
        return Judgement(Outcome.INVALID_JOB, plain.errors)
    if (export := unbroken("export", folder / first, folder / "export")).status != 0:
        return Judgement(Outcome.BAD_EXIT, f"export: {export.errors}")
    curve, initial, final = torch.load(folder / "plain.pt")
    weights = safetensors.torch.load_file(folder / "export" / "model.safetensors")
    errors = [
        *_curve_errors(case, folder, bits[first], curve),
        *_weight_errors(case.steps, 0.25 if case.low_precision else 2e-3, weights, initial, final),
    ]
    if beyond := [detail for error, detail in errors if not error <= 1]:
        return Judgement(Outcome.NOT_THE_PLAIN_LOOP, f"{first}: {beyond[0]}")
    return Judgement(Outcome.TRAINED, error=max(error for error, _ in errors))


def _curve_errors(case: Case, folder: Path, bits: Bits, curve: Curve) -> Iterator[tuple[float, str]]:
    """Rounding errors add up, so the tolerances grow with the step. Stops at the first step that is wrong."""
    for step, expected in enumerate(curve, 1):
        loss, norm, count = _step_errors(case, step, bits, expected, 1 + step / 10)
        errors = [loss, norm, count]
        if step > 1 and norm[0] > 1 and loss[0] <= 1:
            again = _errors_from_equal_weights(case, folder, bits, step)
            errors = [loss, count, *((error, f"{norm[1]}; compared again, {detail}") for error, detail in again)]
        yield from errors
        if not all(error <= 1 for error, _ in errors):
            return


def _errors_from_equal_weights(case: Case, folder: Path, bits: Bits, step: int) -> Iterator[tuple[float, str]]:
    """A gradient jumps where a ReLU's input crosses zero, so the last bit of a weight can change a norm by 10%.

    That excuses a norm only if the weights before its step differ from the plain loop's by rounding alone, and the
    plain loop, given the run's weights, agrees on the step with no allowance for earlier steps.
    """
    job, run, export = folder / "job.py", folder / f"before-{step}", folder / f"export-before-{step}"
    before = unbroken("reference", job, "--dir", run, "--json", "--set", f"steps={step - 1}")
    if before.status != 0 or bits_of(before.events)[step - 1] != bits[step - 1]:
        yield math.inf, f"the reference did not repeat step {step - 1}: {before.errors}"
        return
    assert unbroken("export", run, export).status == 0, case.seed
    weights = safetensors.torch.load_file(export / "model.safetensors")
    if (plain := in_new_process(partial(plain_loop.train, job, folder / "again.pt", (step, weights)))).status != 0:
        yield math.inf, f"the plain loop failed: {plain.errors}"
        return
    curve, initial, replaced = torch.load(folder / "again.pt")
    yield from _weight_errors(step - 1, 0.0, weights, initial, replaced)
    yield from _step_errors(case, step, bits, curve[-1], 1.0)


def _step_errors(
    case: Case, step: int, bits: Bits, expected: tuple[float, ...], growth: float
) -> Iterator[tuple[float, str]]:
    tolerances = (1e-2, 5e-2, 1e-12) if case.low_precision else (1e-5, 1e-4, 1e-12)
    for what, tolerance, got, plain in zip(("loss", "norm", "count"), tolerances, bits[step], expected):  # noqa: B905
        error = abs(got - plain) / max(abs(plain), 1e-3) / (tolerance * growth)
        yield error, f"the {what} of step {step} is {got}, and {plain} in the plain loop"


def _weight_errors(
    steps: int, share: float, weights: Weights, initial: Weights, final: Weights
) -> Iterator[tuple[float, str]]:
    """A parameter's tolerance is a `share` of the distance that training moved it, plus its own rounding error."""
    for name, expected in final.items():
        error, moved, size = (
            t.abs().double().norm().item() for t in (weights[name] - expected, expected - initial[name], expected)
        )
        tolerance = share * moved + torch.finfo(expected.dtype).eps * math.sqrt(steps) * size + 1e-12
        yield error / tolerance, f"{name} ends {error:.3g} from the plain loop's, which moved it by {moved:.3g}"
