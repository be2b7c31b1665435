"""A backward pass in two halves gives the bits of an unsplit pass, also for layers that are hard to split."""

from collections.abc import Callable, Container
from dataclasses import replace
from functools import partial

import pytest
import torch
from torch import Tensor, nn
from torch.autograd.graph import get_gradient_edge
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from tests.support.inprocess import load
from unbroken import Job
from unbroken.device.host import tensor_digest
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole
from unbroken.numerics.split_backward import (
    backward,
    backward_inputs,
    backward_weights,
    is_as_good_as_a_copy,
    plan_split,
)
from unbroken.numerics.step import Step
from unbroken.preflight.profiling.passes import LayerRunner
from unbroken.torch_private import hooks_registered


class Layer(nn.Module):
    def __init__(self, forward: "Forward") -> None:
        super().__init__()
        self.a, self.b, self.c = nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 8, bias=False)
        self.convolution, self.grouped = nn.Conv1d(4, 4, 3, padding=1), nn.Conv1d(4, 4, 3, padding=1, groups=2)
        self.transposed = nn.ConvTranspose1d(4, 4, 2, stride=2)
        self.attention = nn.MultiheadAttention(8, 2, dropout=0.2, batch_first=True)
        self._forward = forward

    def forward(self, x: Tensor) -> Tensor | tuple[Tensor, ...]:
        return self._forward(self, x)


Forward = Callable[[Layer, Tensor], Tensor | tuple[Tensor, ...]]


def hook_on_a_gemm(m: Layer, x: Tensor) -> Tensor:
    y = m.a(x.flatten(0, 1))
    y.register_hook(lambda gradient: gradient * 0.3)
    return m.b(y.tanh())


def hook_in_place(m: Layer, x: Tensor) -> Tensor:
    y = m.a(x.flatten(0, 1))
    y.register_hook(lambda gradient: gradient.mul_(0.3))
    return m.b(y.tanh())


def hook_before_a_node(m: Layer, x: Tensor) -> Tensor:
    y = m.a(x.flatten(0, 1))
    y.grad_fn.register_prehook(lambda gradients: (gradients[0] * 0.3,))
    return m.b(y.tanh())


def hook_after_a_node(m: Layer, x: Tensor) -> Tensor:
    y = m.a(x.flatten(0, 1))
    y.grad_fn.register_hook(lambda gradients, _: tuple(None if g is None else g * 0.3 for g in gradients))
    return m.b(y.tanh())


def hook_on_a_weight(m: Layer, x: Tensor) -> Tensor:
    m.a.weight.register_hook(lambda gradient: gradient * 0.3)
    m.b.weight.register_post_accumulate_grad_hook(lambda weight: weight.grad.clamp_(-0.1, 0.1) is None or None)
    return m.b(m.a(x))


def noise_on_gradients(m: Layer, x: Tensor) -> Tensor:
    m.a.weight.register_hook(lambda gradient: gradient + torch.randn_like(gradient))
    m.b.bias.register_post_accumulate_grad_hook(lambda bias: bias.grad.add_(torch.randn(8)) is None or None)
    return m.c(m.b(m.a(x)))


def hook_on_a_module(m: Layer, x: Tensor) -> Tensor:
    m.b.register_full_backward_hook(lambda _, gradients, __: (gradients[0] * 0.3,))
    return m.b(m.a(x))


def half_frozen(m: Layer, x: Tensor) -> Tensor:
    m.a.weight.requires_grad_(False)
    m.b.bias.requires_grad_(False)
    return m.b(m.a(x))


