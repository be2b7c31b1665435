"""Layers that share one run of `forward` give the bits and the logs of those that each have their own."""

import gc
import queue
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import partial
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from tests.cutting.test_refusals import job_with
from tests.cutting.test_styles import cut
from tests.jobs import ordinary
from tests.jobs.modules import VOCABULARY
from tests.support.chunks import record_in_chunks
from unbroken import current_step
from unbroken.cutting import snapshot
from unbroken.cutting.piece import Piece
from unbroken.job import Job

WIDTH, DEPTH = 8, 4
NOTES = SimpleNamespace(earlier=None)
FACTORS = weakref.WeakKeyDictionary[nn.Module, float]()


@pytest.fixture(autouse=True)
def _as_if_nothing_had_been_compiled(monkeypatch: pytest.MonkeyPatch) -> None:
    """From its first use on, the compiler puts every new module into a weak table. No replay is shared then."""
    monkeypatch.setattr("torch._dynamo.mutation_guard.GenerationTracker.tag", lambda _: None)


class Block(nn.Module):
    def __init__(self, number: int) -> None:
        super().__init__()
        self.linear, self.drop = nn.Linear(WIDTH, WIDTH), nn.Dropout(0.2)
        self.number, self.factor, self.table = number, 1.0, [torch.ones(WIDTH)]

    def forward(self, x: Tensor, act: str = "", given: Any = None) -> Tensor:
        x = ACTS[act](self, x, given) if act else x
        return x + self.drop(self.linear(x).tanh()) * self.factor * self.table[0]


class Model(nn.Module):
    def __init__(self, way: str) -> None:
        super().__init__()
        self.way, self.embed = way, nn.Embedding(VOCABULARY, WIDTH)
        self.blocks, self.head = nn.ModuleList(map(Block, range(DEPTH))), nn.Linear(WIDTH, VOCABULARY)
        self.register_buffer("offset", torch.linspace(0, 1, WIDTH))
        for block in self.blocks if way == "queue" else ():
            block.inbox = queue.SimpleQueue()

    def forward(self, tokens: Tensor) -> Tensor:
        x = self.embed(tokens)
        kept = SimpleNamespace(first=x, cache=SimpleNamespace(), outputs=[], total=torch.zeros(()))
        for block in self.blocks:
            x = WAYS[self.way](self, block, x, kept)
        return self.head(x + kept.total)


def is_late() -> bool:
    return current_step() == 2


def _keeps(block: Block, x: Tensor, cache: Any) -> Tensor:
    earlier, cache.keys = getattr(cache, "keys", x), x.sin()
    return x + earlier


def _keeps_by_layer(block: Block, x: Tensor, cache: Any) -> Tensor:
    """Some blocks add an object to the cache, and others only a tensor."""
    if block.number == 0 or (is_late() and block.number == 2):
        cache.parts = [SimpleNamespace() for _ in range(DEPTH)]
    cache.parts[block.number].keys = x.sin()
    return x + sum(getattr(part, "keys", 0) for part in cache.parts[1:])


def _appends(block: Block, x: Tensor, outputs: list[Tensor]) -> Tensor:
    outputs.append(x.cos())
    return sum(outputs)


def _leaves(block: Block, x: Tensor, _: Any) -> Tensor:
    block.term = x.square().mean() if is_late() else None
    return x


def _fails(block: Block, x: Tensor, _: Any) -> Tensor:
    if is_late() and block.number == 2:
        raise ValueError
    return x


