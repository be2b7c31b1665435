# ruff: noqa: ANN001, ANN002, ANN201, ANN202, ANN204, RUF012, E501
# mypy: ignore-errors
"""Races other designs of the passes against ours. Takes the flags of passes.py.

The two below are upper bounds: they handle only layers with one input and one output, and leave out what would make them safe.
Both keep the seeding, the watchdog's bookkeeping, the finite check and the integer sums.

chunk: one autograd graph for each model chunk, with no copies between its layers.
traced: each inner layer runs as three graphs from make_fx (forward, input gradient, weight gradients), without autograd.
"""

import operator
import random
from functools import partial

import passes
import torch
from torch.fx.experimental.proxy_tensor import make_fx

from unbroken.exact.batches import load_batch
from unbroken.exact.outputs import suspect_sum
from unbroken.exact.split import backward, second_half
from unbroken.exact.step import Step
from unbroken.exact.summation import add_gradients


class ChunkStep(Step):
    def forward(self, layers, micro_batch, inputs=()):
        ends = layers[0] == 0 or layers[-1] == self._last
        batch = load_batch(self._model, self._order, self.number, micro_batch) if ends else None
        leaf = inputs[0].detach().requires_grad_() if layers[0] else None
        value = leaf.clone() if layers[0] else batch.inputs[0]
        if layers[0] == 0:
            self.examples[micro_batch] = batch.examples
        for index in layers:
            value = self._layers[index].forward.run(micro_batch, self._layers[index].module, (value,))
            suspect_sum(value)
        if layers[-1] == self._last:
            value, count = self._loss.run(micro_batch, self._model.job.loss, (value, batch.target))
            self.losses[micro_batch] = value.item(), float(count)
        self._layers[layers[0]].graphs[micro_batch] = leaf, value
        return () if layers[-1] == self._last else (value,)

    def backward(self, layers, micro_batch, gradients=(), split=()):
        leaf, value = self._layers[layers[0]].graphs.pop(micro_batch)
        seed = torch.ones_like(value) if layers[-1] == self._last else gradients[0].clone()
        self._layers[layers[0]].backward.run(micro_batch, backward, ([value], [seed]))
        for index in layers:
            self._add_gradients(self._layers[index], micro_batch, None)
        return () if leaf is None else (leaf.grad,)


def extract(inputs, outputs):
    """The function that computes the nodes `outputs` from the nodes `inputs`."""
    graph, needed, pending = torch.fx.Graph(), set(), list(outputs)
    copies = {node: graph.placeholder(f"given_{node.name}") for node in inputs}
    while pending:
        if (node := pending.pop()) not in needed and node not in copies:
            needed.add(node)
            pending += node.all_input_nodes
    for node in outputs[0].graph.nodes:
        if node in needed:
            copies[node] = graph.node_copy(node, copies.__getitem__)
    graph.output([copies[node] for node in outputs])
    return torch.fx.GraphModule({}, graph)


def divide(graph, late_inputs):
    """A module for the first output, and one for the others that takes the first module's further outputs."""
    inputs, outputs = graph.find_nodes(op="placeholder"), list(graph.output_node().args[0])
    early_inputs = inputs[: len(inputs) - late_inputs]
    early, pending = set(early_inputs), [outputs[0]]
    while pending:
        if (node := pending.pop()) not in early:
            early.add(node)
            pending += node.all_input_nodes
    early |= {node for node in graph.nodes if node.target is operator.getitem and node.args[0] in early}
    passed = [
        node
        for node in graph.nodes
        if node in early and (node in outputs[1:] or any(u not in early and u.op != "output" for u in node.users))
    ]
    return extract(early_inputs, [outputs[0], *passed]), extract([*passed, *inputs[len(early_inputs) :]], outputs[1:])


def trace(module, example):
    names = [name for name, _ in module.named_parameters()]

    def joint(value, weights, gradient):
        output = torch.func.functional_call(module, dict(zip(names, weights, strict=True)), value)
        return [output, *torch.autograd.grad(output, [value, *weights], gradient)]

    weights = [weight.detach().requires_grad_() for weight in module.parameters()]
    graph = make_fx(joint)(example.detach().requires_grad_(), weights, torch.ones_like(module(example))).graph
    for node in graph.find_nodes(op="call_function", target=torch.ops.aten.detach.default):
        node.replace_all_uses_with(node.args[0])
    graph.eliminate_dead_code()
    forward, rest = divide(graph, 1)
    return [piece.forward for piece in (forward, *divide(rest.graph, 0))]


