"""Replaces the device's clock by one that each pass advances by a declared time.

The profile, the votes and offloading all read that clock. So layouts and shares follow from the declared times, and
not from what else the machine is doing. Deadlines and call timeouts keep the real clock.
"""

import threading
from collections.abc import Callable, Container
from typing import Any

from unbroken.device.interface import get_device
from unbroken.numerics.step import Step


def declare(forward: float, backward: float, deferred: float, load: float) -> Callable[[float], object]:
    """The times are a `PassTimes` (support/fault_trial.py). Returns a function that advances the clock."""
    clock = threading.local()  # A trap in another thread delays no pass.
    real_forward, real_backward, real_weights = Step.forward, Step.backward, Step.backward_weights
    real_layer_seconds = Step.layer_seconds

    def advance(seconds: float) -> float:
        clock.now = getattr(clock, "now", 0.0) + seconds
        return clock.now

    def forward_seconds(step: Step, index: int) -> float:
        return forward + load * (index in (0, step._last))

    def timed_forward(step: Step, layers: range, *rest: Any, **named: Any) -> Any:
        advance(sum(forward_seconds(step, index) for index in layers))
        return real_forward(step, layers, *rest, **named)

    def timed_backward(step: Step, layers: range, batch: int, gradients: Any = (), split: Container[int] = ()) -> Any:
        advance(sum(backward - deferred * (index in split) for index in layers))
        return real_backward(step, layers, batch, gradients, split)

    def timed_weights(step: Step, layers: range, batch: int) -> None:
        advance(sum(deferred for index in layers if batch in step._layers[index].postponed))
        real_weights(step, layers, batch)

    def layer_seconds(step: Step) -> dict[int, float]:
        return {index: forward_seconds(step, index) + backward for index in real_layer_seconds(step)}

    Step.forward, Step.backward, Step.backward_weights = timed_forward, timed_backward, timed_weights
    Step.layer_seconds = layer_seconds
    device = type(get_device("cpu"))
    device.mark, device.preempted_seconds = lambda _: advance(0.0), lambda _: 0.0
    return advance