LAYERS: dict[str, Forward] = {
    "plain": lambda m, x: m.c(functional.gelu(m.b(m.a(x) + x))),
    "a weight used three times": lambda m, x: m.b(m.a(m.a(m.a(x).tanh()).tanh())),
    "a weight used transposed too": lambda m, x: m.b(m.a(x) @ m.a.weight),
    "a shared bias": lambda m, x: m.a(functional.linear(m.b(x), m.c.weight, m.a.bias)),
    "a weight times itself": lambda m, x: m.b(x @ (m.a.weight @ m.a.weight)),
    "a computed weight": lambda m, x: m.b(functional.linear(x, m.a.weight / m.a.weight.norm(), m.a.bias)),
    "a weight as an output": lambda m, x: (m.b(m.a(x)), m.a.weight),
    "an output that is used again": lambda m, x: ((y := m.a(x.flatten(0, 1))), m.b(y), y),
    "a detached input": lambda m, x: m.b(m.a(x.detach())) + x,
    "checkpoint": lambda m, x: m.c(checkpoint(lambda y: m.b(functional.dropout(m.a(y))), x, use_reentrant=False)),
    "reentrant checkpoint": lambda m, x: m.c(checkpoint(lambda y: m.b(m.a(y).tanh()), x, use_reentrant=True)),
    "convolutions": lambda m, x: m.transposed(m.grouped(m.convolution(x).relu())),
    "a convolution used twice": lambda m, x: m.grouped(m.convolution(m.convolution(x))),
    "in place": lambda m, x: m.b(m.a(m.convolution(x.mul_(2)).relu_()).add_(1).sigmoid_()),
    "in place on a view": lambda m, x: ((y := m.a(x))[:, 1:].mul_(3), m.b(y)),
    "a weight that is not transposed": lambda m, x: torch.addmm(m.a.bias, x.flatten(0, 1) @ m.c.weight, m.a.weight),
    "a scaled GEMM": lambda m, x: m.b(torch.addmm(m.a.bias, x.flatten(0, 1), m.a.weight, alpha=0.3)),
    "a transposed gradient": lambda m, x: m.a(x.flatten(0, 1)).T.contiguous() + x.permute(2, 0, 1).flatten(1),
    "an expanded gradient": lambda m, x: m.a(x.detach()).sum() + x.sum(),
    "one gradient for two terms": lambda m, x: m.convolution(x.detach()) + x,
    "a transposed weight as an output": lambda m, x: ((w := m.a.weight.T), m.b(x @ w)),
    "attention": lambda m, x: m.a(m.attention(x, x, x)[0]),
    "autocast": lambda m, x: m.c(torch.autocast("cpu")(lambda: m.b(m.a(x)))().float()),
    **{
        forward.__name__.replace("_", " "): forward
        for forward in (
            hook_on_a_gemm,
            hook_in_place,
            hook_before_a_node,
            hook_after_a_node,
            hook_on_a_weight,
            noise_on_gradients,
            hook_on_a_module,
            half_frozen,
        )
    },
}
NEVER_SPLIT = {"a weight as an output", "reentrant checkpoint", "noise on gradients"} | {
    n for n in LAYERS if "hook" in n
}


def gradients(forward: Forward, split: bool, shape: tuple[int, ...] = (3, 4, 8)) -> tuple[dict[str, object], int]:
    """Hashes of the gradients, the strides of the input's, and how many operations were postponed."""
    torch.manual_seed(0)
    layer, x, hooks = Layer(forward), torch.randn(shape, requires_grad=True), hooks_registered()
    outputs = layer(x.clone())
    outputs = outputs if isinstance(outputs, tuple) else (outputs,)
    seeds, weights = (
        [torch.randn_like(output) for output in outputs],
        {id(p): p for p in layer.parameters() if p.requires_grad},
    )
    plan = plan_split(outputs, weights) if split and hooks == hooks_registered() else None
    if plan is None:
        backward(outputs, seeds)
    returned, work = backward_inputs(outputs, seeds, [x], plan) if plan else ({}, [])
    of_input = returned.get(id(x), x.grad)
    found: dict[str, object] = {"input": tensor_digest(of_input), "strides": of_input.stride()}
    if is_as_good_as_a_copy(of_input):
        of_input.zero_()  # The previous layer is then allowed to do this.
    torch.manual_seed(1)  # Other passes run between the halves.
    returned |= backward_weights(work)
    named = {name: returned.get(id(p), p.grad) for name, p in layer.named_parameters()}
    return found | {name: None if t is None else tensor_digest(t) for name, t in named.items()}, len(work)


@pytest.mark.parametrize("shape", [(3, 4, 8), (1, 4, 8)])
@pytest.mark.parametrize("name", LAYERS)
def test_two_halves_give_the_bits_of_the_whole(name: str, shape: tuple[int, ...]) -> None:
    (whole, _), (halves, postponed) = gradients(LAYERS[name], False, shape), gradients(LAYERS[name], True, shape)
    assert halves == whole
    assert bool(postponed) == (name not in NEVER_SPLIT)


@pytest.mark.parametrize("name", LAYERS)
def test_a_step_that_is_asked_to_split_gives_the_bits_of_the_whole(name: str) -> None:
    """`Step` itself declines to split a layer that registered a hook. `gradients` only imitates that."""

    def digest(split: bool) -> str:
        layers = [nn.Identity, lambda: Layer(LAYERS[name]), nn.Identity]
        sizes = {"global_batch": 1, "micro_batch": 1, "steps": 1}
        job = Job(layers=layers, dataset=[0], loss=max, optimizer=torch.optim.SGD, **sizes)
        (model := empty_model(job)).build(1, at_start=True)
        trial = LayerRunner(model, 1, (torch.randn(3, 4, 8, requires_grad=True),))
        measured = trial.split(repeats=1) if split else trial.again()
        assert measured is not None
        return measured.digest

    assert digest(split=True) == digest(split=False)


