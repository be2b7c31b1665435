"""Runs the trials that skip ahead to late steps, each layer's in a confined process.

A hang or a crash there proves nothing, since the counts are false. It is left for training to deal with.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec
import torch

from unbroken.agent.preflight_runner.confinement import confine, disconnect
from unbroken.agent.preflight_runner.subprocesses import CallLog, in_child, limit_growth
from unbroken.checkpoint.shards import lacks_held_state
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.settings import Settings
from unbroken.errors import Damaged, JobFailed
from unbroken.job import Job
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.optimizer_attributes import CARRIED, REMADE
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.checks import late_rates, late_updates
from unbroken.preflight.checks.other_layers import IdleSets, check_idling, check_other_layers, first_left_out
from unbroken.preflight.profiling.passes import build_layer
from unbroken.preflight.profiling.probe import LayerProbe

_CALL_SECONDS, _STORE_SECONDS = 20.0, 120.0


@dataclass(frozen=True)
class LateTrials:
    job: Job
    probes: Sequence[LayerProbe]
    threads: int
    memory: int
    saved_step: int

    def check_optimizers(self, earlier_step: Callable[[], int]) -> OptimizerPlan:
        """Returns the job's plan, in which copies of the weights that never act count as made anew."""
        specs = tuple({spec.name: spec for probe in self.probes for spec in probe.parameters}.values())
        plan = plan_of(self.job)
        if self.job.lr_scheduler or any(probe.has_own_optimizer for probe in self.probes):
            untried = msgspec.structs.replace(plan, left_out=first_left_out(specs))
            plan = self._try(None, partial(check_other_layers, specs=specs), OptimizerPlan) or untried
        if any(probe.has_own_optimizer for probe in self.probes):
            never_idle = self._try(None, partial(check_idling, specs=specs), IdleSets, is_confined=False)
            plan = msgspec.structs.replace(plan, never_idle=never_idle or {})
        layers = [index for index, probe in enumerate(self.probes) if probe.has_own_optimizer]
        for index in layers:
            self._try(index, late_updates.check_late_resumes)
            self._try(index, late_updates.check_late_changes)
        for index in (index for index, probe in enumerate(self.probes) if probe.schedules):
            self._try(index, late_updates.check_scheduled_changes)
        with suppress(JobFailed):  # The store's threads and modules must not stay in this process.
            asked = in_child(lambda: "the store", lambda: [earlier_step()], int, 1, _STORE_SECONDS)
            for step in filter(None, list(asked) if layers and self.saved_step else ()):
                for index in range(len(self.probes)):  # Layers that are alike may be frozen at different steps.
                    self._try(index, partial(late_updates.check_earlier_checkpoint, step=step))
        carried = {label for label in plan.unsaved_attributes if label.endswith(CARRIED)}
        if not carried or not all(self._try(index, late_updates.copies_are_idle) for index in layers):
            return plan
        remade = {label.removesuffix(CARRIED) + REMADE for label in carried}
        return msgspec.structs.replace(plan, unsaved_attributes=plan.unsaved_attributes - carried | remade)

    def suspect_step(self, rates: RateHashes) -> int:
        """A step beyond the table at which the `lr_scheduler` may go wrong, or 0."""
        layers = [index for index, probe in enumerate(self.probes) if probe.schedules]
        find = partial(late_rates.suspect_step, beyond=rates.end)
        return max([0, *(self._try(index, find) or 0 for index in layers if 0 < rates.end < self.job.steps)])

    def _try(self, index: int | None, check: Callable[[Model], Any], kind: Any = Any, is_confined: bool = True) -> Any:
        """What `check` returns for a model with this one layer or with none. None if it fails."""

        def run() -> Iterator[Any]:
            limit_growth(self.memory)
            model = empty_model(self.job, log.announce)
            if index is not None:
                model.sparse_dims, model.saved_step = self.probes[index].sparse_dims, self.saved_step
                build_layer(model, index)
            torch.compiler.set_stance("force_eager")  # Miniatures are compared only with each other.
            if is_confined:
                disconnect()
                confine()
            with suppress(JobFailed, MemoryError):
                yield check(model)

        with closing(CallLog()) as log, suppress(JobFailed):
            for result in list(in_child(lambda: f"layer {index}", run, kind, self.threads, _CALL_SECONDS, log)):
                return result
        return None


def earlier_step(settings: Settings, saved_step: int) -> int:
    """The step that this host would resume from, if an earlier version wrote that checkpoint and the newest. Else 0."""
    step = saved_step if settings.from_save is None else settings.from_save
    with suppress(StoreError, Damaged):  # The checks that follow the preflight report those.
        store = for_host(open_store(settings.directory), settings.deadline)
        if step and all(lacks_held_state(store, one) for one in {step, saved_step}):
            return step
    return 0
