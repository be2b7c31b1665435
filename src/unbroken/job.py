"""`Job`, which is what the user writes, and the loading of a job file."""

from __future__ import annotations

import importlib.util
import json
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from numbers import Integral, Real
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, get_args

from unbroken.batch_sizes import batch_sizes
from unbroken.errors import Refused, user_traceback
from unbroken.job_arguments import arguments_for, split_settings

if TYPE_CHECKING:
    from torch import Tensor, nn
    from torch.optim import Optimizer
    from torch.optim.lr_scheduler import LRScheduler

    Number = Tensor | int | float
    LossResult = tuple[Tensor, Number] | tuple[Tensor, Number, Mapping[str, tuple[Number, Number]]]

JOB_FILE_VARIABLE = "UNBROKEN_JOB_FILE"
EXAMPLES, PAST_STEPS = "examples", "past steps"
"""For `Job.unpinned`."""
Precision = Literal["32", "bf16-mixed"]


@dataclass(frozen=True, kw_only=True)
class Job:
    """A model, its data and its optimizer. Training it means what the plain PyTorch loop over them means.

    A job file defines a function `job()` that returns a `Job`. Its arguments are set with `--set NAME=VALUE`.
    All fields are keyword-only. Those without a default are required.

    model: `() -> nn.Module`, default None
        Builds an ordinary module, whose `forward` gets the input, or a mapping's entries by name. It is cut between
        the children of its longest list of blocks, and no process holds more than its stage. Give this or `layers`.
        Example: `partial(GPT, config)`
    blocks: path, or list of paths, default None
        Names other lists of `model` to cut.
        Example: `"transformer.h"`
    layers: list of `() -> nn.Module`, default ()
        A model that you have cut yourself. Each function builds one new layer. A layer returns a tensor or a tuple of
        tensors, which the next takes as positional arguments. Layers can share nothing else, apart from `tied` weights.
        Example: `[partial(Embed, width), *[partial(Block, width)] * 16, partial(Head, width)]`
    dataset: map-style data set
        Has `len(dataset)`, and `dataset[i]` returns `(input, target)`, which must not depend on earlier reads.
        Every example is used exactly once per epoch. A batch may span two epochs.
    loss: `(output, target) -> (sum, count)`, or `(sum, count, metrics)`
        Returns the sum of the losses, never their mean, and the number of items summed, such as tokens. A step's loss
        and gradient are the sum over the global batch divided by the total count (or by 1, if that is 0).
        `metrics` is `{name: (sum, count)}`. Steps and evaluations report each name's total sum over its total count.
        Example: `lambda output, target: (cross_entropy(output, target, reduction="sum"), len(target))`
    optimizer: `(list of (name, parameter)) -> Optimizer`, or a list of optimizers
        Written as for the whole model, with the trainable parameters named and ordered as in `model`, in a `CausalLM`
        or in `nn.Sequential(*layers)`. It is called for each layer and each tied weight, and cannot read the values of
        the others' parameters. A parameter that got no gradient is skipped, as in PyTorch.
        Example: `lambda named: torch.optim.AdamW([p for _, p in named], lr=1e-3)`
    global_batch: int, or `(step) -> int`
        Examples per optimizer step, over all workers together. It does not change when workers join or fail.
        A function gets the number of steps applied so far (0 at first), and must not depend on `steps`.
        Example: `lambda step: min(32 * (1 + step // 100), 256)`
    micro_batch: int
        Examples per forward and backward pass. A step's last micro-batch may be shorter. Changing it changes rounding.
    steps: int
        Number of optimizer steps. Raise it and run the same command again to continue a finished run.
    learning_rate: `(step) -> float`, default None
        The rate of every parameter group, computed only from the number of steps applied so far (0 at first).
        Refused if the optimizer's groups start with different rates: use `lr_scheduler` for those.
        Example: `lambda step: 1e-3 * min(1, (step + 1) / 100)`
    lr_scheduler: `(Optimizer) -> LRScheduler`, default None
        An alternative to `learning_rate` in which each group keeps its own rate. Called once for each optimizer.
        The scheduler is stepped after each update, and its state is part of the checkpoints.
        Example: `lambda optimizer: torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 1000)`
    per_layer: bool, default False
        Gives each layer and each tied weight an optimizer and a scheduler of its own, which get only its parameters.
        Your own code may then branch on values, draw random numbers and be compiled. Whatever spans parameters,
        such as a norm, then spans only that layer's.
    after_update: `(step, list of (name, parameter)) -> None`, default None
        For logs and snapshots. After each update it is called for each layer and each tied weight, on one replica,
        with copies of the parameters. After a fault a step may come again.
        Example: `lambda step, named: print(step, {name: p.norm().item() for name, p in named})`
    clip_norm: float, default None
        Clips the gradient to this L2 norm over the entire model, as `torch.nn.utils.clip_grad_norm_` does.
    on_nonfinite: `"stop"` or `"skip"`, default 'stop'
        What a step does whose loss or gradient is not finite. "stop" saves the step before it, and ends the run. With
        "skip" it uses up its examples and advances the schedules, but changes no parameter and no optimizer state.
    tied: list of lists of `(layer index, parameter name)`, default ()
        Groups of parameters of `layers` that are one weight. The first of each group gives the initial value.
        Example: `[[(0, "tokens.weight"), (-1, "logits.weight")]]`
    seed: int, default 0
        Seeds the initial weights, the shuffle, and the random numbers that layers and the data set draw.
    shuffle: bool, default True
        Whether each epoch has a new random order. If False, examples are used in the order of their indices.
    collate: `(list of examples) -> (inputs, targets)`, default None
        Builds a micro-batch from its examples. If None, PyTorch's `default_collate` is used.
    eval_dataset: map-style data set, or a dict of them by name, default None
        Held-out examples, in the same form as `dataset`. Evaluation does not affect training. Needs `eval_every`.
    eval_every: int, default None
        Steps between evaluations of `eval_dataset`. The initial and the final weights are evaluated too.
    data_files: list of paths, default ()
        Files, folders or glob patterns that the data sets read, and that Unbroken cannot find by itself. Their
        contents are pinned, like those of the files that it finds. docs/data.md says when this is needed.
        Example: `["/data/corpus/*.h5"]`
    unpinned_files: list of paths, default ()
        Files, folders or glob patterns that the data sets read, and that may change without changing any example.
        Example: `["/scratch/cache"]`
    unpinned: list of texts, default ()
        What else the run takes on trust, so that a change of it is at your own risk. A refusal names the text to add.
        `"examples"`: what the data sets get from a server, another program or a file that cannot be found.
        `"$NAME"`: a variable of the environment. `"past steps"`: the data and the learning rates of the steps so far,
        where a starting host cannot compare them with the run's.
        Example: `["examples", "$LOG_LEVEL"]`
    unchecked: list of names, default ()
        Attributes and variables that one pass leaves for the next, such as a count, and that change no result although
        the preflight cannot see that. Also the checks that cannot run on this job, as their refusals name them.
        Example: `["calls"]`
    precision: `"32"` or `"bf16-mixed"`, default '32'
        With `"bf16-mixed"`, each layer and the loss run under `torch.autocast` with bfloat16. The weights, their
        gradients and the optimizer's state keep their types, which are usually float32.
    activation_checkpointing: bool, default False
        Keeps only each layer's inputs, and repeats its forward pass for the backward pass. That saves memory, and
        costs about a third more compute.
    compile: bool, default False
        Calls each layer through `torch.compile`, which needs a C++ compiler. Every shape of input is compiled by
        itself, so pad to a few lengths. A layer with a graph break, such as `current_step()` or a float from
        `random`, stays eager and warns.
    """

    model: Callable[[], nn.Module] | None = None
    blocks: str | Sequence[str] | None = None
    layers: Sequence[Callable[[], nn.Module]] = ()
    dataset: Any
    loss: Callable[[Any, Any], LossResult]
    optimizer: Callable[[list[tuple[str, nn.Parameter]]], Optimizer | list[Optimizer]]
    global_batch: int | Callable[[int], int]
    micro_batch: int
    steps: int
    learning_rate: Callable[[int], float] | None = None
    lr_scheduler: Callable[[Optimizer], LRScheduler] | None = None
    # `per_layer` admits optimizers that branch on values, and saves the stand-ins' time. It is off because whatever
    # spans parameters then differs from a plain loop. Turn it on if your optimizer treats each parameter by itself
    # (journal/sealed-update.md).
    per_layer: bool = False
    after_update: Callable[[int, list[tuple[str, nn.Parameter]]], object] | None = None
    clip_norm: float | None = None
    # "skip" carries a run past a batch that overflows. It is off because it would also hide a run that has diverged,
    # and a faulty machine that has no second one beside it. Turn it on if rare batches overflow (journal/evidence.md).
    on_nonfinite: Literal["stop", "skip"] = "stop"
    tied: Sequence[Sequence[tuple[int, str]]] = ()
    seed: int = 0
    shuffle: bool = True
    collate: Callable[[list[Any]], Any] | None = None
    eval_dataset: Any = None
    eval_every: int | None = None
    data_files: Sequence[str | os.PathLike[str]] = ()
    unpinned_files: Sequence[str | os.PathLike[str]] = ()
    unpinned: Sequence[str] = ()
    unchecked: Sequence[str] = ()
    # These three are off as in PyTorch, since each can also slow a job down. Use bfloat16 for wide layers, checkpoints
    # if activations do not fit, and `compile` for long runs of few shapes. journal/recipes.md has their gains.
    precision: Precision = "32"
    activation_checkpointing: bool = False
    compile: bool = False

    def __post_init__(self) -> None:
        if (self.eval_dataset is None) != (self.eval_every is None):
            raise _invalid("eval_dataset and eval_every go together, so set both or neither")
        self._check_numbers()
        self._check_choices()
        self._check_functions()
        self._check_model()
        _ = self.batch_sizes  # So that a function's errors are those of loading the job.
        self._check_ties()
        self._check_paths()
        self._check_declarations()
        _check_dataset(self.dataset, "dataset", "the data set")
        if self.is_read_by_position:
            object.__setattr__(self, "dataset", self.dataset.in_order_of_a_run(self.seed, bool(self.shuffle)))
        if _has_names(self.eval_dataset) and not all(name and name.isprintable() for name in self.eval_dataset):
            raise _invalid("each name in eval_dataset must be one line of text")
        for name, dataset in self.held_out_sets.items():
            key = f"[{name!r}]" if name else ""
            _check_dataset(dataset, f"eval_dataset{key}", f"the held-out set {name}".strip())

    @property
    def held_out_sets(self) -> Mapping[str, Any]:
        """By name. A single set has the empty name."""
        if self.eval_dataset is None:
            return {}
        return self.eval_dataset if _has_names(self.eval_dataset) else {"": self.eval_dataset}

    @property
    def is_read_by_position(self) -> bool:
        """Whether the data set has its own epochs and shuffle, as `unbroken.data.Mixture` does."""
        return hasattr(type(self.dataset), "in_order_of_a_run")

    @cached_property
    def batch_sizes(self) -> list[tuple[int, int]]:
        """Each size that `global_batch` takes, with its number of steps."""
        if callable(self.global_batch):
            return batch_sizes(self.global_batch, self.steps)
        return [(self.global_batch, self.steps)]

    def _check_numbers(self) -> None:
        for name in ("global_batch", "micro_batch", "steps", "seed", "clip_norm", "eval_every"):
            value = getattr(self, name)
            if isinstance(value, Real) and not isinstance(value, bool):  # Messages cannot carry NumPy's scalars.
                object.__setattr__(self, name, int(value) if isinstance(value, Integral) else float(value))
        for name in ("global_batch", "micro_batch", "steps", *["eval_every"] * (self.eval_every is not None)):
            if name == "global_batch" and callable(self.global_batch):
                continue
            if type(value := getattr(self, name)) is not int or value <= 0:
                raise _invalid(f"{name} must be a positive integer, not {value!r}")
        if type(self.seed) is not int or not -(2**63) <= self.seed < 2**64:
            raise _invalid(f"seed must be an integer of 64 bits at most, not {self.seed!r}")
        if self.clip_norm is not None and not (isinstance(self.clip_norm, int | float) and self.clip_norm > 0):
            raise _invalid(f"clip_norm must be a positive number or None, not {self.clip_norm!r}")
        if self.on_nonfinite not in ("stop", "skip"):
            raise _invalid(f'on_nonfinite must be "stop" or "skip", not {self.on_nonfinite!r}')

    def _check_choices(self) -> None:
        for name in ("per_layer", "activation_checkpointing", "compile"):
            if not isinstance(value := getattr(self, name), bool):
                raise _invalid(f"{name} must be True or False, not {value!r}")
        if str(self.precision) not in get_args(Precision):
            raise _invalid(f'precision must be "32" or "bf16-mixed", not {self.precision!r}')
        object.__setattr__(self, "precision", str(self.precision))  # `--set precision=32` may give a number.

    def _check_functions(self) -> None:
        for name in ("loss", "optimizer", "learning_rate", "lr_scheduler", "after_update", "collate"):
            if not callable(value := getattr(self, name)) and (value is not None or name in ("loss", "optimizer")):
                raise _invalid(f"{name} must be a function, not {value!r}")
        if self.learning_rate is not None and self.lr_scheduler is not None:
            raise _invalid("learning_rate and lr_scheduler would both set the rates. Keep one of them")

    def _check_model(self) -> None:
        if self.model is not None and (self.layers or self.tied):
            raise _invalid("model takes the place of layers and tied. Its parameters that are one object are tied")
        if self.model is None and (not isinstance(self.layers, Sequence) or not self.layers):
            raise _invalid("give a model, or layers, which must be a list of one builder or more")
        paths = self.blocks if isinstance(self.blocks, list | tuple) and self.blocks else [self.blocks]
        if self.blocks is not None and (self.model is None or not all(isinstance(path, str) for path in paths)):
            raise _invalid('blocks must be the path of a list within `model`, such as "transformer.h"')
        builders: dict[str, Any] = {f"layer {index}": builder for index, builder in enumerate(self.layers or ())}
        for name, builder in (builders or {"model": self.model}).items():
            if not callable(builder) or (hasattr(builder, "state_dict") and not isinstance(builder, type)):
                expected = "a function that builds a module, such as partial(Block, width)"
                raise _invalid(f"{name} must be {expected}, not a {type(builder).__name__}")

    def _check_paths(self) -> None:
        for name in ("data_files", "unpinned_files"):
            given = getattr(self, name) or ()
            paths = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
            if not all(isinstance(path, str | os.PathLike) for path in paths):
                raise _invalid(f"{name} must be a list of paths, not {given!r}")
            object.__setattr__(self, name, [os.path.expanduser(path) for path in paths])

    def _check_declarations(self) -> None:
        for name in ("unpinned", "unchecked"):
            given = getattr(self, name) or ()
            texts = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
            if not all(isinstance(text, str) for text in texts):
                raise _invalid(f"{name} must be a list of texts, not {given!r}")
            object.__setattr__(self, name, texts)
        for text in self.unpinned:
            if text not in (EXAMPLES, PAST_STEPS) and not text.startswith("$"):
                raise _invalid(
                    f'unpinned has {text!r}, but takes "{EXAMPLES}", "{PAST_STEPS}" and variables such as "$NAME". '
                    "Files go in unpinned_files"
                )

    def _check_ties(self) -> None:
        def normalized(use: object) -> tuple[int, str]:
            match use:
                case (int(index), str(name)) if -len(self.layers) <= index < len(self.layers):
                    return index % len(self.layers), name
            raise _invalid(f"tied has {use!r}, which is not a valid (layer index, parameter name)")

        object.__setattr__(self, "tied", [[normalized(use) for use in group] for group in self.tied or ()])
        uses = [use for group in self.tied for use in group]
        if repeated := [use for use in uses if uses.count(use) > 1]:
            raise _invalid(f"tied names {repeated[0]!r} twice")


