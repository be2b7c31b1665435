"""An `Attempt` follows the coordinator's schedule, and owns the tensors that it sends."""

from tests.support import inprocess
from tests.support.harness import JOBS
from unbroken.job import load_job
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import empty_model
from unbroken.numerics.step import Step
from unbroken.plan.layout import Chunk, Layout
from unbroken.plan.schedule import Pass, PassKind
from unbroken.worker.attempt import Attempt


def test_a_pass_may_be_split_on_a_host_that_found_no_layer_worth_splitting() -> None:
    model = empty_model(inprocess.load("plain_gpt"))
    layers = len(model.job.layers)
    for index in range(layers):
        model.build(index, at_start=True)
    step = Step(model, [Bucket(list(model.layer_states.values()), 1, model.device, False)], 1)
    attempt = Attempt(step, Layout((Chunk(0, layers, 0, 1, 1),), (("w",),), ((1,),), "zb-h1"), 1, repairable=False)
    attempt.run(Pass(0, 0, PassKind.FORWARD), (), None)
    attempt.run(Pass(0, 0, PassKind.BACKWARD), (), split=())
    assert attempt.deferred == [Pass(0, 0, PassKind.WEIGHTS)]
    attempt.run(Pass(0, 0, PassKind.WEIGHTS), (), None)
    assert not attempt.deferred


def test_outputs_that_are_sent_or_kept_survive_a_layer_that_refills_its_buffer() -> None:
    model = empty_model(load_job(JOBS / "reused_buffer.py", []))
    model.build(0, at_start=True)
    step = Step(model, [Bucket(list(model.layer_states.values()), 1, model.device, False)], 1)
    layout = Layout((Chunk(0, 1, 0, 2), Chunk(1, 2, 1, 1)), (("a",), ("b",)), ((8,), (8,)), "1f1b")
    attempt = Attempt(step, layout, 1, repairable=True)
    consumer, (sent,) = attempt.run(Pass(0, 0, PassKind.FORWARD), (), None)
    values = sent.tolist()
    attempt.run(Pass(0, 1, PassKind.FORWARD), (), None)
    assert sent.tolist() == attempt.sent[consumer][0].tolist() == values
