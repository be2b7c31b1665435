"""Chooses which of a worker's passes are recorded for the spot checks, on its own host and on others."""

import itertools
from collections.abc import Collection, Iterable, Sequence
from functools import partial

from unbroken.comm.messages import host_of, machine_of
from unbroken.comm.parties import Party
from unbroken.comm.settings import CHECK_PERIOD
from unbroken.numerics.digests import keyed
from unbroken.numerics.samples import Sampler, chosen_micro_batch
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_FEW_BYTES = 4 << 20
"""Where a worker sends one layer to another host, it adds others while their state takes fewer bytes than this."""
_LAST_STEP_BYTES = 64 << 20
"""At the run's end, another host gets no extra sample of a layer with more state than this."""
_MOST_PEERS = 4
"""A sample that no checker can compute must not make the round of a large run in every step."""


def step_sampler(
    profile: JobProfile, worker: str, step: int, layers: Sequence[int], in_every_step: bool = False
) -> Sampler:
    """Each layer is sampled in every step, whatever that costs: the steps in doubt must hold enough samples.

    Another host gets the layers in turn: once in a period, or so often that it gets one `in_every_step`.
    """
    order, period = profile.order, min(len(layers), CHECK_PERIOD) if in_every_step else CHECK_PERIOD
    chosen = {layer: chosen_micro_batch(step, layer, order.micro_batches_of(step)) for layer in layers}
    remote = [layer for place, layer in enumerate(layers) if (step + place) % period == 0]
    if step == profile.steps:
        remote = _few_layers(profile, worker, step, layers) + (remote if in_every_step else [])
    short = len(order.positions_of(step)) // order.micro_batch
    return Sampler(chosen, remote, partial(_rank, step // period, short))


def evaluation_sampler(profile: JobProfile, worker: str, step: int, layers: Sequence[int]) -> Sampler:
    """Other hosts get samples of the first evaluation in each period, and of the run's last."""
    held_out = profile.held_out
    assert held_out is not None
    chosen = {layer: chosen_micro_batch(step, layer, held_out.micro_batches) for layer in layers}
    is_due = step % CHECK_PERIOD < held_out.every or step == profile.steps
    remote = _few_layers(profile, worker, step, layers) if is_due else []
    turn, short = step // max(CHECK_PERIOD, held_out.every), held_out.size // held_out.micro_batch
    return Sampler(chosen, remote, partial(_rank, turn, short))


def checking_peers(worker: str, neighbours: Collection[str], layout: Layout, step: int) -> list[str]:
    """A few workers of other hosts, to be asked in turn. The order changes with each period.

    Other machines come first, each once, and among those the `neighbours`, whose links are watched anyway.
    Each worker starts after its own name, so that a group's samples do not all go to the same host.
    """

    def in_turn(workers: Iterable[str]) -> list[str]:
        others = list({host_of(peer): peer for peer in sorted(workers) if host_of(peer) != host_of(worker)}.values())
        start = (sum(peer < worker for peer in others) + step // CHECK_PERIOD) % len(others) if others else 0
        return others[start:] + others[:start]

    candidates = [worker, *in_turn(neighbours)]
    if len(set(map(machine_of, candidates))) < 3:  # It takes two other machines to single one out.
        candidates += in_turn(layout.workers)
    chosen = dict.fromkeys([*_first_of_each(machine_of, candidates), *_first_of_each(host_of, candidates)])
    return list(chosen)[1 : 1 + _MOST_PEERS]


def _first_of_each(party: Party, workers: Iterable[str]) -> Iterable[str]:
    first: dict[str, str] = {}
    for worker in workers:
        first.setdefault(party(worker), worker)
    return first.values()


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