def way_on(field: str, texts: Iterable[str]) -> str:
    """The end of a refusal that `unpinned` or `unchecked` lifts. Give it the texts that the field has already, too."""
    return f"add `{field}={json.dumps(list(texts), ensure_ascii=False)}` to the Job. A run resumes with that line"


def _has_names(held_out: Any) -> bool:
    """A dictionary with the keys 0, 1 and so on is a data set itself."""
    return isinstance(held_out, Mapping) and bool(held_out) and all(isinstance(key, str) for key in held_out)


def _check_dataset(dataset: Any, field: str, description: str) -> None:
    # An IterableDataset inherits a __getitem__ that only raises.
    is_stream = getattr(getattr(dataset, "__getitem__", None), "__qualname__", "") == "Dataset.__getitem__"
    is_stream &= any(base.__name__ == "IterableDataset" for base in type(dataset).__mro__)
    if is_stream or not (hasattr(dataset, "__len__") and hasattr(dataset, "__getitem__")):
        raise _invalid(f"{field} must be map-style, with __len__ and __getitem__: a stream cannot be replayed exactly")
    if len(dataset) == 0:
        raise _invalid(f"{description} is empty")


def _invalid(problem: str) -> Refused:
    return Refused(f"Invalid Job: {problem}. See help(unbroken.Job).")


