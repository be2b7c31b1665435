"""Every optimizer and scheduler is exact against the plain loop, bit for bit and through resumes, or it is refused."""

import re
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import pytest

from tests.support.inprocess import load
from tests.support.updates import fresh_loader, is_exact
from unbroken.errors import Refused

# Refusals that `per_layer=True` lifts.
READS = r"(reads|mixes|needs|with) values of (other|different) layers.*per_layer=True"
DRAWS = r"draws random numbers.*per_layer=True"
BY_FIRST_NAME = r"chooses its settings by the first name.*per_layer=True"
NO_WHOLE_MODEL = r"called for the whole model, with stand-ins.*per_layer=True"
LIFTED = READS, DRAWS, BY_FIRST_NAME, NO_WHOLE_MODEL
# Those that it does not.
SHARED = r"(layer \d|tied weight).* has changed\. No checkpoint holds it.*after_update"
OUTSIDE = r"uses .*, whose state no checkpoint can hold.*after_update"
HOOKS = r"of layer 0 .* at step \d+, it adds or removes a gradient hook"
KEEPS_GRADIENTS = r"of layer 0 .* its zero_grad keeps the gradient of 0\.weight.*global_batch"
FUNCTION = r"of layer 0 .* an update has put \S*<lambda> into"
CACHE = r"the cache of `\S+` holds more than numbers"
EXACT = ""
OTHER_ARGUMENTS = "It needs other arguments than the rest of its table, and so has a case of its own."


class Case(NamedTuple):
    file: str
    arguments: dict[str, Any]
    steps: int
    refusal: str = EXACT

    def __str__(self) -> str:
        return f"{self.file}: {', '.join(map(str, self.arguments.values()))}"


def each(
    file: str, table: str, argument: str, steps: int, refused: dict[str, list[str]], **more: Any
) -> Iterator[Case]:
    """All entries of a table in a job's file. Those that `refused` does not list must be exact."""
    load(file, **{"held": {"optimizer": "DiLoCo"}, "usual": {"recipe": "groups"}}.get(file, {}))
    refusals = {name: refusal for refusal, names in refused.items() for name in names}
    names = list(getattr(sys.modules["unbroken_job"], table))
    assert refusals.keys() <= set(names)
    for name in (name for name in names if refusals.get(name) != OTHER_ARGUMENTS):
        yield Case(file, {argument: name, **more}, 130 if name in LATE else steps, refusals.get(name, EXACT))


