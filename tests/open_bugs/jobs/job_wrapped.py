"""A block whose inner module has PyTorch's own wrapper for activation checkpointing."""

from _pieces import linear, make
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing


def block():
    made = nn.Sequential(linear(), nn.Tanh())
    apply_activation_checkpointing(made, check_fn=lambda module: isinstance(module, nn.Linear))
    return made


def job(steps=5):
    return make([block, linear], steps)