ACTS = {
    "adds": lambda block, x, given: x + given,
    "keeps": _keeps,
    "keeps by layer": _keeps_by_layer,
    "appends": _appends,
    "leaves": _leaves,
    "fails": _fails,
    "overwrites": lambda block, x, _: x.mul_(0.5) if is_late() else x,
    "reads a global": lambda block, x, _: x + NOTES.earlier,
    "reads a tag": lambda block, x, _: x * getattr(x, "tag", 1),
    "looks up": lambda block, x, _: x * FACTORS.get(block, 1),
    "lends": lambda block, x, given: setattr(given, "lent", block.table) or x,
    "finds itself": lambda block, x, given: x * given.get(id(block), given.get(block, 1)),
    "reads it again": lambda block, x, given: checkpoint(lambda y: (y * given.scale).sin(), x, use_reentrant=False),
    "takes": lambda block, x, _: x if block.inbox.empty() else x * block.inbox.get(),
}


def _sets(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    block.factor = 0.5 if is_late() else 1.0
    return block(x)


def _sets_for_a_while(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    block.drop.p = 0.5 if is_late() else 0.2
    x = block(x)
    block.drop.p = 0.2
    return x


def _fills(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    block.table[0].fill_(current_step())
    return block(x)


def _fills_unseen(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    block.table[0].data.fill_(current_step())  # At first, that is the value that it has.
    return block(x)


def _changes_an_argument(model: Model, block: Block, x: Tensor, kept: Any) -> Tensor:
    kept.cache.scale = block.number + 1
    return block(x, "reads it again", kept.cache)


def _swaps_a_weight(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    return torch.func.functional_call(block, {"linear.bias": torch.ones(WIDTH)}, x) if is_late() else block(x)


def _within(context: Callable[[], Any], model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    with context() if block.number == 2 else nullcontext():
        return block(x).float() + x


def _sums(model: Model, block: Block, x: Tensor, kept: Any) -> Tensor:
    kept.total += x.mean()
    return block(x)


def _collects(model: Model, block: Block, x: Tensor, kept: Any) -> Tensor:
    x = block(x, "leaves")
    kept.total = kept.total + (0 if block.term is None else block.term)
    block.term = None
    return x


def _catches(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    with suppress(ValueError):
        return block(x, "fails")
    return x * 2


def _by_a_global(model: Model, block: Block, x: Tensor, kept: Any) -> Tensor:
    NOTES.earlier = kept.first
    return block(x, "reads a global")


def _keeps_an_input(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    if is_late() and block.number == 0:
        model.kept = x
    return block(x)


def _tags(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    x.tag = 0.5
    return block(x, "reads a tag")


def _by_a_weak_table(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    FACTORS[block] = current_step() / 2
    return block(x, "looks up")


def _by_a_queue(model: Model, block: Block, x: Tensor, _: Any) -> Tensor:
    while not block.inbox.empty():
        block.inbox.get()
    block.inbox.put(0.5)
    return block(x, "takes")


SHARING = {
    "plain": lambda model, block, x, kept: block(x),
    "skip connection": lambda model, block, x, kept: block(x, "adds", kept.first),
    "operations between": lambda model, block, x, kept: torch.stack([x, block(x)]).mean(0) + torch.rand(()),
    "same object": lambda model, block, x, kept: block(x if x.contiguous() is x else -x),
    "buffer": lambda model, block, x, kept: block(x, "adds", model.offset),
    "weight": lambda model, block, x, kept: block(x * block.linear.bias),
    "cache": lambda model, block, x, kept: block(x, "keeps", kept.cache),
    "cache by layer": lambda model, block, x, kept: block(x, "keeps by layer", kept.cache),
    "list": lambda model, block, x, kept: block(x, "appends", kept.outputs),
    "checkpoint": lambda model, block, x, kept: checkpoint(block, x, use_reentrant=False),
    "no gradient": partial(_within, torch.no_grad),
    "autocast": partial(_within, partial(torch.autocast, "cpu", torch.bfloat16)),
    "late operation": lambda model, block, x, kept: block(x) * 2 + kept.first if is_late() else block(x),
}
WAYS = SHARING | {
    "skips a block": lambda model, block, x, kept: x if is_late() and block.number == 1 else block(x),
    "comparison": lambda model, block, x, kept: block(x * (torch.zeros(()) < kept.first)),
    "lent object": lambda model, block, x, kept: block(x, "lends", kept.cache),
    "comparison with a weight": lambda model, block, x, kept: block(x) * (kept.first < block.linear.bias),
    "setting": _sets,
    "setting for a while": _sets_for_a_while,
    "table": _fills,
    "checkpoint in a block": _changes_an_argument,
    "table through data": _fills_unseen,
    "by id": lambda model, block, x, kept: block(x, "finds itself", {id(block): 0.5}),
    "by module": lambda model, block, x, kept: block(x, "finds itself", {block: 0.5}),
    "other weight": _swaps_a_weight,
    "sum in place": _sums,
    "input in place": lambda model, block, x, kept: block(x, "overwrites"),
    "late loss": _collects,
    "error": _catches,
    "global": _by_a_global,
    "queue": _by_a_queue,
    "tag": _tags,
    "weak table": _by_a_weak_table,
    "attribute": _keeps_an_input,
}


def replays_for_a_micro_batch(job: Job) -> float:
    """In one chunk, once that has given the same record as short chunks and single layers."""
    layered = cut(job)
    alone, in_threes, whole = (record_in_chunks(layered, length) for length in (1, 3, len(layered.layers)))
    assert alone == whole == in_threes
    return whole.replays / alone.replays * len(layered.layers)


@pytest.mark.parametrize("way", WAYS)
def test_sharing_changes_no_bit(way: str) -> None:
    replays = replays_for_a_micro_batch(job_with(partial(Model, way), steps=3))
    assert replays == 2 or way not in SHARING  # One for the last layer, and one for all others.


def test_it_changes_none_in_bfloat16() -> None:
    assert replays_for_a_micro_batch(job_with(partial(Model, "weight"), steps=2, precision="bf16-mixed")) == 2


@pytest.mark.parametrize("use_cache", [False, True])
def test_a_model_of_transformers_shares_its_replays(use_cache: bool) -> None:
    settings = ordinary.TRANSFORMERS["LlamaForCausalLM"] | {"use_cache": use_cache}
    assert replays_for_a_micro_batch(ordinary.transformers_job("LlamaForCausalLM", settings)) == 2


def test_layers_that_have_shared_a_replay_are_freed() -> None:
    gc.collect()
    before = weakref.WeakSet(one for one in gc.get_objects() if issubclass(type(one), Piece))
    record_in_chunks(cut(job_with(partial(Model, "cache"), steps=1)), DEPTH + 2)
    gc.collect()
    assert not [one for one in gc.get_objects() if issubclass(type(one), Piece) and one not in before]


class Slots:
    __slots__ = ("value",)


@pytest.mark.parametrize("has_kernel", [True, False], ids=["C", "Python"])
def test_a_snapshot_finds_each_kind_of_change(monkeypatch: pytest.MonkeyPatch, has_kernel: bool) -> None:
    assert snapshot.kernel is not None, "Run `make setup`."
    monkeypatch.setattr(snapshot, "kernel", snapshot.kernel if has_kernel else None)
    changes: list[tuple[Any, Callable[[Any], object]]] = [
        ({}, lambda one: one.update(a=1)),
        ({"a": 1.5}, lambda one: one.update(b=one.pop("a"))),
        ({"a": [1]}, lambda one: one.update(a=[1])),
        (OrderedDict(a=1, b=1), lambda one: one.move_to_end("a")),
        ([1, 2], list.reverse),
        ([1], list.clear),
        ({1}, lambda one: one.add(2)),
        (deque([1, 2]), deque.rotate),
        (Slots(), lambda one: setattr(one, "value", 1)),
    ]
    taken = snapshot.Snapshot(thing for thing, _ in changes)
    for position, (thing, change) in enumerate(changes):
        assert not taken.differing()
        change(thing)
        assert (taken.differing(), taken.differing(position)) == ([position], [])
        taken.renew(position)
