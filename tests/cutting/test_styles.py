"""Cuts a job's module in this process, and trains the untouched module in a plain loop."""

import gc

import torch
from torch import nn
from torch.utils.data import default_collate

import unbroken
from tests.jobs import modules
from unbroken.cutting.finding import with_layers
from unbroken.job import Job
from unbroken.numerics.model import empty_model
from unbroken.numerics.own_names import OWN_NAMES
from unbroken.preflight.cuts import find_cuts


def cut(job: Job) -> Job:
    gc.freeze()  # As in the preflight's process.
    return with_layers(job, find_cuts(empty_model(job)))


def initial_state(job: Job) -> dict[str, torch.Tensor]:
    """Of a job that has been cut, by the model's own names."""
    state = {}
    for build in job.layers:
        own = vars(piece := build())[OWN_NAMES]
        for name, tensor in (*piece.named_parameters(remove_duplicate=False), *piece.named_buffers()):
            for use in own.exported[own.path_of(name)]:
                assert torch.equal(state.setdefault(use, tensor), tensor), f"Two layers begin {use} differently."
    return state


def whole_model(job: Job, state: dict[str, torch.Tensor]) -> nn.Module:
    model = job.model()
    model.load_state_dict({name: state[name] for name in model.state_dict()})
    if isinstance(model, modules.PairsViT):  # It has drawn a constant at random.
        model.positions = cut(job).layers[0]()._anatomy.tensors["positions"]
    return model


def plain_loop(job: Job, model: nn.Module) -> list[tuple[float, float]]:
    optimizer, curve = job.optimizer(list(model.named_parameters())), []
    for step in range(job.steps):
        examples = [job.dataset[(step * job.global_batch + i) % len(job.dataset)] for i in range(job.global_batch)]
        total = count = 0
        for start in range(0, len(examples), job.micro_batch):
            with unbroken.at_step(step + 1):
                batch = (job.collate or default_collate)(examples[start : start + job.micro_batch])
                if isinstance(batch, dict):
                    target, output = batch.pop("labels"), model(**batch)
                elif isinstance(batch[0], dict):
                    target, output = batch[1], model(**batch[0])
                else:
                    target, output = batch[1], model(*batch[0]) if isinstance(batch[0], list) else model(batch[0])
                loss, items = job.loss(output, target)
                loss.backward()
            total, count = total + loss.item(), count + items
        gradients = [p.grad.div_(count) for p in model.parameters() if p.grad is not None]
        curve.append((total / count, nn.utils.get_total_norm(gradients).item()))
        optimizer.step()
        optimizer.zero_grad()
        for module in model.modules():
            if isinstance(module, modules.BiasedExperts):
                module.after_step()
                module.counts.zero_(), module.score_sums.zero_()
    return curve