class TracedStep(Step):
    traces = {}

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.detached = {i: [w.detach() for w in layer.weights.values()] for i, layer in self._layers.items()}

    def _forward(self, layer, micro_batch, inputs, batch):
        if layer.index in (0, self._last):
            return super()._forward(layer, micro_batch, tuple(t.detach().requires_grad_() for t in inputs), batch)
        if (key := (repr(layer.module), inputs[0].shape)) if layer.index not in self.traces else None:
            self.traces[layer.index] = self.traces[key] = self.traces.get(key) or trace(layer.module, inputs[0])
        arguments = inputs[0].detach(), *self.detached[layer.index]
        output, *layer.graphs[micro_batch] = layer.forward.run(micro_batch, self.traces[layer.index][0], arguments)
        suspect_sum(output)
        return (output,)

    def _backward(self, layer, micro_batch, gradients, split, ours):
        if layer.index in (0, self._last):
            return super()._backward(layer, micro_batch, gradients, False, ours)
        arguments = *layer.graphs.pop(micro_batch), gradients[0]
        function = self.traces[layer.index][1]
        result, *layer.postponed[micro_batch] = layer.backward.run(micro_batch, function, arguments, seeded=False)
        if not split:
            del arguments
            self.second_half([layer.index], micro_batch)
        return (result,)

    def second_half(self, layers, micro_batch):
        for layer in map(self._layers.get, layers):
            if rest := layer.postponed.pop(micro_batch, None):
                found = layer.backward.run(micro_batch, self.traces[layer.index][2], rest, seeded=False)
                add_gradients(list(zip(layer.slots.values(), found, strict=True)), layer.index, micro_batch)


class EachProductStep(Step):
    """Adds each weight's gradient to its sum right after its GEMM."""

    def second_half(self, layers, micro_batch):
        for layer in map(self._layers.get, layers):
            if work := layer.postponed.pop(micro_batch, None):
                layer.backward.run(micro_batch, self._each, (layer, micro_batch, work), seeded=False)

    def _each(self, layer, micro_batch, work):
        while work:
            found = second_half([work.pop()])
            add_gradients([(layer.slots[key], gradient) for key, gradient in found.items()], layer.index, micro_batch)


class GroupedStep(Step):
    """Takes the second halves of two micro-batches together, weight by weight, while the sums are in the cache."""

    def second_half(self, layers, micro_batch):
        for layer in map(self._layers.get, layers) if micro_batch % 2 else ():
            if layer.postponed:
                layer.backward.run(micro_batch, self._each, (layer, micro_batch), seeded=False)

    def _each(self, layer, micro_batch):
        for group in zip(*(layer.postponed.pop(m) for m in (micro_batch - 1, micro_batch)), strict=False):
            found = [(layer.slots[key], gradient) for one in group for key, gradient in second_half([one]).items()]
            add_gradients(found, layer.index, micro_batch)


class LazyCopyStep(Step):
    """A layer's input is copied only if it is written to."""

    def forward(self, *arguments):
        torch.Tensor.clone = torch._C.TensorBase._lazy_clone
        try:
            return super().forward(*arguments)
        finally:
            del torch.Tensor.clone


class Race(passes.Race):
    def design(self, name, kind, split, number):
        step = kind(self.model, [self.bucket], number)
        with self.timed(name):
            for start in self.micro_batches[:: self.in_flight]:
                self.passes(step, self.micro_batches[start : start + self.in_flight], split)
        self.sums[name] = passes.torch.hash_tensor(self.bucket.cells).item()

    def run(self, turns):
        self.sums, every = {}, range(len(self.job.layers))
        designs = {"whole": (Step, ()), "split": (Step, every), "lazy": (LazyCopyStep, ())}
        designs |= {"each": (EachProductStep, every)}
        if hasattr(self.layers[1], "think"):
            designs |= {"chunk": (ChunkStep, ()), "grouped": (GroupedStep, every)}
            designs |= {"traced": (TracedStep, ()), "traced-split": (TracedStep, every)}
        for _ in range(2):  # So that the scales fit the gradients.
            self.ours("warm-up", (), 1001)
        ways, shuffler = [self.plain, *(partial(self.design, n, *d) for n, d in designs.items())], random.Random(0)
        for turn in range(turns + 1):
            for way in shuffler.sample(ways, len(ways)):
                way(1001 + 2 * turn)
            if turn == 0:
                self.seconds.clear()

    def report(self):
        plain = self.seconds["plain"]
        words = [f"plain {passes.statistics.median(plain) / len(self.micro_batches) * 1000:.2f} ms"]
        for name, total in self.sums.items():
            ratio = passes.statistics.median(a / b for a, b in zip(self.seconds[name], plain, strict=True))
            words.append(f"{name} {ratio:.3f}" + ("" if total == self.sums["whole"] else " (other bits)"))
        return ", ".join(words)


if __name__ == "__main__":
    passes.Race = Race
    passes.main()
