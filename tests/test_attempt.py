"""A worker follows the coordinator's schedule even where its own host's survey would have chosen another."""

from tests import inprocess
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.survey import empty_model
from unbroken.plan.layout import Layout, Span
from unbroken.plan.schedule import Kind, Pass
from unbroken.worker.attempt import Attempt


def test_a_pass_may_be_split_on_a_host_that_found_no_layer_worth_splitting() -> None:
    model = empty_model(inprocess.load("plain_gpt"))
    layers = len(model.job.layers)
    for index in range(layers):
        model.build(index, at_start=True)
    step = Step(model, [Bucket(list(model.parts.values()), 1, model.device, False)], 1)
    attempt = Attempt(step, Layout((Span(0, layers, 0, 1, 1),), (("w",),), ((1,),), "zb-h1"), 1, repairable=False)
    attempt.run(Pass(0, 0, Kind.FORWARD), (), None)
    attempt.run(Pass(0, 0, Kind.BACKWARD), (), split=())
    assert attempt.halves == [Pass(0, 0, Kind.WEIGHTS)]
    attempt.run(Pass(0, 0, Kind.WEIGHTS), (), None)
    assert not attempt.halves
