"""A job that would not compute what the plain loop does is refused before step 1, and its harmless twin is not."""

import re
import runpy
from pathlib import Path

import pytest

from tests.numerics.test_meaning import EDGES
from tests.preflight.test_bad_input import assert_one_message
from tests.support.harness import sets, unbroken
from tests.support.inprocess import path
from tests.support.preflight import outcomes

ENTANGLED = path("entangled")
OTHER_RESULTS = r"cannot be made exact: by itself it gave other results.*"
OTHER_GRADIENT = r"cannot be made exact: .* got another gradient.*"
NOT_LINEAR = r"layer 1 \(Linear\) .* hook on 1.weight is not linear.*clip_norm"
REFUSALS = {
    "a mask in a global": rf"layer 10 \(Layer\) {OTHER_RESULTS}tuple of outputs",
    "a mask that must be there": r"layer 1 \(Layer\) .* fails by itself.*tuple of outputs.*KeyError",
    "a mask behind a gate at zero": rf"layer 1 \(Gated\) {OTHER_RESULTS}",
    "a global among like layers": r"layer \d \(Layer\) cannot be made exact",
    "a global from a later builder": rf"layer 0 \(Layer\) {OTHER_RESULTS}",
    "an auxiliary loss": rf"layer 3 \(Linear\) with the loss {OTHER_RESULTS}auxiliary loss",
    "an auxiliary gradient": rf"layer 1 \(Layer\) {OTHER_GRADIENT}auxiliary loss",
    "a global in the backward pass": rf"layer 0 \(Linear\) {OTHER_GRADIENT}through a global",
    "a gradient through earlier layers": rf"layer 1 \(Layer\) with the loss {OTHER_RESULTS}autograd.grad",
    "a gradient through an earlier hook": rf"layer 1 \(Layer\) with the loss {OTHER_RESULTS}hook",
    "a skip that is overwritten": rf"layer 1 \(Layer\) {OTHER_RESULTS}in place",
    "a hook on one use of a tie": rf"layer 2 \(Linear\) {OTHER_GRADIENT}every use",
    "a hook on the second use of a tie": rf"layer 2 \(Linear\) {OTHER_GRADIENT}every use",
    "an attribute on one use of a tie": r"layer 2 \(Linear\) .* other optimizer settings",
    "a hook that clips rarely": NOT_LINEAR,
    "a hook that clips the sum": NOT_LINEAR,
    "a hook that halves the sum": NOT_LINEAR,
    "memory shared in a layer": r"layer 1 \(Sequential\) .* 1.2.weight shares memory with 1.0.weight",
    "memory shared between layers": r"layer 2 \(Linear\) .* 2.weight shares memory with 0.weight.*`tied`",
    "a view of a weight": rf"layer 1 \(Viewing\) {OTHER_RESULTS}a view",
    "a global that a weight was made from": rf"layer 1 \(Layer\) with the loss {OTHER_RESULTS}a view",
    "a target that is the input": rf"layer 1 \(Linear\) with the loss {OTHER_RESULTS}or the target",
    "a step that the schedule leaves in a global": "learning_rate cannot be made exact: .* has changed",
    "a cached norm of a weight": rf"layer 1 \(Caching\) {OTHER_RESULTS}a cached copy",
    "a parameter outside the layers": "SGD of layer 0 .* a parameter that it was not given",
    "a loss that counts": r"The loss, after layer 2 \(Linear\), .* must not count its calls",
    "a cached augmentation": "The data set cannot be made exact: example [49] depends on what was read before",
    "a rate that counts": "learning_rate cannot be made exact.* uses an instance of itertools.count",
    "a rate that reads a layer's global": "learning_rate cannot be made exact: .* has changed",
    "autocast left on": "changes autocast and leaves it changed.*`with` block",
    "no_grad left on": "changes the recording of gradients and leaves it changed",
}
ONE_LAYER_AT_A_TIME = 1 << 20
"""A value of --memory that leaves no room for two layers."""


def assert_refused(cases: list[str], **options: int) -> None:
    found = outcomes(ENTANGLED, {case: {"case": case} for case in cases}, **options)
    wrong = {
        case: one for case, one in found.items() if one[0] != 2 or not re.search(REFUSALS[case], one[1], re.DOTALL)
    }
    assert wrong == {}


def test_harmful_jobs_are_refused_with_the_layer_and_a_remedy() -> None:
    assert_refused(list(runpy.run_path(str(ENTANGLED))["HARMFUL"]))


def test_harmful_jobs_are_found_in_a_model_that_no_process_can_hold() -> None:
    cases = ["a mask in a global", "an auxiliary loss", "a skip that is overwritten", "a hook on one use of a tie"]
    assert_refused(cases, memory=ONE_LAYER_AT_A_TIME)


@pytest.mark.parametrize("memory", [1 << 31, ONE_LAYER_AT_A_TIME])
def test_harmless_jobs_are_accepted(memory: int) -> None:
    found = outcomes(ENTANGLED, {case: {"case": case} for case in runpy.run_path(str(ENTANGLED))["HARMLESS"]}, memory)
    assert {case: one for case, one in found.items() if one != (0, "")} == {}


def test_jobs_at_the_edges_are_accepted() -> None:
    found = outcomes(path("edges"), {edge: {"edge": edge} for edge in EDGES})
    assert {edge: one for edge, one in found.items() if one != (0, "")} == {}


@pytest.mark.parametrize("command", ["run", "join", "plan", "reference"])
def test_every_command_refuses_and_writes_nothing(command: str, tmp_path: Path) -> None:
    case = "a mask in a global"
    flags = [] if command == "plan" else ["--dir", tmp_path / "run"]
    flags += ["--etcd", "127.0.0.1:1"] * (command == "join")
    done = unbroken(command, ENTANGLED, *sets(case=case), *flags, status=2, env={"UNBROKEN_TOKEN": "0f" * 32})
    assert_one_message(done, REFUSALS[case])
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("command", "case", "pattern"),
    [
        ("run", "a skip that is overwritten later", "changed its input 0 in place"),
        ("reference", "a gradient through earlier layers later", "took a gradient with respect to its input 1"),
    ],
)
def test_a_layer_that_relates_its_inputs_only_later_stops_the_run(
    command: str, case: str, pattern: str, tmp_path: Path
) -> None:
    flags = ["--workers", 2, "--stages", 2] * (command == "run")
    done = unbroken(command, ENTANGLED, *sets(case=case), "--dir", tmp_path, "--json", *flags, status=1)
    assert_one_message(done, rf"micro-batch 2: layer 1 \(Layer\) {pattern}")
    assert not done.all("step")


@pytest.mark.parametrize(("command", "ratio"), [("reference", 1e-9), ("reference", 1e-20), ("run", 1e-20)])
def test_a_gradient_beyond_the_range_of_the_sum_gets_one_warning(command: str, ratio: float, tmp_path: Path) -> None:
    flags = ["--workers", 2] * (command == "run")
    done = unbroken(command, path("wide"), *sets(ratio=ratio), "--dir", tmp_path, "--json", *flags)
    warnings = [event["message"] for event in done.all("warning") if "integer sum" in event["message"]]
    assert len(warnings) == (ratio < 1e-13) and all(
        "50% of the elements of the gradient of 1.weight" in w for w in warnings
    )


def test_a_count_that_depends_on_the_weights_must_be_detached() -> None:
    found = outcomes(path("across"), {count: {"count": count, "steps": 4} for count in ("learnt", "detached")})
    assert found["learnt"][0] == 2 and "count.detach()" in found["learnt"][1] and found["detached"] == (0, "")
