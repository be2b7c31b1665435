"""How false alarms lengthen the silence after which a worker is suspected."""

import pytest

from unbroken.coordinator.patience import Patience

_LEAST = 0.5


class Run:
    def __init__(self, step_seconds: float) -> None:
        self.patience, self.now, self._step = Patience(deadline=5), 0.0, 0
        self.patience.least, self._step_seconds = _LEAST, step_seconds
        self.train(1)

    def train(self, steps: int) -> None:
        for _ in range(steps):
            self._step += 1
            self.patience.steps.begin(self._step, self.now)
            self.now += self._step_seconds
            self.patience.steps.end(self.now)

    def stall(self, *workers: str, seconds: float = 2.0) -> None:
        self.now += 1 + seconds
        for worker in workers:
            self.patience.hear(worker, seconds, seconds > self.waits_for(worker), self.now)

    def waits_for(self, worker: str) -> float:
        return self.patience.seconds(worker, self.now)


def test_a_single_false_alarm_counts_until_a_step_ends_however_long_that_takes() -> None:
    run = Run(step_seconds=30)
    run.stall("a-0-0")
    run.now += 10**6
    assert run.waits_for("a-0-0") == 3
    run.train(1)
    assert run.waits_for("a-0-0") == _LEAST


def test_stalls_that_recur_are_outwaited_until_they_have_long_ended() -> None:
    run = Run(step_seconds=30)
    for _ in range(5):
        run.stall("a-0-0")
        run.train(90)
    assert run.waits_for("a-0-0") == 3
    run.train(20)
    assert run.waits_for("a-0-0") == _LEAST


def test_no_stall_is_outwaited_that_costs_more_than_a_suspicion() -> None:
    run = Run(step_seconds=0.25)
    run.stall("a-0-0", seconds=3)
    assert run.waits_for("a-0-0") == 0.25 + 2 * _LEAST


@pytest.mark.parametrize(
    ("stalls", "spreads"),
    [
        ([["a-0-0"], ["b-0-0"], ["c-0-0"]], True),
        ([["a-0-0"], ["a-1-0"], ["a-2-0"], ["b-0-0"]], False),
        ([["a-0-0", "b-0-0", "c-0-0"]], False),
    ],
)
def test_only_separate_stalls_of_three_hosts_count_for_all(stalls: list[list[str]], spreads: bool) -> None:
    run = Run(step_seconds=30)
    for workers in stalls:
        run.stall(*workers)
    assert run.waits_for("a-3-0") == run.waits_for("z-0-0") == (3 if spreads else _LEAST)
