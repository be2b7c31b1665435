"""A worker follows the coordinator's schedule even where its own host's preflight would have chosen another."""

from tests.support import inprocess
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
