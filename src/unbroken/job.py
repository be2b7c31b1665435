"""What the user writes, and how we load it."""

from __future__ import annotations

import ast
import importlib.util
import inspect
import math
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from numbers import Integral, Real
from pathlib import Path
from typing import TYPE_CHECKING, Any

from unbroken.errors import Refused, user_traceback

if TYPE_CHECKING:
    from torch import Tensor, nn
    from torch.optim import Optimizer
    from torch.optim.lr_scheduler import LRScheduler


@dataclass(frozen=True, kw_only=True)
class Job:
    """A model, its data and its optimizer. It means what the plain PyTorch loop over them means."""

    layers: Sequence[Callable[[], nn.Module]]
    """Builders that take no arguments. A layer returns a tensor or a tuple of tensors for the next.

    Layers may run in different processes, so that is all that they can share, apart from `tied` weights.
    """
    dataset: Any
    """Map-style: `len(dataset)`, and `dataset[i]` gives `(input, target)`, whatever was read before."""
    loss: Callable[[Any, Any], tuple[Tensor, Tensor | int | float]]
    """`(output, target)` to `(sum of losses, count of items summed)`."""
    optimizer: Callable[[list[tuple[str, nn.Parameter]]], Optimizer]
    """Called with some of the trainable parameters, named as in `nn.Sequential(*layers)`."""
    global_batch: int
    micro_batch: int
    steps: int
    learning_rate: Callable[[int], float] | None = None
    """From the number of steps applied so far, and nothing else, to the rate of every parameter group.

    It is refused if the groups start with different rates. Use `lr_scheduler` for those.
    """
    lr_scheduler: Callable[[Optimizer], LRScheduler] | None = None
    """Builds a scheduler for an optimizer, in place of `learning_rate`. It is stepped once after each update.

    Each layer and each tied weight has its own optimizer, and so its own scheduler. Each group keeps its own rate.
    """
    clip_norm: float | None = None
    """A bound on one gradient norm over the whole model."""
    tied: Sequence[Sequence[tuple[int, str]]] = ()
    """Groups of `(layer index, parameter name)` that share a weight. The first gives its initial value."""
    seed: int = 0
    shuffle: bool = True
    collate: Callable[[list[Any]], Any] | None = None
    """From a list of examples to `(inputs, targets)`. PyTorch's `default_collate` if None."""
    eval_dataset: Any = None
    """Held-out examples, like those of `dataset`. Evaluating them changes no bit of training."""
    eval_every: int | None = None
    """Steps between two evaluations. The first state and the last are evaluated too."""

    def __post_init__(self) -> None:
        self._make_numbers_plain()
        evaluates = self.eval_dataset is not None
        _require(evaluates == (self.eval_every is not None), "eval_dataset and eval_every go together")
        for name in ("global_batch", "micro_batch", "steps", *["eval_every"] * evaluates):
            value = getattr(self, name)
            _require(type(value) is int and value > 0, f"{name} must be a positive integer, not {value!r}")
        _require(
            type(self.seed) is int and -(2**63) <= self.seed < 2**64,
            f"seed must be an integer of 64 bits at most, not {self.seed!r}",
        )
        for name in ("loss", "optimizer", "learning_rate", "lr_scheduler", "collate"):
            value = getattr(self, name)
            optional = value is None and name in ("learning_rate", "lr_scheduler", "collate")
            _require(optional or callable(value), f"{name} must be a function, not {value!r}")
        _require(
            self.learning_rate is None or self.lr_scheduler is None,
            "learning_rate and lr_scheduler would both set the rates. Keep one of them",
        )
        clip = self.clip_norm
        _require(
            clip is None or (isinstance(clip, int | float) and not math.isnan(clip) and clip > 0),
            f"clip_norm must be a positive number or None, not {clip!r}",
        )
        self._check_layers()
        self._check_ties()
        _check_dataset(self.dataset, "dataset", "the data set")
        if evaluates:
            _check_dataset(self.eval_dataset, "eval_dataset", "the held-out set")

    def _make_numbers_plain(self) -> None:
        """NumPy's numbers become Python's, which messages can carry."""
        for name in ("global_batch", "micro_batch", "steps", "seed", "clip_norm", "eval_every"):
            value = getattr(self, name)
            if isinstance(value, Real) and not isinstance(value, bool):
                object.__setattr__(self, name, int(value) if isinstance(value, Integral) else float(value))

    def _check_layers(self) -> None:
        _require(
            isinstance(self.layers, Sequence) and len(self.layers) > 0,
            "layers must be a list of one builder or more",
        )
        for index, builder in enumerate(self.layers):
            built = hasattr(builder, "state_dict") and not isinstance(builder, type)
            _require(
                callable(builder) and not built,
                f"layer {index} must be a function that builds a module, such as partial(Block, width), "
                f"not a {type(builder).__name__}",
            )

    def _check_ties(self) -> None:
        def checked(use: object) -> tuple[int, str]:
            match use:
                case (int(index), str(name)) if -len(self.layers) <= index < len(self.layers):
                    return index % len(self.layers), name
            raise Refused(f"Bad job: tied has {use!r}, which is no (layer index, parameter name).")

        object.__setattr__(self, "tied", [[checked(use) for use in group] for group in self.tied or ()])
        uses = [use for group in self.tied for use in group]
        for use in uses:
            _require(uses.count(use) == 1, f"tied names {use!r} twice")


