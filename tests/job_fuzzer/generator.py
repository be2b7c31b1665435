"""Turns a seed into the source of a stand-alone job file, and the layouts to run it in."""

import ast
import functools
import random
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from tests.job_fuzzer import features
from tests.job_fuzzer.features import Feature

_LONG_RUN = 170
"""Steps. A trap starts within 40 steps of a resume, which comes by step 20, so it acts for at least 100 steps."""
_IMPORTS = """\
import functools, itertools, logging, math, os, random, threading
from functools import partial

import numpy
import torch
import torch.utils.checkpoint
from torch import nn
from torch.nn import functional

from unbroken import Job"""

Layout = tuple[int, int]
"""The number of stages, and of replicas of each stage."""


@dataclass(frozen=True)
class Case:
    """One generated job, and the layouts and resume with which it is tested."""

    seed: int
    trap: str | None
    """A job with no trap must train."""
    features: tuple[str, ...]
    source: str
    low_precision: bool
    must_be_refused: bool
    steps: int
    resume_step: int
    pipeline: Layout
    """For an uninterrupted run."""
    before_resume: Layout
    after_resume: Layout


def generate(seed: int) -> Case:
    """Two seeds in five have a trap, and they cycle through the traps."""
    draw = random.Random(seed)
    cycle, place = divmod(seed, 5)
    second = seed >= features.SECOND_SERIES
    traps = features.SECOND_TRAPS if second else features.TRAPS
    trap = list(traps)[(2 * cycle + place) % len(traps)] if place < 2 else None
    long = trap is not None or second or draw.random() < 0.08
    first = trap is not None and traps[trap].first
    tokens = not first and draw.random() < 0.4
    sparse = tokens and trap is None and draw.random() < 0.3
    chosen = _choose_features(draw, trap, long, sparse)
    if second and trap is None:
        chosen |= [list(features.SECOND_LAYERS.items())[(3 * cycle + place) % len(features.SECOND_LAYERS)]]
    steps = _LONG_RUN if long else draw.randint(6, 12)
    blanks = _fill_blanks(draw)
    text = repr(chosen.get(trap or "", ""))
    needs_rare = second or trap in features.NEED_RARE_INPUTS or ("{when}" in text and blanks["when"] == "is_rare")
    fields, blanks["examples"] = _data_fields(draw, chosen, tokens, steps, needs_rare)
    layers, tied = _model(draw, chosen, tokens, sparse)
    for feature in chosen.values():
        fields |= feature.fields
    fields = {"layers": _lines(layers), "tied": repr(tied), **fields, "steps": "steps"}
    code = _job_function(fields, steps).format(**blanks)
    title = f'"""Job {seed} of the fuzzer. Trap: {trap}. Features: {", ".join(chosen)}."""'
    # The planner chooses the cuts, so only a stage for each layer is sure to cut through a trap.
    stages = min(len(layers), 6 if trap and chosen[trap].layers else draw.randint(2, 4))
    through_hook = _differentiates_through_hook(layers)
    return Case(
        seed=seed,
        trap=trap or (features.GRADIENT_THROUGH_HOOK if through_hook else None),
        features=tuple(chosen),
        source=_job_file(title, [feature.top for feature in chosen.values() if feature.top], code),
        low_precision=any(feature.low_precision for feature in chosen.values()),
        must_be_refused=through_hook or any(feature.must_be_refused for feature in chosen.values()),
        steps=steps,
        resume_step=draw.randint(1, min(20, steps - 2)),
        pipeline=(stages, 1),
        before_resume=draw.choice([(1, 2), (1, 2), (1, 3), (2, 2)]),
        after_resume=draw.choice([(1, 1), (1, 2), (2, 1), (2, 2)]),
    )


def _differentiates_through_hook(layers: list[str]) -> bool:
    """Each layer is harmless alone. But in a plain loop, torch.autograd.grad runs the earlier layer's hook."""
    return ("ActivationHook", "OwnInputGradient") in pairwise(layer for layer in layers if layer != "nn.Identity")


def _choose_features(draw: random.Random, trap: str | None, long: bool, sparse: bool) -> dict[str, Feature]:
    """No two features set the same field. Long runs avoid low precision, whose tolerance would hide a trap."""
    layers, optimizers = (
        [(name, one) for name, one in table.items() if not (long and one.low_precision)]
        for table in (features.LAYERS, features.SPARSE_OPTIMIZERS if sparse else features.OPTIMIZERS)
    )
    if trap:  # A layer that cuts the graph would hide a trap in the backward pass before it.
        layers = [(name, one) for name, one in layers if name != "detached"]
    candidates = [
        *([(trap, (features.TRAPS | features.SECOND_TRAPS)[trap])] if trap else []),
        *draw.sample(layers, draw.randint(0, 2) if long else draw.randint(1, 4)),
        draw.choice(optimizers),
        ("sgd", features.OPTIMIZERS["sgd"]),  # Only if that optimizer conflicts with the trap.
        *draw.sample(list(features.SCHEDULES.items()), draw.randint(0, 1)),
        *draw.sample(list(features.OTHERS.items()), draw.randint(0, 3)),
    ]
    chosen: dict[str, Feature] = {}
    for name, feature in candidates:
        taken = {field for other in chosen.values() for field in other.fields}
        second_schedule = name in features.SCHEDULES and trap and taken & {"learning_rate", "lr_scheduler"}
        if not (taken & set(feature.fields) or second_schedule):
            chosen[name] = feature
    return chosen


