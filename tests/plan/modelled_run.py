"""Runs the real balancer and planner in a closed loop with simulated steps, on hosts whose speeds differ and drift.

python -m tests.plan.modelled_run short-64    # prints the step time and the changes of layout, for a few seeds
"""

import math
import random
import statistics
import sys
from collections.abc import Callable
from typing import NamedTuple

from tests.plan.modelled_step import MEMORY, ModelledStep, Speed
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import Membership
from unbroken.events import Process
from unbroken.numerics.data_order import DataOrder
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.pace import SpeedEstimator
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile


class Setting(NamedTuple):
    profile: JobProfile
    hosts: int
    stages: int


def gpt(blocks: int, width: int, tokens: int, micro_batches: int, times: tuple[float, float, float]) -> JobProfile:
    """`times` are a block's seconds forward and backward, and those of its backward pass that can be deferred."""

    def layer(kind: str, parameters: int, activations: int, output: int) -> LayerProfile:
        return LayerProfile(kind, Cost(12 * parameters, 4 * parameters, 8 * parameters), activations, output, *times)

    size = 4 * width * tokens
    embedding = layer("Embed", 512 * width, size, size).scaled(0.07)
    head = layer("Head", 256 * width, 4 * size, 0).scaled(0.14)
    layers = embedding, *[layer("Block", 12 * width**2, 17 * size, size)] * blocks, head
    return JobProfile(layers, (), DataOrder(10**6, micro_batches, 1, 0, False), 1000, 1.0, {}, 320 << 20)


SETTINGS = {
    "short-64": Setting(gpt(24, 192, 512, 96, (0.0073, 0.0167, 0.0058)), hosts=64, stages=4),
    "cluster-64": Setting(gpt(32, 128, 1024, 256, (0.0138, 0.0277, 0.0057)), hosts=64, stages=8),
    "cluster-1000": Setting(gpt(32, 128, 1024, 2048, (0.0138, 0.0277, 0.0057)), hosts=997, stages=8),
}


def drifting_speed(draw: random.Random) -> Speed:
    """Like the hosts that we measured: 15% apart, with swings of 10% that last for seconds, and more in each pass."""
    usual, swing, speeds = min(max(draw.gauss(0, 0.15), -0.4), 0.3), draw.gauss(0, 0.1), []
    for _ in range(1000):
        swing = 0.97 * swing + draw.gauss(0, 0.1 * math.sqrt(1 - 0.97**2))
        speeds.append(math.exp(usual + swing + draw.gauss(0, 0.13)))
    return lambda time: speeds[int(10 * time) % len(speeds)]


class ModelledRun:
    def __init__(self, setting: Setting, seed: int) -> None:
        draw, self._profile = random.Random(seed), setting.profile
        self.speeds = {f"host{number:04}-0": drifting_speed(draw) for number in range(setting.hosts)}
        self.delay: Callable[[Layout], float] = lambda _: 0.0
        """Seconds that a step of a layout takes beyond what is simulated, and so beyond what the planner knows."""
        self.seconds: list[float] = []
        self.changes: list[int] = []
        """The steps after which the layout changed."""
        self._membership, work = Membership(5), sum(layer.seconds for layer in setting.profile.layers)
        for name, speed in self.speeds.items():
            peer = m.Peer(name, name, 0, "", MEMORY, preflight_seconds=work / speed(50))
            report = m.Report(peer, 1, m.SequenceNumber(0, 0), None, m.StateHashes(), None, None, (), (), "", False)
            self._membership.hear(report, False)
        flags = LayoutConfig(setting.stages), Cadence(50), 5, MEMORY
        self.balancer = Balancer(CoordinatorConfig(setting.profile, *flags, 0, Process("", 1)), self._membership)
        self._adopt(self.balancer.plan(dict.fromkeys(self.speeds, frozenset())))

    @property
    def layout(self) -> Layout:
        assert self.balancer.layout
        return self.balancer.layout

    def train(self, steps: int) -> None:
        balancer, membership = self.balancer, self._membership
        for _ in range(steps):
            step = ModelledStep(self._profile, self.layout, self.speeds, self._paces, membership.now)
            self.seconds.append(step.end - step.start + self.delay(self.layout))
            membership.now += self.seconds[-1]
            balancer.observe({name: host.vote() for name, host in step.hosts.items()})
            balancer.rebalance_quotas()
            if not balancer.has_planned_for(self._held.keys()):
                balancer.propose(self._held, set(step.hosts), len(self.seconds), has_learners=False)
            if balancer.proposal and (layout := balancer.take_proposal([*self._held], len(self.seconds), False)):
                self.changes.append(len(self.seconds))
                self._adopt(layout)

    def _adopt(self, layout: Layout) -> None:
        self.balancer.layout, self._held, self._paces = layout, dict.fromkeys(self.speeds, frozenset[str]()), {}
        for stage, dp_group in enumerate(layout.dp_groups):
            self._held |= dict.fromkeys(dp_group, frozenset(self._profile.layer_states(layout.layers_of(stage))))
            self._paces |= {worker: SpeedEstimator(self._profile, layout, stage) for worker in dp_group}


if __name__ == "__main__":
    for seed in range(3):
        run = ModelledRun(SETTINGS[sys.argv[1]], seed)
        run.train(12)
        shape = f"{run.layout.schedule}, cuts {run.layout.cuts}, groups {[*map(len, run.layout.dp_groups)]}"
        print(f"{statistics.fmean(run.seconds[2:]):.2f} s a step, new layouts after steps {run.changes}: {shape}")