LATE = {
    *("adds by a tally", "clips by a tally", "accumulates late", "skips spikes", "a count", "a count in a helper"),
    *("a count in a hook", "late containers", "a scheduler in a hook", "unfreezing"),
}
ALL_MARKED = {"marked_layers": (0, 1, 2, 3)}
CASES = [
    *each("usual", "RECIPES", "recipe", 12, {READS: ["LAMB"]}),
    *(Case("usual", {"recipe": name, "tied": True}, 8) for name in ("Lookahead", "a list", "an average in a list")),
    Case("usual", {"recipe": "layer-wise decay", "depth": 12}, 5),  # More groups than a layer keeps.
    *each(
        *("across", "OPTIMIZERS", "optimizer", 12),
        {
            READS: [
                "clips",
                "clips large ones",
                "clips by a tally",
                *("clips on the CPU", "clips if is_cpu", "clips by device", "clips real ones"),
                "logs",
                "skips spikes",
                "ruled",
                "touchy",
                "never swaps",
            ],
            CACHE: ["counts in a cache", "counts in a small cache"],
            DRAWS: ["orthogonal"],
            HOOKS: ["prunes", "watches"],
            FUNCTION: ["swaps its rule", "swaps its logger"],
            OUTSIDE: ["counts if used, and reports"],
            KEEPS_GRADIENTS: ["accumulates", "accumulates late", "accumulates signs"],
        },
        at=4,
    ),
    Case("across", {"optimizer": "accumulates", "at": 1}, 8),
    *(
        Case("across", {"optimizer": optimizer, "idle": idle, "idle_steps": (3, 4)}, 8)
        for optimizer in ("counts if used", "counts always")
        for idle in ("weight and bias", "bias")
    ),
    *each(
        *("across", "SCHEDULERS", "scheduler", 30),
        {
            READS: ["hooks a log", "bounces", "logs", "by norm"],
            HOOKS: ["prunes", "watches"],
            OUTSIDE: ["iterates"],
            OTHER_ARGUMENTS: ["adds", "adds biases", "hooks a later look-ahead"],
        },
        at=4,
    ),
    Case("across", {"optimizer": "head first", "scheduler": "adds", "at": 7}, 12),
    Case("across", {"optimizer": "weights first", "scheduler": "adds biases", "at": 4}, 12),
    Case("across", {"optimizer": "counts always", "scheduler": "resets", "at": 4}, 12),
    Case("across", {"scheduler": "hooks a later look-ahead"}, 142),
    Case("across", {"global_hook": "look-ahead"}, 30),
    Case("across", {"global_hook": "log"}, 4),
    *each(
        *("held", "OPTIMIZERS", "optimizer", 122),
        {
            READS: ["LateViews", "ratio", "rewind", "average for spikes", "warming by chance", "meter"],
            SHARED: [
                "Shared",
                "SharedAndActsOnce",
                "SharedSnapshot",
                "SharedLog",
                "SharedCache",
                "SharedAndActsByChance",
            ],
            OUTSIDE: ["late log", "one record twice", "reporter"],
        },
    ),
    Case("held", {"optimizer": "Freezing", "tied": True}, 8),
    *each(
        *("recipes", "OPTIMIZERS", "optimizer", 12),
        {
            READS: [
                *("clipping at a rate of 0", "clipping at a high bound", "containers", "a rate from the largest value"),
                "scales wide ones by their values",
            ],
            DRAWS: [
                *("dithering", "dithering and averaging", "a random block", "a random mask", "sparse weights"),
                *("sparse rows", "prunes rows at random", "draws the weights", "draws the weights by depth"),
            ],
            BY_FIRST_NAME: ["blockwise, by layer", "hooks by layer"],
            SHARED: [
                f"{kind} {where}"
                for kind in ("a count", "an idle count")
                for where in ("in a global", "by parameter", "by a list")
            ],
            OUTSIDE: ["a late timer", "a generator"],
            FUNCTION: ["a default of its own"],
            OTHER_ARGUMENTS: [
                *(
                    "an empty list, and no whole model",
                    "decay times a mark",
                    "decay times a table",
                    "a rate from a table",
                ),
                *("blockwise, with a table", "scales wide ones at random", "scales wide ones by layer"),
            ],
        },
        width=64,
    ),
    Case("recipes", {"optimizer": "scales wide ones at random", "width": 64}, 4, DRAWS),
    Case("recipes", {"optimizer": "scales wide ones by layer", "width": 64}, 4, BY_FIRST_NAME),
    *(
        Case("recipes", {"optimizer": "marked last", "mark": mark}, 4)
        for mark in ("dict", "enum", "class", "object", "table")
    ),
    Case("recipes", {"optimizer": "decay times a mark", "mark": "numpy", **ALL_MARKED}, 4),
    *(
        Case("recipes", {"optimizer": name, "mark": "table", **ALL_MARKED}, 4, NO_WHOLE_MODEL)
        for name in ("decay times a table", "a rate from a table", "blockwise, with a table")
    ),
    *(
        Case("recipes", {"optimizer": name, "tied": True}, 6)
        for name in (
            "by name",
            "anchored",
            "freezes all but the head",
            "scales the weights",
            "hooks",
            "hooks, and constants",
            "a mask from the values",
        )
    ),
    Case("recipes", {"optimizer": "layer-wise decay", "schedule": "scheduler", "tied": True}, 6),
    Case("recipes", {"optimizer": "two optimizers", "schedule": "function"}, 6),
    Case("recipes", {"optimizer": "held apart, and told the rate", "schedule": "function"}, 6),
    Case("recipes", {"optimizer": "held apart", "schedule": "function"}, 6, "whose rate would never change"),
    *each("scheduled", "SOUND", "scheduler", 11, {OUTSIDE: ["counting by itself", "counting in a chain"]}),
    Case("scheduled", {"scheduler": "counting"}, 11, OUTSIDE),
    Case("scheduled", {"scheduler": "phases"}, 11, OUTSIDE),
    *(
        Case("scheduled", {"scheduler": name}, 11, SHARED)
        for name in (
            "a closure, once",
            "a closure, by the digits",
            "a shared phase",
            "a flag in a global",
            "a shared list",
            "a shared closure",
        )
    ),
    Case("scheduled", {"scheduler": "a deque"}, 11),
    Case("scheduled", {"scheduler": "chained", "optimizer": "one tensor as the rate"}, 11),
    *(
        Case("scheduled", {"scheduler": name, "optimizer": "no empty groups"}, 11)
        for name in ("by position", "a lambda for each group")
    ),
    *(Case("scheduled", {"scheduler": name, "optimizer": "a group each"}, 11) for name in ("freezing", "spikes")),
    Case("../late", {"trap": "file"}, 4, OUTSIDE),
    *(Case("../late", {"trap": trap}, 4, SHARED) for trap in ("set", "text")),
    Case("../late", {"trap": "common norm"}, 130, READS),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_exact_or_refused_but_never_wrong(case: Case) -> None:
    if case.refusal != EXACT:
        with pytest.raises(Refused, match=re.compile(case.refusal, re.DOTALL)):
            is_exact(fresh_loader(case.file, **case.arguments), case.steps)
    if case.refusal in (EXACT, *LIFTED):
        assert is_exact(fresh_loader(case.file, case.refusal != EXACT, **case.arguments), case.steps)
    elif case.refusal in (SHARED, OUTSIDE, HOOKS, KEEPS_GRADIENTS, FUNCTION, CACHE):
        with pytest.raises(Refused, match=re.compile(case.refusal, re.DOTALL)):
            is_exact(fresh_loader(case.file, per_layer=True, **case.arguments), case.steps)
