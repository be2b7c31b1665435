"""A layer's description changes with what the layer computes, and not with the recipe or the wording of its code."""

import sys
from pathlib import Path
from types import ModuleType

import pytest

from unbroken.preflight.definitions import describe_layer

SOURCE = """
import dataclasses, torch
from torch import nn

SCALE, OPTIONS = 2.0, {"shift": 1, "steps": 100}

@dataclasses.dataclass
class Config:
    heads: int = 4
    rate: float = 0.1

def squash(x, power=3):
    return torch.tanh(x) ** power

class Layer(nn.Module):
    def __init__(self):
        super().__init__()
        self.config, self.norm, self.act = Config(), nn.LayerNorm(8, eps=1e-5), nn.functional.gelu
        nn.init.normal_(self.norm.weight, std=0.02)
        self.register_buffer("table", 10000 ** -torch.linspace(0, 1, 8), persistent=False)

    def forward(self, x):
        hidden = self.act(self.norm(x)) * self.table  # A comment.
        return squash(hidden).softmax(dim=-1) * SCALE / self.config.heads + OPTIONS["shift"]
"""


def described(source: str, folder: Path) -> dict[str, str]:
    module = ModuleType("unbroken_job")
    module.__file__ = str(folder / "job.py")
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(sys.modules, module.__name__, module)
        exec(source, vars(module))
        return describe_layer(module.Layer())


@pytest.mark.parametrize(
    ("old", "new"),
    [
        *[("2.0", "3.0"), ('"shift": 1', '"shift": 2'), ("int = 4", "int = 2"), ("power=3", "power=5")],
        *[("tanh", "sin"), ("1e-5", "1e-6"), ("gelu", "silu"), ("10000", "50000"), ("* SCALE", "+ SCALE")],
        ("dim=-1", "dim=0"),
        ("super().__init__()", "super().__init__(); self.register_forward_hook(lambda *given: -given[2])"),
    ],
)
def test_a_change_of_what_a_layer_computes_shows(tmp_path: Path, old: str, new: str) -> None:
    assert described(SOURCE.replace(old, new), tmp_path) != described(SOURCE, tmp_path)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        *[('"steps": 100', '"steps": 200'), ("= 0.1", "= 0.2"), ("0.02", "0.5"), ("hidden", "inner")],
        *[("A comment.", "Another.\n"), ("(self, x):", '(self, x):\n        "A docstring."')],
    ],
)
def test_the_recipe_and_the_wording_do_not_count(tmp_path: Path, old: str, new: str) -> None:
    assert old in SOURCE and described(SOURCE.replace(old, new), tmp_path) == described(SOURCE, tmp_path)
