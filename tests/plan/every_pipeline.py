"""Says whether a pipeline fits, by trying every worker for every chunk. It shares only `Costs` with the planner."""

from collections.abc import Sequence
from functools import cache

from unbroken.plan.costs import Costs
from unbroken.plan.layout import LayoutConfig
from unbroken.preflight.profile import JobProfile


def some_pipeline_fits(profile: JobProfile, config: LayoutConfig, memories: Sequence[int]) -> bool:
    costs, layers = Costs(profile), len(profile.layers)
    in_flight = profile.order.micro_batches if config.schedule == "gpipe" else 1

    @cache
    def can_finish(start: int, unused: tuple[int, ...]) -> bool:
        stages = len(memories) - len(unused)
        if start == layers or stages == config.max_stages:
            return start == layers and stages >= config.stages
        return any(
            costs.worker_memory([(start, stop, in_flight)], lockstep=in_flight == 1) <= memory
            and can_finish(stop, unused[:index] + unused[index + 1 :])
            for index, memory in enumerate(unused)
            for stop in range(start + 1, layers + 1)
        )

    return can_finish(0, tuple(sorted(memories)))
