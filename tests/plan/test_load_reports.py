"""A helper has one offer open at a time, and its gradient sums wait for exactly that offer's answer."""

import pytest

from tests.plan.modelled_run import gpt
from unbroken.plan.layout import Chunk, Layout
from unbroken.plan.offload import Answer, LoadReport, Offer, Offloader, Request
from unbroken.plan.pace import SpeedEstimator
from unbroken.plan.schedule import Pass, PassKind
from unbroken.plan.scheduler import PassScheduler, pass_queues

NAMES = "slow", "slower", "fast"
PROFILE = gpt(1, 8, 8, 18, (0.1, 0.2, 0))
LAYOUT = Layout((Chunk(0, 3, 0, 1),), (NAMES,), ((6, 6, 6),), "1f1b")
EVERY_PASS = {Pass(0, micro_batch, PassKind.BACKWARD) for micro_batch in range(64)}


class Worker:
    def __init__(self, name: str, pass_seconds: float, capacity: int = 4) -> None:
        self._pass_seconds = pass_seconds
        self._scheduler = PassScheduler(LAYOUT, pass_queues(LAYOUT, LAYOUT.routes(), [0])[name])
        speed = SpeedEstimator(PROFILE, LAYOUT, 0)
        speed.usual_seconds = 2
        self.offloads = Offloader(1, self._scheduler, speed, [peer for peer in NAMES if peer != name], capacity)

    def run(self, passes: int = 100) -> list[tuple[str, LoadReport]]:
        """Returns the messages that the worker has sent meanwhile."""
        sent = []
        while passes and (pass_ := self._scheduler.take(EVERY_PASS)):
            self.offloads.record(pass_, False, self._pass_seconds, lambda: EVERY_PASS)
            sent, passes = sent + self._react(), passes - 1
        return sent

    def hear(self, peer: str, report: LoadReport) -> dict[str, LoadReport]:
        self.offloads.receive(peer, report)
        return dict(self._react())

    def _react(self) -> list[tuple[str, LoadReport]]:
        while move := self.offloads.choose(lambda: EVERY_PASS):
            self.offloads.give(move)
        return self.offloads.reports_to_send()


def test_a_worker_that_is_on_time_sends_nothing() -> None:
    fast = Worker("fast", 0.1)
    assert not fast.run() and not fast.offloads.last_reports() and fast.offloads.has_finished(0)


def test_a_helper_serves_the_latest_peer_first_and_one_at_a_time() -> None:
    slow, slower, fast = Worker("slow", 1), Worker("slower", 2), Worker("fast", 0.1, capacity=9)
    fast.run()
    fast.offloads.receive("slow", dict(slow.run(2))["fast"])
    ((owner, offer),) = fast.hear("slower", dict(slower.run(2))["fast"]).items()
    assert owner == "slower" and not fast.hear("slow", Request(1, 100.0))
    answer = slower.hear("fast", offer)["fast"]
    assert isinstance(answer, Answer) and len(answer.moved) == 5
    ((owner, offer),) = fast.hear("slower", answer).items()
    assert owner == "slow" and isinstance(offer, Offer) and offer.room == 4
    assert not fast.hear("slow", slow.hear("fast", offer)["fast"]) and len(fast.offloads.senders) == 9
    assert not fast.offloads.has_finished(0) and not fast.run() and fast.offloads.has_finished(0)


@pytest.mark.parametrize("reads_the_offer", [True, False])
def test_an_offer_that_comes_too_late_is_released(reads_the_offer: bool) -> None:
    slow, fast = Worker("slow", 1), Worker("fast", 0.1)
    fast.run()
    offer = fast.hear("slow", dict(slow.run())["fast"])["slow"]
    assert not fast.offloads.has_finished(0)
    answers = slow.hear("fast", offer) if reads_the_offer else dict(slow.offloads.last_reports())
    assert not fast.hear("slow", answers["fast"]) and fast.offloads.has_finished(0)
    assert not fast.hear("slower", Request(1, 100.0)), "its sums are final"


def test_an_offer_that_was_turned_down_is_not_repeated_at_once() -> None:
    fast = Worker("fast", 0.1)
    fast.run(2)
    assert fast.hear("slow", Request(1, 100.0)) and not fast.hear("slow", Answer(1, 100.0))
    assert [peer for peer, _ in fast.run(1)] == ["slow"]


def test_a_message_of_an_earlier_step_is_ignored() -> None:
    fast = Worker("fast", 0.1)
    fast.run()
    assert not fast.hear("slow", Request(0, 100.0)) and fast.offloads.has_finished(0)
