"""A spot check stops a layer that can tell its inputs are copies, even on rare inputs only, and passes look-alikes."""

from collections.abc import Iterator

import pytest

from tests.numerics.test_related_inputs import DEFINITIONS, ENTANGLED, built
from tests.support.inprocess import load, probe
from tests.support.preflight import outcomes
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.batches import data_order
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.samples import Named, PassSample, Sampler
from unbroken.numerics.step import Step
from unbroken.preflight.profile import JobProfile
from unbroken.preflight.profiling.assembly import layer_profiles
from unbroken.preflight.spot_checks import recompute
from unbroken.preflight.spot_checks.recompute import Inexact, Recomputer

SEPARATE = "can tell that it gets separate copies.*one more output"
IN_PLACE = "changes an input in place.*not in place"
STOPS = {
    "one object, rarely": (2, SEPARATE),
    "one object, rarely compared": (1, SEPARATE),
    "one object in the batch": (0, SEPARATE),
    "one object, which only a gradient shows": (1, SEPARATE),
    "one object, behind a gate at zero": (1, SEPARATE),
    "a rare attribute": (1, SEPARATE),
    "a table in a closure": (2, IN_PLACE),
    "an output that a hook keeps": (1, IN_PLACE),
    "an alias read after an allowed write": (1, IN_PLACE),
    "a detached alias of an allowed write": (1, IN_PLACE),
    "a later reader of an allowed hook's alias": (1, SEPARATE),
}
SHORT = 2
"""The micro-batch on which the jobs in `STOPS` go wrong."""


def checker_for(model: Model, case: str, memory: int = 1 << 30) -> Recomputer:
    job, allowed = load("entangled", case=case), dict(model.allowed_uses or {})
    profile = JobProfile(
        layer_profiles(probe(job), job.layers), (), data_order(job), job.steps, None, {}, 0, None, allowed
    )
    return Recomputer(empty_model(job), profile, memory)


def samples(model: Model, number: int, micro_batch: int) -> Iterator[tuple[PassSample, Named]]:
    """One sample of each layer, taken as a worker takes them."""
    layers, sampler = range(len(model.layers)), Sampler(dict.fromkeys(model.layers, micro_batch))
    step = Step(model, [Bucket(list(model.layer_states.values()), 3, model.device)], number, sampler=sampler)
    step.forward(layers, micro_batch)
    step.backward(layers, micro_batch)
    for (index, _), recording in sampler.recordings.items():
        layer_state = model.layer_states[str(index)]
        sample = PassSample(
            number, index, micro_batch, {layer_state.name: layer_state.digests().weights}, recording.results
        )
        yield sample, recording.tensors | layer_state.weights()


def test_the_preflight_accepts_them_all() -> None:
    cases = DEFINITIONS["COPIES_DIFFER"] | DEFINITIONS["COPIES_AGREE"]
    found = outcomes(ENTANGLED, {case: {"case": case} for case in cases})
    assert {case: one for case, one in found.items() if one != (0, "")} == {}


@pytest.mark.parametrize("case", DEFINITIONS["COPIES_DIFFER"])
def test_the_first_layers_sample_is_enough_to_name_the_layer_and_a_remedy(case: str) -> None:
    model, (layer, pattern) = built(case, guarded=True), STOPS[case]
    checker = checker_for(model, case)
    assert checker.difference(*next(samples(model, 1, 0))) == ""
    with pytest.raises(Inexact, match=rf"step 1, on micro-batch {SHORT}.* layer {layer} \(\w+\)[a-z ]* {pattern}"):
        checker.difference(*next(samples(model, 1, SHORT)))


@pytest.mark.parametrize("case", [*DEFINITIONS["COPIES_AGREE"], *DEFINITIONS["LATE_AND_HARMLESS"]])
def test_a_harmless_job_passes(case: str) -> None:
    model = built(case, guarded=True)
    checker = checker_for(model, case)
    for step, micro_batch in ((step, micro_batch) for step in (1, 2, 3) for micro_batch in (0, 1, SHORT)):
        assert [checker.difference(*sample) for sample in samples(model, step, micro_batch)] == [""] * len(model.layers)


@pytest.mark.parametrize("case", ["in place first", "a mask and positions from a buffer, carried"])
def test_an_ordinary_job_runs_no_chain(case: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr(recompute, "ChainCheck")
    model = built(case, guarded=True)
    checker = checker_for(model, case)
    assert not any(checker.difference(*sample) for sample in samples(model, 1, 0))


def test_a_chain_that_is_cut_short_for_memory_is_reported() -> None:
    model = built(case := "a table in a closure", guarded=True)
    checker = checker_for(model, case, memory=0)
    assert checker.difference(*next(samples(model, 1, SHORT))) == ""
    assert "layer 0 (Layer)" in checker.omission and "do not fit in memory" in checker.omission
