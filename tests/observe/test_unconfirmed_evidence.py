"""`verify` passes over a wrong update only if it never counted."""

from unittest.mock import Mock

import pytest

from unbroken.checkpoint.records.logs import Evidence
from unbroken.comm.messages import first_generation
from unbroken.events import Evicted, LaidOut, Restored, Stepped, Warned
from unbroken.numerics.digests import Digests, model_hash
from unbroken.observe.evidence_checks import EvidenceCheck

RIGHT, WRONG = ({"0": Digests(value, value)} for value in ("right", "wrong"))
FIRST, SECOND = (first_generation(term, 0) + 1 for term in (1, 2))


def layout(generation: int) -> LaidOut:
    return LaidOut(0.0, generation, Mock(), (Mock(id="a", layers=(0,)), Mock(id="b", layers=(0,))), "1f1b")


@pytest.mark.parametrize("update_was", ["dropped", "reported", "built on"])
def test_a_wrong_update_whose_coordinator_died(update_was: str) -> None:
    run = Mock(layer_states=("0",), job=Mock(order=Mock(micro_batch=1, micro_batches_of=lambda _: 1)))
    steps = {step: Stepped(0.0, step, 0.0, 0.0, 1, model_hash(RIGHT), 0.0) for step in (1, 2)}
    events = [layout(FIRST), *[steps[1]] * (update_was == "reported"), layout(SECOND), *steps.values()]
    evidence = [
        Evidence("a", 1, FIRST, RIGHT, WRONG, {}, {}),
        Evidence("a", 2, SECOND, WRONG if update_was == "built on" else RIGHT, RIGHT, {}, {}),
        Evidence("b", 1, SECOND, RIGHT, RIGHT, {}, {}),
    ]
    assert any(EvidenceCheck(run, events, steps).check(evidence)) == (update_was != "dropped")


@pytest.mark.parametrize("update_was", ["rejected", "kept", "rejected, and built on"])
def test_a_wrong_update_of_a_step_that_was_computed_again(update_was: str) -> None:
    run = Mock(layer_states=("0",), job=Mock(order=Mock(micro_batch=1, micro_batches_of=lambda _: 1)))
    steps = {step: Stepped(0.0, step, 0.0, 0.0, 1, model_hash(RIGHT), 0.0) for step in (1, 2)}
    warning = Warned(0.0, "", rejected=None if update_was == "kept" else 1)
    events = [layout(FIRST), warning, layout(FIRST + 1), *steps.values()]
    evidence = [
        Evidence("a", 1, FIRST, RIGHT, WRONG, {}, {}),
        Evidence("a", 2, FIRST + 1, WRONG if "built on" in update_was else RIGHT, RIGHT, {}, {}),
        Evidence("b", 1, FIRST + 1, RIGHT, RIGHT, {}, {}),
    ]
    assert any(EvidenceCheck(run, events, steps).check(evidence)) == (update_was != "rejected")


@pytest.mark.parametrize("first_attempt", ["tied", "reported", "interrupted"])
def test_a_wrong_loss_of_an_attempt_that_a_tie_has_discarded(first_attempt: str) -> None:
    run = Mock(layer_states=("0",), job=Mock(order=Mock(micro_batch=1, micro_batches_of=lambda _: 1)))
    step = Stepped(0.0, 1, 0.0, 0.0, 1, model_hash(RIGHT), 0.0)
    eviction = Mock(Evicted, worker="a", for_corruption=first_attempt != "interrupted", outvoted=False)
    reported = [step] * (first_attempt == "reported")
    events = [layout(FIRST), *reported, eviction, Mock(Restored, step=0), layout(FIRST + 1), step]
    evidence = [
        Evidence("a", 1, FIRST, RIGHT, RIGHT, {}, {0: (0.5, 1)}),
        Evidence("b", 1, FIRST + 1, RIGHT, RIGHT, {}, {0: (0.0, 1)}),
    ]
    assert any(EvidenceCheck(run, events, {1: step}).check(evidence)) == (first_attempt != "tied")


@pytest.mark.parametrize("was_corrupt", ["earlier", "in this update"])
def test_a_worker_that_was_once_corrupt_vouches_for_later_updates(was_corrupt: str) -> None:
    """The other is outvoted for its optimizer's state. Its weights are right."""
    run = Mock(layer_states=("0",), job=Mock(order=Mock(micro_batch=1, micro_batches_of=lambda _: 1)))
    step = Stepped(0.0, 1, 0.0, 0.0, 1, model_hash(RIGHT), 0.0)
    corrupt, outvoted = (Mock(Evicted, worker=w, for_corruption=True, outvoted=w == "b") for w in "ab")
    events = [layout(FIRST), layout(FIRST + 1), outvoted, step, layout(FIRST + 2)]
    events.insert(1 if was_corrupt == "earlier" else 2, corrupt)
    evidence = [
        Evidence("a", 1, FIRST + 1, RIGHT, RIGHT, {}, {}),
        Evidence("b", 1, FIRST + 1, RIGHT, {"0": Digests("right", "wrong")}, {}, {}),
    ]
    assert any(EvidenceCheck(run, events, {1: step}).check(evidence)) == (was_corrupt != "earlier")