def _check_dataset(dataset: Any, field: str, name: str) -> None:
    # PyTorch's streams inherit a __getitem__ that only raises.
    stream = getattr(getattr(dataset, "__getitem__", None), "__qualname__", "") == "Dataset.__getitem__"
    stream &= any(kind.__name__ == "IterableDataset" for kind in type(dataset).__mro__)
    _require(
        hasattr(dataset, "__len__") and hasattr(dataset, "__getitem__") and not stream,
        f"{field} must be map-style, with __len__ and __getitem__: a stream cannot be replayed exactly",
    )
    _require(len(dataset) > 0, f"{name} is empty")


def _require(condition: bool, problem: str) -> None:
    if not condition:
        raise Refused(f"Bad job: {problem}.")


def load_job(path: Path, settings: Sequence[str] = ()) -> Job:
    """Runs a job file as a module, and calls its `job()` with arguments as `--set` takes them."""
    arguments = dict(map(_argument, settings))
    if not path.is_file():
        raise Refused(f"There is no job file at {path}.")
    try:
        make = getattr(_import(path), "job", None)
        if not callable(make):
            raise Refused(f"{path} must define a function job() that returns an unbroken.Job.")
        _check_arguments(make, arguments)
        job = make(**arguments)
    except Refused:
        raise
    except (Exception, SystemExit) as error:
        raise Refused(f"The job file {path} failed to load.\n{user_traceback(error)}") from None
    if not isinstance(job, Job):
        raise Refused(f"job() in {path} must return an unbroken.Job, not {type(job).__name__}.")
    return job


def _argument(setting: str) -> tuple[str, Any]:
    name, equals, text = setting.partition("=")
    if not (name and equals):
        raise Refused(f"--set takes NAME=VALUE, not {setting!r}.")
    try:
        return name, ast.literal_eval(text)
    except (ValueError, SyntaxError, TypeError):
        return name, text


def _import(path: Path) -> object:
    sys.path.insert(0, str(path.resolve().parent))
    spec = importlib.util.spec_from_file_location("unbroken_job", path)
    if spec is None or spec.loader is None:
        raise Refused(f"{path} is not a Python file.")
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def _check_arguments(make: Callable[..., object], arguments: Mapping[str, Any]) -> None:
    signature = inspect.signature(make)
    try:
        signature.bind(**arguments)
    except TypeError as error:
        known = ", ".join(signature.parameters) or "no arguments"
        raise Refused(f"--set does not fit job(): {error}. It takes {known}.") from None
