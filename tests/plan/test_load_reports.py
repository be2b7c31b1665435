"""A request for help is withdrawn from exactly the peers whose gradient sums could wait for it."""

import pytest

from tests.plan.modelled_run import gpt
from unbroken.plan.layout import Chunk, Layout
from unbroken.plan.offload import LoadReport, Offloader
from unbroken.plan.pace import SpeedEstimator
from unbroken.plan.schedule import Pass, PassKind
from unbroken.plan.scheduler import PassScheduler, pass_queues

PROFILE = gpt(1, 8, 8, 8, (0.1, 0.2, 0))
LAYOUT = Layout((Chunk(0, 3, 0, 1),), (("slow", "fast"),), ((4, 4),), "1f1b")
EVERY_PASS = {Pass(0, micro_batch, PassKind.BACKWARD) for micro_batch in range(8)}


def run_alone(worker: str, peer: str, pass_seconds: float) -> tuple[Offloader, list[LoadReport]]:
    """Runs a worker's passes while nothing reaches it. Also returns the reports that it has sent."""
    scheduler = PassScheduler(LAYOUT, pass_queues(LAYOUT, LAYOUT.routes(), [0])[worker])
    speed, reports = SpeedEstimator(PROFILE, LAYOUT, 0), []
    speed.usual_seconds = 2
    offloader = Offloader(1, scheduler, speed, [peer], capacity=4)
    while pass_ := scheduler.take(EVERY_PASS):
        reports += offloader.reports_to_send().values()
        offloader.record(pass_, False, pass_seconds, lambda: EVERY_PASS)
    return offloader, reports


@pytest.mark.parametrize("reads_the_offer", [True, False])
def test_an_offer_that_comes_too_late_is_released(reads_the_offer: bool) -> None:
    (slow, (request,)), (fast, unasked) = run_alone("slow", "fast", 1.0), run_alone("fast", "slow", 0.1)
    fast.receive("slow", request)
    offer = fast.reports_to_send()["slow"]
    assert not unasked and offer.offered == {0} and not fast.has_finished(0)
    if reads_the_offer:
        slow.receive("fast", offer)
    fast.receive("slow", slow.reports_to_send(is_last=not reads_the_offer)["fast"])
    assert fast.has_finished(0) and not fast.reports_to_send() and not slow.reports_to_send(is_last=True)


def test_a_micro_batch_that_is_rerouted_to_a_worker_does_not_renew_its_withdrawn_request() -> None:
    """The peer's sums may be final by then, although its old offer still stands."""
    (slow, (request,)), (fast, _) = run_alone("slow", "fast", 1.0), run_alone("fast", "slow", 0.1)
    fast.receive("slow", request)
    slow.receive("fast", fast.reports_to_send()["slow"])
    assert not slow.reports_to_send()["fast"].requested
    rerouted = (0, 1, True), (0, 3, True), (0, 5, True)
    slow.receive("fast", LoadReport(1, 0.0, 0.2, 4, frozenset(), rerouted, frozenset({0})))
    assert not slow.reports_to_send() and slow.choose(lambda: EVERY_PASS) is None
