"""Chooses which of a worker's passes are recorded for the spot checks, on its own host and on others."""

import itertools
from collections.abc import Sequence
from functools import partial

from unbroken.comm.settings import CHECK_PERIOD
from unbroken.numerics.digests import keyed
from unbroken.numerics.samples import Sampler, chosen_micro_batch
from unbroken.preflight.profile import JobProfile

_FEW_BYTES = 4 << 20
"""Where a worker sends one layer to another host, it adds others while their state takes fewer bytes than this."""
_LAST_STEP_BYTES = 64 << 20
"""The run's end does not wait for another host to check a layer with more state than this."""


def step_sampler(profile: JobProfile, worker: str, step: int, layers: Sequence[int]) -> Sampler:
    """Each layer is sampled in every step, whatever that costs: the steps in doubt must hold enough samples."""
    order = profile.order
    chosen = {layer: chosen_micro_batch(step, layer, order.micro_batches_of(step)) for layer in layers}
    if step == profile.steps:
        remote = _few_layers(profile, worker, step, layers)
    else:
        remote = [layer for place, layer in enumerate(layers) if (step + place) % CHECK_PERIOD == 0]
    short = len(order.positions_of(step)) // order.micro_batch
    return Sampler(chosen, remote, partial(_rank, step // CHECK_PERIOD, short))


def evaluation_sampler(profile: JobProfile, worker: str, step: int, layers: Sequence[int]) -> Sampler:
    """Other hosts get samples of the first evaluation in each period, and of the run's last."""
    held_out = profile.held_out
    assert held_out is not None
    chosen = {layer: chosen_micro_batch(step, layer, held_out.micro_batches) for layer in layers}
    is_due = step % CHECK_PERIOD < held_out.every or step == profile.steps
    remote = _few_layers(profile, worker, step, layers) if is_due else []
    turn, short = step // max(CHECK_PERIOD, held_out.every), held_out.size // held_out.micro_batch
    return Sampler(chosen, remote, partial(_rank, turn, short))


def _rank(turn: int, short: int, micro_batch: int) -> int:
    """A random order for each turn. A `short` last micro-batch may take other kernels, so it has every second."""
    if micro_batch == short:
        return 2**64 if turn % 2 else -1
    return keyed("spot check elsewhere", turn, micro_batch)


def _few_layers(profile: JobProfile, worker: str, step: int, layers: Sequence[int]) -> list[int]:
    """One layer, or several small ones. Replicas choose different ones."""
    sizes = {layer: profile.state_bytes(profile.layer_states((layer,))) for layer in layers}
    eligible = [layer for layer in layers if step + 1 < profile.steps or sizes[layer] < _LAST_STEP_BYTES]
    eligible.sort(key=lambda layer: keyed(worker, step, layer))
    totals = itertools.accumulate(sizes[layer] for layer in eligible)
    return [layer for layer, total in zip(eligible, totals, strict=True) if total < _FEW_BYTES] or eligible[:1]
