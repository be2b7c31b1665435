"""Trains a generated module with the real commands, and judges that by the untouched module in a plain loop."""

import itertools
import json
import math
import re
import runpy
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import torch

from tests.cutting.test_styles import cut
from tests.job_fuzzer.commands import Result, in_new_process, unbroken
from tests.job_fuzzer.oracle import Judgement, Outcome
from tests.job_fuzzer.whole_modules import Module
from tests.support.chunks import record_in_chunks
from tests.support.harness import bits_of
from unbroken import at_step
from unbroken.cutting.replay import AnotherBranch
from unbroken.cutting.values import hashes_of
from unbroken.numerics.outputs import checked_outputs

_TOLERANCE = 1e-4
_PIPELINE = ["--workers", "3", "--stages", "3", "--max-stages", "3", "--dashboard", "off"]


def judge(module: Module) -> Judgement:
    """Every tenth also runs as a pipeline."""
    with tempfile.TemporaryDirectory(prefix="module-fuzzer-") as name:
        (path := Path(name, "job.py")).write_text(module.source)
        if (plain := in_new_process(partial(_plain_loop, path))).status != 0:
            return Judgement(Outcome.INVALID_JOB, plain.errors)
        results = [unbroken("reference", path, "--dir", Path(name, "reference"), "--json")]
        if results[0].status == 0 and module.seed % 10 == 0:
            results.append(unbroken("run", path, "--dir", Path(name, "run"), "--json", *_PIPELINE))
        is_sound = results[0].status == 0 and not module.trap
        if is_sound and (repeated := in_new_process(partial(_repeat_with_new_layers, path))).status != 0:
            return Judgement(Outcome.BITS_DIFFER, repeated.errors)
    expected, last = {(one["event"], one["step"]): one for one in plain.events}, results[-1]
    for result in results:
        if differences := list(_differences(result, expected)):
            return Judgement(Outcome.NOT_THE_PLAIN_LOOP, differences[0])
    if last.status not in (0, 1, 2) or ("Traceback" in last.errors and AnotherBranch.__name__ not in last.errors):
        return Judgement(Outcome.BAD_EXIT, last.errors)
    if last.status:
        has_trained = any(event["event"] == "step" for event in last.events)
        return Judgement(Outcome.STOPPED if has_trained else Outcome.REFUSED, last.errors.rpartition("unbroken: ")[2])
    if bits_of(last.events) != bits_of(results[0].events):
        return Judgement(Outcome.BITS_DIFFER)
    if not expected.keys() <= {(event["event"], event.get("step")) for event in last.events}:
        return Judgement(Outcome.BAD_EXIT, "It exited 0 without all steps and evaluations.")
    return Judgement(Outcome.TRAINED)


def cause_of(judgement: Judgement) -> str:
    """The start of a refusal, without what differs among modules."""
    reason = re.split("cannot be cut into layers: |cannot be made exact: ", judgement.detail)[-1]
    return re.sub(r"\d+", "N", " ".join(re.split(r", in /|, in or before|\. ", reason)[0].split()))[:150]


def _differences(result: Result, expected: dict[tuple[str, int], dict[str, float]]) -> Iterator[str]:
    for event in result.events:
        right = expected.get((event["event"], event.get("step")), {})
        for name in right.keys() & {"loss", "grad_norm"}:
            if not math.isclose(event[name], right[name], rel_tol=_TOLERANCE):
                yield f"{event['event']} {event['step']}: {name} is {event[name]}, and {right[name]} in the plain loop"


def _repeat_with_new_layers(path: Path) -> None:
    """As a spot check does, whose layers have not had the earlier batches. They must give the same outputs."""
    job = runpy.run_path(str(path))["job"]()
    layered = cut(job)
    alone, shared = record_in_chunks(layered, 1), record_in_chunks(layered, 3)
    assert alone == shared, "Layers that share a run of `forward` give other bits."
    builders = layered.layers[:-1]
    used = [build() for build in builders]
    for step, start in itertools.product(range(1, job.steps + 1), range(0, job.global_batch, job.micro_batch)):
        rows = job.dataset[(step - 1) * job.global_batch : step * job.global_batch][start : start + job.micro_batch]
        is_checked = start == job.micro_batch * (step % 3)
        with at_step(step):
            inputs = job.collate(rows)[:1]
            for build, layer in zip(builders, used, strict=True):
                outputs = [_copies(one(*_copies(inputs))) for one in ([layer, build()] if is_checked else [layer])]
                assert hashes_of(outputs[0]) == hashes_of(outputs[-1]), f"{type(layer).__name__} at step {step}"
                inputs = outputs[0]


def _copies(output: Any) -> list[Any]:
    tensors = checked_outputs(output, "")
    return [None if one is None else one.detach().requires_grad_(one.requires_grad).clone() for one in tensors]


def _plain_loop(path: Path) -> None:
    """Prints the events that a run must have."""
    job = runpy.run_path(str(path))["job"]()
    model = job.model()
    optimizer = job.optimizer(list(model.named_parameters()))

    def losses(rows: list[torch.Tensor], step: int, step_of_the_data: int) -> Iterator[tuple[torch.Tensor, int]]:
        for start in range(0, len(rows), job.micro_batch):
            with at_step(step_of_the_data):
                inputs, target = job.collate(rows[start : start + job.micro_batch])
            with at_step(step):
                yield job.loss(model(inputs), target)

    for step in range(job.steps + 1):
        if step:
            total, count = 0.0, 0
            for loss, items in losses(job.dataset[(step - 1) * job.global_batch : step * job.global_batch], step, step):
                loss.backward()
                total, count = total + loss.item(), count + items
            gradients = [one.grad.div_(count) for one in model.parameters() if one.grad is not None]
            norm = torch.nn.utils.get_total_norm(gradients).item()
            print(json.dumps({"event": "step", "step": step, "loss": total / count, "grad_norm": norm}))
            optimizer.step()
            optimizer.zero_grad()
        if job.eval_every and (step % job.eval_every == 0 or step == job.steps):
            model.eval()
            with torch.no_grad():
                totals, counts = zip(*losses(job.eval_dataset, step, 0), strict=True)
            print(json.dumps({"event": "evaluated", "step": step, "loss": float(sum(totals)) / sum(counts)}))
            model.train()