@pytest.mark.parametrize("name", LAYERS)
def test_the_fallback_for_untested_versions_of_pytorch_gives_the_same_bits(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual = gradients(LAYERS[name], True)[0]
    monkeypatch.setattr("unbroken.torch_private.SHORTCUTS", False)
    assert [gradients(LAYERS[name], split) for split in (False, True)] == [(usual, 0)] * 2


def test_an_input_that_changes_between_the_halves_is_noticed() -> None:
    layer, x = nn.Linear(8, 8), torch.randn(4, 8)
    plan = plan_split(outputs := [layer(x)], {id(layer.weight): layer.weight})
    assert plan is not None
    halves = backward_inputs(outputs, [torch.ones(4, 8)], [], plan)
    x.mul_(2)
    with pytest.raises(RuntimeError, match="in-place"):
        backward_weights(halves[1])


def test_only_a_gradient_with_memory_of_its_own_is_used_without_a_copy() -> None:
    whole, lent = torch.ones(32), torch.ones(32)
    assert is_as_good_as_a_copy(whole)
    view, _ = whole.view(4, 8), lent.numpy()
    others = [whole, view, lent, torch.ones(33)[1:].detach(), torch.ones(4).to_sparse(), torch.ones(4)._neg_view()]
    assert not any(map(is_as_good_as_a_copy, others))


def test_a_gradient_that_is_only_passed_on_gets_the_strides_of_a_whole_pass() -> None:
    layer, x = nn.Linear(8, 8), torch.randn(1, 8, requires_grad=True)
    seed = torch.ones(8).as_strided((1, 8), (1, 1))  # Where a size is 1, any stride is contiguous.
    backward([layer(torch.ones(1, 8)) + x], [seed])
    layer.zero_grad()
    plan = plan_split(outputs := [layer(torch.ones(1, 8)) + x], {id(layer.weight): layer.weight})
    assert plan is not None and x.grad is not None
    assert backward_inputs(outputs, [seed], [x], plan)[0][id(x)].stride() == x.grad.stride()


def test_an_output_without_a_gradient_leaves_its_weight_without_one() -> None:
    layer, x = Layer(lambda m, x: (m.a(x), m.b(x))), torch.randn(4, 8)
    plan = plan_split(outputs := layer(x), {id(p): p for p in layer.parameters()})
    assert plan is not None
    returned, work = backward_inputs(outputs[:1], [torch.ones(4, 8)], [], plan)
    assert (returned | backward_weights(work)).keys() == set(map(id, layer.a.parameters()))


def test_a_layer_that_overwrote_a_saved_input_is_not_split() -> None:
    layer, x = nn.Linear(8, 8), torch.randn(4, 8)
    outputs = [layer(x)]
    x.mul_(2)
    assert plan_split(outputs, {id(layer.weight): layer.weight}) is None


class Altered(nn.Linear):
    """A layer whose weight's gradient is altered in a way that a forward pass after the first does not show."""

    def __init__(self, how: str) -> None:
        super().__init__(3, 3)
        self.how, self.node = how, None
        if how == "a hook from the builder":
            self._hook()
        if how == "another type":
            self.weight.grad_dtype = torch.bfloat16

    def forward(self, x: Tensor) -> Tensor:
        if self.how == "a hook from the first pass" and self.node is None:
            self._hook()
        return super().forward(x)

    def _hook(self) -> None:
        self.node = get_gradient_edge(self.weight).node
        self.node.register_prehook(lambda gradients: (gradients[0] * 0.3,))


@pytest.mark.parametrize("how", ["", "a hook from the builder", "a hook from the first pass", "another type"])
def test_a_split_step_respects_what_was_done_to_a_weight_earlier(how: str) -> None:
    def sums(split: Container[int]) -> tuple[list[str], bool]:
        model = empty_model(replace(load("faulty", fault=""), layers=[partial(Altered, how)] * 2))
        build_whole(model)
        bucket, layers, hashes, postponed = (
            Bucket(list(model.layer_states.values()), 2, model.device),
            range(2),
            [],
            False,
        )
        for number in (1, 2):
            step = Step(model, [bucket], number)
            for micro_batch in (0, 1):
                step.forward(layers, micro_batch)
                step.backward(layers, micro_batch, (), split)
                before = tensor_digest(bucket.elements)
                step.backward_weights(layers, micro_batch)
                hashes.append(tensor_digest(bucket.elements))
                postponed |= hashes[-1] != before
        return hashes, postponed

    assert sums(range(2)) == (sums(())[0], not how)
