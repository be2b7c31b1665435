"""A layer that relies on a relation between its inputs only rarely stops the run, and a harmless one trains."""

import runpy
from copy import deepcopy
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.preflight.test_bad_input import assert_one_message
from tests.support import plain_loop
from tests.support.harness import bits_of, sets, unbroken
from tests.support.inprocess import load, path, probe
from tests.support.preflight import outcomes
from unbroken.errors import JobFailed
from unbroken.numerics import reference
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.step import Step
from unbroken.preflight.checks.comparison import allowed_uses, with_reads
from unbroken.preflight.checks.plain_loop import Variant, run_isolated, run_plain_loop

ENTANGLED = path("entangled")
DEFINITIONS = runpy.run_path(str(ENTANGLED))
IN_PLACE = "changed its input 0 in place.*not in place"
HOOK = "changed the gradient of its input 0 with a hook.*Hook a clone"
GRADIENT = r"took a gradient with respect to its input \d.*into one layer"
STOPS = {
    "a skip that is overwritten later": (1, IN_PLACE),
    "a gradient through earlier layers later": (1, GRADIENT),
    "a hook on a skip later": (1, HOOK),
    "a hook in place on a skip later": (1, HOOK),
    "a hook on a skip's node later": (1, HOOK),
    "a hook on a carried input later": (3, HOOK),
    "a hook that begins to clip": (1, HOOK),
    "a write to .data later": (1, IN_PLACE),
    "a write that begins to change values": (1, IN_PLACE),
    "a write whose alias is rarely read": (1, IN_PLACE),
    "a hook whose alias is rarely read": (1, HOOK),
    "a rare alias": (1, IN_PLACE),
    "a rare view, carried": (2, IN_PLACE),
    "a rare alias that is rarely hooked": (2, HOOK),
    "a rare alias that the loss overwrites": (1, IN_PLACE),
    "a rare dependence": (1, GRADIENT),
    "a rare buffer": (1, IN_PLACE),
    "a rare target": (1, IN_PLACE),
    "a target that rarely overlaps the input": (0, IN_PLACE),
    "a rare gradient through an earlier hook": (1, GRADIENT),
    "a skip that an evaluation overwrites": (1, IN_PLACE),
}


def built(case: str, guarded: bool, one_window: bool = True) -> Model:
    job = load("entangled", case=case, steps=3)
    model, layers = empty_model(job), range(len(job.layers))
    if guarded:
        windows = [layers] if one_window else [[index] for index in layers]
        items = run_plain_loop(empty_model(job), windows, Variant())
        chains = zip(windows, items, items, strict=True)
        records = [with_reads(one, run_isolated(empty_model(job), window, inputs)) for window, inputs, one in chains]
        model.allowed_uses = allowed_uses(probe(job), records)
    reference.build_whole(model)
    return model


def curve_of(model: Model) -> plain_loop.Curve:
    return [(result.loss, result.grad_norm, result.count) for *_, result in reference.train(model)]


def test_the_preflight_accepts_them_all() -> None:
    cases = DEFINITIONS["LATE"] | DEFINITIONS["LATE_AND_HARMLESS"]
    found = outcomes(ENTANGLED, {case: {"case": case} for case in cases})
    assert {case: one for case, one in found.items() if one != (0, "")} == {}


@pytest.mark.parametrize("case", DEFINITIONS["LATE"])
def test_a_rare_use_of_a_relation_stops_the_job_with_the_layer_and_a_remedy(case: str) -> None:
    model, (layer, pattern) = built(case, guarded=True), STOPS[case]
    with pytest.raises(JobFailed, match=rf"(step 1, on micro-batch 2|evaluation.*): layer {layer} \(Layer\) {pattern}"):
        curve_of(model)
        reference.evaluate(model, 3, 1)


@pytest.mark.parametrize("case", DEFINITIONS["LATE_AND_HARMLESS"])
def test_a_harmless_use_trains_with_unchanged_bits_as_the_plain_loop_does(case: str) -> None:
    model, unguarded = built(case, guarded=True), built(case, guarded=False)
    expected = plain_loop.train(model.job, deepcopy(nn.Sequential(*model.layers.values())))
    assert (curve := curve_of(model)) == curve_of(unguarded)
    assert model.digests() == unguarded.digests()
    assert plain_loop.disagreements(curve, expected) == []


def test_a_write_to_the_target_is_not_allowed_by_a_comparison_whose_window_lacks_the_loss() -> None:
    with pytest.raises(JobFailed, match=rf"layer 0 \(Layer\) {IN_PLACE}"):
        curve_of(built("a target that is the input", guarded=True, one_window=False))


def test_a_single_new_output_is_sent_alone() -> None:
    (only,) = Step(built("in place first", guarded=True), [], 1).forward(range(1), 0)
    assert only is not None and only.is_floating_point()


def test_a_watched_layer_still_splits_its_backward_pass() -> None:
    model = built("one tensor twice", guarded=True)
    bucket = Bucket(list(model.layer_states.values()), 3, model.device)
    step = Step(model, [bucket], 1)
    step.forward(range(3), 0)
    step.backward(range(3), 0, split=[1])
    before = bucket.elements.clone()
    step.backward_weights(range(1, 2), 0)
    assert not torch.equal(bucket.elements, before)


@pytest.mark.parametrize("case", ["a rare alias that is rarely hooked", "a rare view, carried"])
def test_relations_reach_a_later_stage(case: str, tmp_path: Path) -> None:
    flags = ["--workers", 3, "--stages", 3, "--dir", tmp_path, "--json"]
    done = unbroken("run", ENTANGLED, *sets(case=case), *flags, status=1)
    assert_one_message(done, rf"micro-batch 2: layer 2 \(Layer\) {STOPS[case][1]}")
    assert not done.all("step")


@pytest.mark.parametrize("case", ["a rare alias that is only read", "a write after its alias was read"])
def test_relations_between_stages_change_no_bit(case: str, tmp_path: Path) -> None:
    flags = ["--workers", 3, "--stages", 3, "--dir", tmp_path / "run", "--json"]
    done = unbroken("run", ENTANGLED, *sets(case=case, steps=3), *flags)
    expected = unbroken("reference", ENTANGLED, *sets(case=case, steps=3), "--dir", tmp_path / "reference", "--json")
    assert bits_of(done.all("step")) == bits_of(expected.all("step"))
