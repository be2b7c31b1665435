"""One stage of a peer's pipeline: its passes through torch.distributed.pipelining, and its optimizer step."""

import os
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, distributed
from torch.distributed import ProcessGroup, pipelining

from harness.plain import Chain, build, gemm, load, load_like_for_like
from peers.config import PeerConfig, report
from unbroken.numerics.batches import data_order


class Stage:
    """The model chunks and the optimizer of one worker."""

    def __init__(self, config: PeerConfig, pipeline: ProcessGroup) -> None:
        self.job = job = load_like_for_like(config.job, config.arguments)
        if job.global_batch % job.micro_batch or (job.tied and config.stages > 1):
            raise SystemExit("The peers take neither a short last micro-batch nor weights tied across stages.")
        self._config, self._pipeline, self._order = config, pipeline, data_order(job)
        model, cuts = build(job), config.cuts
        self._chunks = {index: Chain(*list(model)[cuts[index] : cuts[index + 1]]) for index in self._chunk_indices()}
        layers = [layer for index in self._chunks for layer in range(cuts[index], cuts[index + 1])]
        self._module = torch.nn.ModuleDict({str(layer): model[layer] for layer in layers})
        self._trained = {name: p for name, p in self._module.named_parameters() if p.requires_grad}
        self._optimizer = job.optimizer(list(self._trained.items()))
        self._sizes = [parameter.numel() for parameter in self._trained.values()]
        self.sums = torch.zeros(sum(self._sizes) + 2)
        """Every gradient, then the loss and the count, in one buffer for a single all-reduce."""
        self._schedules: dict[int, Any] = {}
        self._losses: list[tuple[float, float]] = []
        self._micro_batches = 0

    def accumulate(self, step: int, replica: int, replicas: int) -> None:
        """Sums this replica's share of the step's gradients. The global batch does not depend on `replicas`."""
        total = self._order.micro_batches
        share = range(total * replica // replicas, total * (replica + 1) // replicas)
        self._micro_batches = len(share)
        self.sums.zero_()
        for parameter, flat in zip(self._trained.values(), self.sums[:-2].split(self._sizes), strict=True):
            parameter.grad = flat.as_strided(parameter.shape, parameter.stride())
        if self._config.stages > 1:
            self._pipelined(step, share)
        else:
            for inputs, target in (self._load(step, range(index, index + 1)) for index in share):
                self._loss(self._chunks[0](*inputs), target).backward()
        # A new schedule first calls the loss to learn the shapes, and that call must not count.
        self.sums[-2:] = torch.tensor(self._losses[-len(share) :]).reshape(-1, 2).sum(0)
        self._losses.clear()

    def update(self, step: int) -> tuple[float, float]:
        """Clips and applies the gradient, after the all-reduce of `sums`. Returns the step's loss and count."""
        gradient = self.sums[:-2]
        totals = torch.cat([gradient.dot(gradient)[None], self.sums[-2:]])
        if self._config.stages > 1:
            distributed.all_reduce(totals, group=self._pipeline)
        squares, loss, count = totals.tolist()
        norm, bound = squares**0.5 / count, self.job.clip_norm
        gradient.mul_((min(1, bound / (norm + 1e-6)) if bound else 1) / count)
        for group in self._optimizer.param_groups if self.job.learning_rate else ():
            group["lr"] = self.job.learning_rate(step - 1)
        self._optimizer.step()
        if self._micro_batches:
            report("trained", step=step, pid=os.getpid(), micro_batches=self._micro_batches, gemm=gemm())
        return loss / count, count

    def state(self) -> dict[str, Tensor]:
        states = self._optimizer.state
        moments = {f"{name}/{key}": value for name, p in self._trained.items() for key, value in states[p].items()}
        return self._module.state_dict() | moments

    def owns(self, key: str) -> bool:
        return key.partition(".")[0] in self._module

    def restore(self, state: Mapping[str, Tensor]) -> None:
        self._module.load_state_dict({key: value for key, value in state.items() if "/" not in key})
        for name, _, key in (key.partition("/") for key in state if "/" in key):
            parameter, value = self._trained[name], state[f"{name}/{key}"]
            # A fused optimizer wants its state laid out in memory as the parameter is.
            buffer = torch.empty_like(parameter if value.shape == parameter.shape else value)
            self._optimizer.state[parameter][key] = buffer.copy_(value)

    def _chunk_indices(self) -> list[int]:
        stage, stages, schedule = self._pipeline.rank(), self._config.stages, self._config.schedule
        if schedule.folded:
            return [stage, 2 * stages - 1 - stage]
        return list(range(stage, stages * schedule.chunks, stages))

    def _load(self, step: int, share: range) -> tuple[tuple[Any, ...], Any]:
        order = self._order
        return load(self.job, [order.example(place) for index in share for place in order.positions(step, index)])

    def _loss(self, output: Any, target: Any) -> Tensor:
        loss, count = self.job.loss(output, target)
        self._losses.append((loss.item(), float(count)))
        return loss

    def _pipelined(self, step: int, share: range) -> None:
        first, last = 0 in self._chunks, len(self._config.cuts) - 2 in self._chunks
        inputs, target = self._load(step, share) if first or last else ((), None)
        if len(share) not in self._schedules:
            self._schedules[len(share)] = self._schedule(len(share))
        schedule = self._schedules[len(share)]
        schedule.step(*inputs if first else (), target=target if last else None, return_outputs=False)

    def _schedule(self, micro_batches: int) -> Any:
        count, device = len(self._config.cuts) - 1, torch.device("cpu")
        stages = [
            pipelining.PipelineStage(chunk, index, count, device, group=self._pipeline)
            for index, chunk in self._chunks.items()
        ]
        make = getattr(pipelining, self._config.schedule.name)
        return make(stages if len(stages) > 1 else stages[0], micro_batches, loss_fn=self._loss, scale_grads=False)