def load_job(path: Path, settings: Sequence[str] = ()) -> Job:
    """Imports a job file and calls its `job()`. `settings` are the NAME=VALUE strings of `--set`."""
    texts = split_settings(settings)
    if not path.is_file():
        raise Refused(f"There is no job file at {path}.")
    try:
        job_function = getattr(import_job_file(path), "job", None)
        if not callable(job_function):
            raise Refused(f"{path} must define a function job() that returns an unbroken.Job.")
        job = job_function(**arguments_for(job_function, texts))
    except Refused:
        raise
    except (Exception, SystemExit) as error:
        raise Refused(f"The job file {path} failed to load.\n{user_traceback(error)}") from None
    if not isinstance(job, Job):
        raise Refused(f"job() in {path} must return an unbroken.Job, not {type(job).__name__}.")
    return job


def import_job_file(path: Path) -> object:
    """Imports it as `unbroken_job`. A process that `multiprocessing` spawns finds that name through spawned/."""
    os.environ[JOB_FILE_VARIABLE] = str(path.absolute())
    if (spawned := str(Path(__file__).with_name("spawned"))) not in sys.path:
        sys.path.append(spawned)
    sys.path.insert(0, str(path.resolve().parent))  # A job file may import its neighbours, as a script can.
    spec = importlib.util.spec_from_file_location("unbroken_job", path)
    if spec is None or spec.loader is None:
        raise Refused(f"{path} is not a Python file.")
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
