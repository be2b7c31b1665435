"""The integer sum, fused and not, against the float32 tree. journal/gradient-sum.md has the results.

OMP_NUM_THREADS=1 python benchmarks/sum_race.py cpu|pools
"""

import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Sequence

import torch
from settings import ROOT, SETTINGS

from unbroken.exact import summation
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.survey import empty_model
from unbroken.exact.tree import Node, Tree, TreeBucket
from unbroken.job import load_job
from unbroken.plan.butterfly import hops
from unbroken.plan.layout import Layout, Span, share_out
from unbroken.worker.tree_exchange import neighbours_in_rows, numbering

CELLS = 1 << 20
KERNEL = summation.fused_add


class TimedStep(Step):
    spent = 0.0

    def _add_gradients(self, index: int, micro_batch: int) -> None:
        start = time.thread_time()
        super()._add_gradients(index, micro_batch)
        self.spent += time.thread_time() - start


def cpu(name: str, quota: int, rounds: int = 7) -> None:
    """One worker's share of a step on four blocks, with clearing the sums and making them ready to send."""
    setting = SETTINGS[name].having("blocks=4")
    model = empty_model(load_job(ROOT / setting.job, setting.arguments))
    for index in range(5):
        model.build(index, at_start=True)
    parts, layers = [model.parts[str(index)] for index in range(1, 5)], range(1, 5)
    inputs = tuple(t.detach().requires_grad_() for t in Step(model, [], 1).forward(range(1), 0))
    buckets = {}
    for way, kernel in (("int64, unfused", None), ("int64, fused", KERNEL)):
        summation.fused_add = kernel
        buckets[way] = Bucket(parts, 256, model.device)
    buckets["fp32 tree"] = TreeBucket(parts, 256, model.device)
    figures, ways = defaultdict(list), list(buckets)
    for turn in range(rounds + 1):
        for way in ways[turn % 3 :] + ways[: turn % 3]:
            bucket, began = buckets[way], time.thread_time()
            step = TimedStep(model, [bucket], 1)
            around = time.thread_time() - began
            for micro_batch in range(quota):
                outputs = step.forward(layers, micro_batch, inputs)
                step.backward(layers, micro_batch, tuple(torch.full_like(t, 1e-3) for t in outputs))
            start = time.thread_time()
            bucket.local_peaks()
            if isinstance(bucket, TreeBucket):
                bucket.partial_sums()
            end = time.thread_time()
            figures[way].append((1000 * (step.spent + around + end - start) / quota, 1000 * (end - began) / quota))
    print(f"{name}: {bucket.cells.numel():,} parameters; ms of CPU for a micro-batch: median (range)")
    for way, pairs in figures.items():
        sums, wholes = zip(*pairs[1:], strict=True)
        shown = [f"{statistics.median(x):.2f} ({min(x):.2f}-{max(x):.2f})" for x in (sums, wholes)]
        share = statistics.median(a / b for a, b in pairs[1:])
        print(f"  {way:15} the sum {shown[0]}, everything {shown[1]}, share {share:.1%}")


def traffic(tree: Tree, owned: dict[str, list[int]]) -> tuple[list[float], list[float]]:
    """Bytes for each parameter that each member sends in the butterfly: for the tree, and for int64."""
    members = neighbours_in_rows(list(owned))
    ways = {member: hops(members, member, range(CELLS)) for member in members}
    held = {member: tree.cover((leaf, 1) for leaf in leaves) for member, leaves in owned.items()}
    floats, integers = dict.fromkeys(members, 0.0), dict.fromkeys(members, 0.0)
    for depth in range(max(map(len, ways.values()))):
        merged: dict[str, list[Node]] = {}
        for member, hop in ((member, way[depth]) for member, way in ways.items() if depth < len(way)):
            inward, outward = (sum(p.stop - p.start for p in pieces) / CELLS for pieces in (hop.gives, hop.takes))
            floats[member] += 4 * inward * len(held[member]) + 4 * outward
            integers[member] += 8 * inward + 4 * outward
            merged[member] = tree.cover(node for peer in (member, *(p.peer for p in hop.takes)) for node in held[peer])
        held = merged
    return list(floats.values()), list(integers.values())


def memory(tree: Tree, leaves: Sequence[int]) -> int:
    """The most bytes for each parameter that a worker holds between passes, with the totals."""
    return 4 + 4 * max(len(tree.cover((leaf, 1) for leaf in leaves[:done])) for done in range(len(leaves) + 1))


def case(
    title: str, batches: int, speeds: Sequence[Sequence[float]], renumber: bool = True, dies: bool = False
) -> None:
    """With `dies`, a worker of the first stage is lost, and its pool takes over its micro-batches in turn."""
    pools = tuple(tuple(f"{stage}.{place}" for place in range(len(own))) for stage, own in enumerate(speeds))
    spans = tuple(Span(stage, stage + 1, stage, 1) for stage in range(len(pools)))
    routes = Layout(spans, pools, tuple(share_out(batches, own) for own in speeds), "1f1b").routes()
    numbers, tree = numbering(routes, pools) if renumber else range(batches), Tree(batches)
    floats, integers, counts, held = [], [], [], []
    for pool, route in zip(pools, routes, strict=True):
        owned = {worker: [numbers[m] for m in range(batches) if route[m] == worker] for worker in pool}
        if dies and pool is pools[0]:
            lost = owned.pop(pool[1])
            for place, leaves in enumerate(owned.values()):  # In runs, which suits the tree best.
                leaves += lost[place * len(lost) // len(owned) : (place + 1) * len(lost) // len(owned)]
        sent = traffic(tree, owned)
        floats, integers = floats + sent[0], integers + sent[1]
        counts += [len(tree.cover((leaf, 1) for leaf in leaves)) for leaves in owned.values()]
        held += [memory(tree, leaves) for leaves in owned.values()]
    shown = (f"{statistics.mean(x):.1f} / {max(x):.1f}".replace(".0", "") for x in (counts, floats, integers, held))
    print(f"| {title} | {' | '.join(shown)} |")


def pools() -> None:
    print("| pool | partial sums | tree sends | int64 sends | tree holds | (mean / worst worker; bytes a parameter)")
    for batches, stages, size in ((48, 4, 3), (256, 8, 8)):
        even, chance, workers = [[1.0] * size for _ in range(stages)], random.Random(0), stages * size
        case(f"{workers} in {stages} stages, numbered as dealt", batches, even, renumber=False)
        case(f"{workers} in {stages} stages", batches, even)
        case(f"{workers - 1} in {stages} stages", batches, [even[0], even[1][1:], *even[2:]])
        case(f"{workers}, one 2x slow", batches, [even[0], [0.5, *even[1][1:]], *even[2:]])
        case(f"{workers}, speeds 0.5 to 1", batches, [[chance.uniform(0.5, 1) for _ in own] for own in even])
        case(f"{workers}, a death repaired", batches, even, dies=True)
        case(f"{workers} in 1 stage", batches, [[1.0] * workers])
        case(f"{workers - 1} in 1 stage", batches, [[1.0] * (workers - 1)])


if __name__ == "__main__":
    if sys.argv[1] == "cpu":
        cpu("desk", quota=16)
        cpu("rack", quota=32, rounds=5)
    else:
        pools()
