"""The processor time of our passes over that of a plain loop, in one process and in alternating turns.

    python benchmarks/passes.py examples/gpt.py --set sequence=1024 --set micro_batch=1

The model is cut into chunks, and several micro-batches are in flight, so a backward pass finds its activations as cold
as it does in a pipeline. Our side includes the integer sums. The work that is done once a step is listed separately.
"""

import argparse
import os
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager
from copy import deepcopy
from functools import partial

import torch
from torch.utils.data import default_collate

from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.exact.batches import data_order
from unbroken.exact.calls import Calls, open_job
from unbroken.exact.digests import model_hash
from unbroken.exact.model import Model
from unbroken.exact.reference import build_whole
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tensors import Tensors
from unbroken.exact.verdict import judge
from unbroken.host.forker import warm_environment
from unbroken.worker.board import Board
from unbroken.worker.call_timer import CallTimer


class Race:
    def __init__(self, path: str, arguments: list[str], chunk: int, micro_batches: int, in_flight: int) -> None:
        self.job = job = open_job(JobFile(path, tuple(arguments), Arithmetic()))
        board, timer, device = Board(), CallTimer(5.0, None, {}, False), torch.device("cpu")
        self.model = Model(
            job, Calls(job.seed, device, lambda name: board.write(0, name, timer.announce(name))), device
        )
        self.model.allowed_uses = {}  # As in a run, the passes work out how their outputs are related.
        build_whole(self.model)
        self.layers = deepcopy(torch.nn.ModuleList(self.model.layers.values()))
        self.order = data_order(job)
        self.micro_batches, self.in_flight = range(min(micro_batches, self.order.micro_batches)), in_flight
        self.bucket = Bucket(list(self.model.parts.values()), self.order.micro_batches, device)
        everything = range(len(job.layers))
        self.chunks = [everything[start : start + chunk] for start in everything[::chunk]]
        self.seconds: dict[str, list[float]] = defaultdict(list)

    @contextmanager
    def timed(self, name: str) -> Iterator[None]:
        start = time.thread_time()
        yield
        self.seconds[name].append(time.thread_time() - start)

    def plain(self, number: int) -> None:
        job = self.job
        for own, ours in zip(self.layers, self.model.layers.values(), strict=True):
            own.load_state_dict(ours.state_dict())  # The work of a mixture of experts depends on its weights.
        self.layers.zero_grad(set_to_none=False)
        with self.timed("plain"):
            for micro_batch in self.micro_batches:
                examples = [job.dataset[self.order.example(p)] for p in self.order.positions(number, micro_batch)]
                values, target = (job.collate or default_collate)(examples)
                for layer in self.layers:
                    values = layer(*values) if isinstance(values, tuple | list) else layer(values)
                job.loss(values, target)[0].backward()

    def ours(self, name: str, split: Container[int], number: int) -> None:
        with self.timed("clear"):
            step = Step(self.model, [self.bucket], number)
        with self.timed(name):
            for start in self.micro_batches[:: self.in_flight]:
                self.passes(step, self.micro_batches[start : start + self.in_flight], split)
        with self.timed("norm"):
            self.bucket.settle(self.bucket.local_peaks())
            verdict = judge(number, [step.tally()], self.job.clip_norm)
        with self.timed("update"):
            if verdict:
                step.apply(verdict)
        with self.timed("hash"):
            self.hash = model_hash(self.model.digests())

    def passes(self, step: Step, micro_batches: range, split: Container[int]) -> None:
        passed: dict[int, Tensors] = dict.fromkeys(micro_batches, ())
        for chunk in self.chunks:
            for micro_batch in micro_batches:
                passed[micro_batch] = step.forward(chunk, micro_batch, passed[micro_batch])
        for chunk in reversed(self.chunks):
            for micro_batch in micro_batches:
                passed[micro_batch] = step.backward(chunk, micro_batch, passed[micro_batch], split)
            for micro_batch in micro_batches if split else ():
                step.second_half(chunk, micro_batch)

    def run(self, turns: int) -> None:
        ways: list[Callable[[int], None]] = [self.plain, partial(self.ours, "whole", ())]
        ways.append(partial(self.ours, "split", range(len(self.job.layers))))
        shuffler = random.Random(0)
        for turn in range(turns + 1):
            for way in shuffler.sample(ways, len(ways)):
                way(1001 + 2 * turn)
            if turn == 0:
                self.seconds.clear()

    def report(self) -> str:
        plain = self.seconds["plain"]
        words = [f"plain {statistics.median(plain) / len(self.micro_batches) * 1000:.2f} ms a micro-batch"]
        for name in ("whole", "split"):
            ratios = [ours / theirs for ours, theirs in zip(self.seconds[name], plain, strict=True)]
            words.append(
                f"{name} {statistics.median(ratios):.3f} +- {statistics.stdev(ratios) / len(ratios) ** 0.5:.3f}"
            )
        words += [
            f"{n} {statistics.median(self.seconds[n]) * 1000:.2f} ms" for n in ("clear", "norm", "update", "hash")
        ]
        return ", ".join([*words, f"weights {self.hash[:8]}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job")
    parser.add_argument("--set", action="append", default=[], dest="arguments", metavar="NAME=VALUE")
    parser.add_argument("--chunk", type=int, default=3, help="layers in a model chunk")
    parser.add_argument("--micro-batches", type=int, default=4, help="in a turn")
    parser.add_argument("--in-flight", type=int, default=2, help="micro-batches in flight in every chunk")
    parser.add_argument("--turns", type=int, default=20)
    flags = parser.parse_args()
    if "GLIBC_TUNABLES" not in os.environ:  # Both sides get a worker's allocator, which is chosen as Python starts.
        os.execve(sys.executable, sys.orig_argv, warm_environment(Arithmetic()))
    race = Race(flags.job, flags.arguments, flags.chunk, flags.micro_batches, flags.in_flight)
    race.run(flags.turns)
    print(race.report())


if __name__ == "__main__":
    main()