def _fill_blanks(draw: random.Random) -> dict[str, object]:
    return {
        "after": draw.choice([0, draw.randint(8, 40)]),
        "when": draw.choice(["always", "is_rare"]),
        "generator": repr(draw.choice(["torch", "numpy", "random"])),
        "channel": repr(draw.choice(["global", "thread", "environment"])),
        "fork": draw.choice(["Fork", "ForkView", "ForkDetached"]),
        "flag": draw.random() < 0.5,
    }


def _data_fields(
    draw: random.Random, chosen: dict[str, Feature], tokens: bool, steps: int, needs_rare: bool
) -> tuple[dict[str, str], str]:
    """The default fields of the job, and the source of its examples."""
    micro_batch = draw.randint(1, 3)
    global_batch = micro_batch * draw.randint(3, 4) - draw.randrange(micro_batch)
    if not needs_rare and steps < _LONG_RUN and draw.random() < 0.1:
        global_batch = draw.randint(1, micro_batch + 1)  # Fewer micro-batches than workers.
    ragged, size, rare = draw.random() < 0.5, draw.randint(2 * global_batch, 9 * global_batch), ""
    if needs_rare or (draw.random() < 0.3 and not any(feature.epochs for feature in chosen.values())):
        # At least one micro-batch in seven has a long example, but none in the first steps.
        size, start = steps * global_batch, draw.randint(3, min(30, steps - 2)) * global_batch
        rare = f", long_from={start}, long_every={5 * micro_batch}"
    fields = {
        "dataset": "{examples}",
        "collate": "pad" if ragged or rare else "None",
        "loss": "summed_loss",
        "global_batch": str(global_batch),
        "micro_batch": str(micro_batch),
        "seed": str(draw.randrange(1000)),
        "shuffle": str(not rare and draw.random() < 0.5),
    }
    return fields, f"Examples({size}, tokens={tokens}, ragged={ragged}{rare})"


def _model(
    draw: random.Random, chosen: dict[str, Feature], tokens: bool, sparse: bool
) -> tuple[list[str], list[list[tuple[int, str]]]]:
    units = [feature for feature in chosen.values() if feature.layers]
    draw.shuffle(units)
    units.sort(key=lambda feature: not feature.first)
    layers, tied = [f"partial(embedding, sparse={sparse})"] if tokens else [], []
    if not units or (not tokens and not units[0].first and draw.random() < 0.7):
        layers.append("Block")
    for unit in units:
        if unit.tied:
            tied.append([(len(layers) + index, name) for index, name in unit.tied])
        layers += unit.layers
    layers.append(f"partial(nn.Linear, WIDTH, {'VOCABULARY' if tokens else 'WIDTH'})")
    if tokens and not sparse and draw.random() < 0.6:
        tied.append([(0, "weight"), (len(layers) - 1, "weight")])
    return layers, tied


def _lines(items: list[str]) -> str:
    return "[\n" + "".join(f"            {item},\n" for item in items) + "        ]"


def _job_function(fields: dict[str, str], steps: int) -> str:
    arguments = "".join(f"        {name}={value},\n" for name, value in fields.items())
    return f"def job(steps={steps}):\n    return Job(\n{arguments}    )\n"


def _job_file(title: str, statements: list[str], function: str) -> str:
    """A statement goes before the definitions if it uses none, so that a default dtype also applies to constants."""
    late = [statement for statement in statements if _definitions_used_by(statement)]
    early = [statement for statement in statements if statement not in late]
    definitions = _definitions_used_by("\n".join([*late, function]))
    return "\n\n\n".join([f"{title}\n\n{_IMPORTS}", *early, *definitions, *late, function])


def _definitions_used_by(code: str) -> list[str]:
    library, used, pending = _library(), set[str](), _names_in(ast.parse(code))
    while pending:
        name = pending.pop()
        if name in library and name not in used:
            used.add(name)
            pending |= library[name][1]
    return [source for name, (source, _) in library.items() if name in used]


@functools.cache
def _library() -> dict[str, tuple[str, set[str]]]:
    """Each top-level definition's source, and the names that it uses."""
    library = {}
    for module in ("harmless.py", "traps.py"):
        for node in ast.parse(Path(__file__).with_name(module).read_text()).body:
            match node:
                case ast.FunctionDef(name=name) | ast.ClassDef(name=name) | ast.Assign(targets=[ast.Name(id=name)]):
                    library[name] = ast.unparse(node), _names_in(node)
    return library


def _names_in(tree: ast.AST) -> set[str]:
    return {node.id for node in ast.walk(tree) if isinstance(node, ast.Name)}
