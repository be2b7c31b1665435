"""A spot check stops a layer that can rarely tell copies from an earlier layer's outputs, and passes look-alikes."""

from collections.abc import Iterator

import pytest

from tests.inprocess import load, probe
from tests.surveying import outcomes
from tests.test_related_inputs import DEFINITIONS, ENTANGLED, built
from unbroken.exact import recompute
from unbroken.exact.batches import data_order
from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.recompute import Inexact, Recomputer
from unbroken.exact.samples import Named, PassSample, Sampler
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.survey import empty_model, layer_facts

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
"""The micro-batch on which those go wrong."""


def checker_for(model: Model, case: str, memory: int = 1 << 30) -> Recomputer:
    job, allowed = load("entangled", case=case), dict(model.allowed_uses or {})
    facts = Facts(layer_facts(probe(job), job.layers), (), data_order(job), job.steps, None, {}, 0, None, allowed)
    return Recomputer(empty_model(job), facts, memory)


def samples(model: Model, number: int, micro_batch: int) -> Iterator[tuple[PassSample, Named]]:
    """One of each layer, as a worker takes them."""
    layers, sampler = range(len(model.layers)), Sampler(dict.fromkeys(model.layers, micro_batch))
    step = Step(model, [Bucket(list(model.parts.values()), 3, model.device)], number, sampler=sampler)
    step.forward(layers, micro_batch)
    step.backward(layers, micro_batch)
    for (index, _), recording in sampler.recordings.items():
        part = model.parts[str(index)]
        sample = PassSample(number, index, micro_batch, {part.name: part.digests().weights}, recording.results)
        yield sample, recording.tensors | part.weights()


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
