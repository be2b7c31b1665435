"""The examples at a small size. By default they read Python's standard library, which differs between machines."""

import dataclasses
import importlib
import sys
from pathlib import Path

from unbroken import Job

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
TEXT = Path(__file__).with_name("text.txt")

_GPT = {"blocks": 2, "width": 32, "heads": 2, "sequence": 16, "batch": 10, "warm_up": 3, "text": str(TEXT)}
SETTINGS = {
    "gpt": _GPT,
    "gpt-tied-dropout": _GPT | {"width": 8, "tied": True, "dropout": 0.1},
    "convnet": {"side": 16, "width": 4, "batch": 10, "micro_batch": 4},
    "gru": {"blocks": 2, "width": 16, "sequence": 16, "batch": 10, "micro_batch": 4},
    "llama": {"tokens": str(TEXT), "token_type": "uint8", "sequence": 16, "batch": 10, "held_out": 6, "eval_every": 4},
}


def job(name: str, steps: int) -> Job:
    example = importlib.import_module(name.partition("-")[0])
    built = example.job(steps=steps, **SETTINGS[name])
    if name == "gru":  # It has no argument for the text.
        return dataclasses.replace(built, dataset=example.Windows(TEXT.read_bytes(), SETTINGS[name]["sequence"]))
    return built
