"""Chooses which of a worker's passes are recorded for the spot checks, on its own host and on others."""

import itertools
from collections.abc import Sequence
from functools import partial

from unbroken.comm.settings import CHECK_LAG, CHECK_PERIOD
from unbroken.numerics.digests import keyed
from unbroken.numerics.samples import Sampler, chosen_micro_batch
from unbroken.preflight.profile import JobProfile

_LARGE_LAYER_BYTES = 4 << 20
"""A layer with fewer bytes of weights is checked in every step. Larger ones take turns."""
_BUDGET, _FREE_SECONDS = 0.015, 0.02
"""A step's checks of large layers may take this share of its passes' processor time, or these seconds."""
_SECONDS_PER_BYTE = 2e-9
"""What a check spends on a layer's weights, in copies, hashes and building the layer."""
_LONGEST_INTERVAL = CHECK_LAG // 2
_FEW_BYTES = 4 << 20
"""Where a worker sends one layer to another host, it adds others while their state takes fewer bytes than this."""
_LAST_STEP_BYTES = 64 << 20
"""The run's end does not wait for another host to check a layer with more state than this."""


def local_interval(profile: JobProfile) -> int:
    """The steps from one check of a large layer by its worker's host to the next, which keeps those within the budget.

    Each host has its own profile. The result is a power of two, so all hosts share the longest interval's steps.
    """
    passes = sum(layer.seconds for layer in profile.layers)
    seconds = 0.0
    for index, layer in enumerate(profile.layers):
        if (size := _weight_bytes(profile, index)) >= _LARGE_LAYER_BYTES:
            seconds += layer.seconds + _SECONDS_PER_BYTE * size
    budget = max(_BUDGET * passes * profile.order.micro_batches, _FREE_SECONDS)
    interval = 1
    while seconds > interval * budget and interval < _LONGEST_INTERVAL:
        interval *= 2
    return interval


def step_sampler(profile: JobProfile, worker: str, step: int, layers: Sequence[int], interval: int = 1) -> Sampler:
    """The large layers take turns within the `interval`. But the run's last step checks them all."""
    order, chosen = profile.order, {}
    for layer in layers:
        has_turn = (step + layer) % interval == 0 or step == profile.steps
        if has_turn or _weight_bytes(profile, layer) < _LARGE_LAYER_BYTES:
            chosen[layer] = chosen_micro_batch(step, layer, order.micro_batches_of(step))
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


def _weight_bytes(profile: JobProfile, layer: int) -> int:
    """An estimate that includes frozen weights: all of the state but two moments of each trained weight."""
    costs = [profile.layers[layer].cost, *(tie.cost for tie in profile.ties if layer in tie.layers)]
    return sum(max(cost.gradient, cost.state - 2 * cost.gradient) for cost in costs)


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
