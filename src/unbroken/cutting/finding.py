"""Finds where a job's `model` can be cut, and refuses it unless the layers compute the bits of the whole model."""

import copy
import gc
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import Any

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from unbroken.cutting.building import init_weights_of
from unbroken.cutting.calls import Anatomy
from unbroken.cutting.deferred import Advances, Tape
from unbroken.cutting.hollow import Hollow
from unbroken.cutting.older_builds import OlderChoice
from unbroken.cutting.outline import Outline
from unbroken.cutting.piece import Piece, attributes_of
from unbroken.cutting.replay import AnotherBranch
from unbroken.cutting.roles import Attribute
from unbroken.cutting.shell import ancestors, cannot_cut, line_in, uses_of_parameters
from unbroken.cutting.trial import Trial
from unbroken.cutting.values import hashes_of
from unbroken.device.arithmetic import LAST_UNCOMPARED
from unbroken.errors import Refused, UnbrokenError
from unbroken.job import Job
from unbroken.numerics.after_step import has_after_step
from unbroken.numerics.batches import load_batch
from unbroken.numerics.evaluation import eval_mode
from unbroken.numerics.model import Model
from unbroken.numerics.names import BUILDING
from unbroken.numerics.revision import job_revision
from unbroken.numerics.state import read_json
from unbroken.step_number import at_step
from unbroken.torch_private import tree_map_only

Acting = Callable[[Callable[[], object], set[Attribute]], Set[Attribute]]
"""Takes a function that runs the model, and attributes. Returns those whose values may reach a result."""
_LISTS = (nn.ModuleList, nn.ModuleDict, nn.Sequential)
_EARLY_STEPS = 2, 3, 4
_HIDDEN = (
    "Its modules can give each other only their arguments and results, or values in the model's attributes. "
    "And a value must not leave PyTorch between them, as for NumPy or TorchScript"
)
_NOT_INITIALISED = (
    "Warning: {} has a method `init_weights` that the builder does not seem to call, so the run begins with the "
    "weights of the constructor. If you want that call, make it in the builder."
)


class Pieces:
    """Builds the layers of one model."""

    def __init__(self, job: Job, draws_as_the_builder: bool = False) -> None:
        """`draws_as_the_builder` is as for `Tape`."""
        self._job, self._draws_as_the_builder, self._advances = job, draws_as_the_builder, Advances()

    def hollow(self, outline: Outline) -> Hollow:
        tape = Tape(self._advances, self._draws_as_the_builder)
        return Hollow(self._job, tape, lambda _: outline.calls_init_weights)

    def first_hollow(self) -> tuple[Hollow, bool]:
        """Also returns `Outline.calls_init_weights`."""
        older, choices = OlderChoice(), list[bool]()
        tape = Tape(self._advances, self._draws_as_the_builder, older.note_operation)

        def choose(model: nn.Module) -> bool:
            as_before = older.calls_init_weights(model, tape.has_loaded)
            has_no_values = all(weight.is_meta or tape.is_unset(weight) for weight in model.parameters())
            is_needed = has_no_values and init_weights_of(model) is not None
            choices.append(as_before if job_revision(self._job) <= LAST_UNCOMPARED else is_needed)
            if as_before and not choices[0]:
                print(_NOT_INITIALISED.format(type(model).__name__), file=sys.stderr, flush=True)
            return choices[0]

        return Hollow(self._job, tape, choose), choices[0]

    def build(self, outline: Outline, index: int) -> Piece:
        hollow = self.hollow(outline)
        hollow.fill(outline.layers[index].tensors & hollow.tensors.keys())
        return self.assemble(hollow, outline, index)

    def assemble(self, hollow: Hollow, outline: Outline, index: int) -> Piece:
        """Takes a model in which the layer's tensors have been filled."""
        return named_piece(Anatomy(hollow.model, outline.blocks), outline, index)


@dataclass(frozen=True, repr=False, eq=False)
class PieceBuilder:
    pieces: Pieces
    outline: Outline
    index: int

    def __call__(self) -> Piece:
        return self.pieces.build(self.outline, self.index)

    @property
    def kind(self) -> str:
        """Only a few layers of one kind need every check of the preflight."""
        return self.outline.layers[self.index].kind or f"layer {self.index}"


def named_piece(anatomy: Anatomy, outline: Outline, index: int) -> Piece:
    """Messages name a layer by its class."""
    block = outline.layers[index].block
    name = block if block else f"the {'end' if index else 'start'} of {type(anatomy.model).__name__}"
    return type(name, (Piece,), {"__module__": Piece.__module__})(anatomy, outline, index)  # type: ignore[no-any-return]


def with_layers(job: Job, outline: Outline | None) -> Job:
    """The job with `layers` and `tied` in the place of `model`. The outline is the preflight's."""
    if outline is None:
        return job
    cut, pieces = copy.copy(job), Pieces(job)  # `dataclasses.replace` would check the job again.
    layers = [PieceBuilder(pieces, outline, index) for index in range(len(outline.layers))]
    vars(cut).update(model=None, blocks=None, layers=layers, tied=list(map(list, outline.tied)))
    return cut


@at_step(1)
def find_outline(model: Model, acting: Acting, draws_as_the_builder: bool = False) -> Outline:
    """Takes an empty model, whose job has no layers yet. `draws_as_the_builder` is as for `Tape`."""
    # The builder may have compiled the blocks. And in the heap, the holes that blocks leave would add up to the model.
    with torch.compiler.set_stance("force_eager"), model.device.lasting_memory():
        return _find_outline(model, Pieces(model.job, draws_as_the_builder), acting)


def _find_outline(model: Model, pieces: Pieces, acting: Acting) -> Outline:
    job = model.job
    with model.calls(f"{BUILDING} the model", "at set-up"):
        hollow, calls_init_weights = pieces.first_hollow()
    blocks = _find_blocks(hollow.model, job.blocks)
    anatomy = Anatomy(hollow.model, blocks)

    def run_trial() -> Trial:
        trial, batch = Trial(hollow, anatomy, blocks, partial(_seed, model)), load_batch(model, model.order, 1, 0)
        with model.calls(f"the forward pass of {type(hollow.model).__name__}", "at step 1"):
            model.in_precision(trial.run)(batch.inputs, lambda output: job.loss(output, batch.target))
        return trial

    trial = run_trial()
    outline = trial.outline()
    if trial.may_always_branch and job_revision(job) > LAST_UNCOMPARED:  # A stored run keeps its layers.
        outline = _with_later_rounds(
            model, pieces.hollow(replace(outline, calls_init_weights=calls_init_weights)), outline
        )
    outline = trial.with_values(trial.with_values(outline, "passes_on"), "passes_on_in_eval")
    if job.eval_dataset is not None:
        with eval_mode(hollow.model):
            outline = run_trial().with_values(outline, "passes_on_in_eval")
    outline = _with_messages(outline, trial, partial(acting, run_trial))
    _check_after_steps(anatomy, outline)
    outline = replace(outline, tied=_ties(anatomy, outline))
    weight_bytes = sum(tensor.numel() * tensor.itemsize for tensor in anatomy.tensors.values())
    outline = replace(outline, weight_bytes=weight_bytes, calls_init_weights=calls_init_weights)
    return _Comparison(model, pieces, trial, outline).run()


def _with_messages(outline: Outline, trial: Trial, acting: Callable[[set[Attribute]], Set[Attribute]]) -> Outline:
    """A count or a time that only goes into a log stays visible, so that each layer can keep its own."""
    left = trial.left_for_later_layers(outline)
    if not (attributes := {attribute for own in left.values() for attribute in own.values()}):
        return outline
    found = acting(attributes)
    messages = {unit: tuple(one for one, attribute in own.items() if attribute in found) for unit, own in left.items()}
    return replace(outline, messages={unit: own for unit, own in messages.items() if own})


def _with_later_rounds(model: Model, hollow: Hollow, outline: Outline) -> Outline:
    """Some steps may go through the blocks more often, as in self-conditioning. Each round needs layers of its own."""
    anatomy = Anatomy(hollow.model, outline.blocks)
    for step in _EARLY_STEPS:
        trial = Trial(hollow, anatomy, outline.blocks, partial(_seed, model, step=step))
        # If such a step cannot be cut, the run says so when it gets there.
        with suppress(UnbrokenError), at_step(step), model.calls("the model's `forward`", f"at step {step}"):
            model.in_precision(trial.run)(_first_inputs(model), lambda _: None)
            later = trial.outline()
            rounds = iter(layer.block for layer in later.layers)
            if len(later.layers) > len(outline.layers) and all(layer.block in rounds for layer in outline.layers):
                outline = replace(later, units=tuple(dict.fromkeys(later.units + outline.units)), first_inputs="")
    return outline


def _first_inputs(model: Model) -> Sequence[Any]:
    return load_batch(model, model.order, 1, 0).inputs


def _seed(model: Model, number: int, step: int = 1) -> None:
    """This also shows that it has not hung."""
    with model.calls("the model's `forward`", f"at step {step}", "cut", number, step):
        pass


def _find_blocks(model: nn.Module, named: str | Sequence[str] | None) -> list[str]:
    """The paths of the children, as far as they have parameters, of the `named` lists or else of the longest."""
    lists = {path: one for path, one in model.named_modules() if isinstance(one, _LISTS) and _blocks_of(one)}
    if named is None:
        candidates = [path for path in lists if not _is_within_a_block(model, path)]
        if not candidates:
            raise cannot_cut(model, "it keeps no blocks in an nn.ModuleList, nn.ModuleDict or nn.Sequential")
        named = max(candidates, key=lambda path: _length(lists[path]))
    modules, blocks = dict(model.named_modules(remove_duplicate=False)), list[str]()
    for path in [named] if isinstance(named, str) else named:
        if path not in modules or not _blocks_of(modules[path]):
            choices = ", ".join(repr(path) for path in lists if not _is_within_a_block(model, path)) or "none"
            raise Refused(f"{type(model).__name__} has no list of blocks named {path!r}. Its lists are: {choices}.")
        blocks += [f"{path}.{name}".removeprefix(".") for name in _blocks_of(modules[path])]
    return blocks


def _blocks_of(module: nn.Module) -> dict[str, nn.Module]:
    return {name: child for name, child in module.named_children() if list(child.parameters())}


def _length(blocks: nn.Module) -> tuple[int, int, int]:
    """Blocks that are made of modules count first, and among them those of one class."""
    children = _blocks_of(blocks).values()
    is_named = isinstance(blocks, nn.ModuleDict)  # It may hold a whole model, with its list of blocks.
    kinds = Counter(type(one) for one in children if _blocks_of(one) and not (is_named and isinstance(one, _LISTS)))
    return max(kinds.values(), default=0), len(children), sum(p.numel() for p in blocks.parameters())


def _is_within_a_block(model: nn.Module, path: str) -> bool:
    """As a list of experts is."""
    outer = [*ancestors(model, path).values(), model.get_submodule(path)] if path else []
    for parent, child in pairwise(outer):
        is_repeated = isinstance(parent, _LISTS) and sum(type(one) is type(child) for one in parent.children()) > 1
        if is_repeated and not (isinstance(parent, nn.ModuleDict) and isinstance(child, _LISTS)):
            return True
    return False


def _check_after_steps(anatomy: Anatomy, outline: Outline) -> None:
    """One layer alone must hold a module that has an `after_step`, with its buffers."""
    model = anatomy.model
    for path, module in model.named_modules():
        if has_after_step(module):
            written = anatomy.tensors_of(module) & anatomy.written
            held = [
                layer
                for layer in outline.layers
                if any(module in model.get_submodule(one).modules() for one in layer.modules)
            ]
            if len(held) != 1 or sum(not written.isdisjoint(layer.tensors) for layer in outline.layers) > 1:
                raise cannot_cut(
                    model,
                    f"{path or 'the model itself'} has an `after_step`, so one layer alone must call it and read its "
                    "buffers. Give the method to a block, or to a module within one",
                )


def _ties(anatomy: Anatomy, outline: Outline) -> tuple[tuple[tuple[int, str], ...], ...]:
    """The parameters that several layers hold."""
    paths = [attributes_of(anatomy, outline, index) for index in range(len(outline.layers))]
    groups = (dict(reversed(uses)) for uses in uses_of_parameters(anatomy.model, paths))  # One name for each layer.
    return tuple(tuple(sorted(by_layer.items())) for by_layer in groups if len(by_layer) > 1)


class _Comparison:
    """Runs the layers one by one, each in a model of its own. Every call must give its bits of the trial."""

    def __init__(self, model: Model, pieces: Pieces, trial: Trial, outline: Outline) -> None:
        self._model, self._pieces, self._outline = model, pieces, outline
        self._whole, self._calls = trial.anatomy.model, trial.calls
        self._numbers = {key: number for number, (_, key) in enumerate(trial.keys(outline))}
        self._number = 0
        """Of the call that is due."""

    def run(self) -> Outline:
        """Returns the outline with what only the layers can tell."""
        layers, log = list(self._outline.layers), ()
        inputs: Sequence[Any] = ()
        for index, layer in enumerate(layers):
            inputs = self._run_twice(self._outline, index, inputs, self._number)
            if index < len(layers) - 1:
                log, names = read_json(inputs[-1])
                layers[index] = replace(layer, usual=(len(log), tuple(names)))
        return replace(self._outline, layers=tuple(layers), usual_log=tuple(log))

    def _run_twice(self, outline: Outline, index: int, inputs: Sequence[Any], first: int) -> Any:
        """The second pass meets what the first has left behind."""
        gc.collect()
        with self._model.calls(f"{BUILDING} layer {index}", "at set-up"):
            piece = self._pieces.build(outline, index)
        vars(piece)["_around_call"] = self._make
        for _ in range(2):
            self._number = first
            given = tree_map_only(Tensor, Tensor.clone, inputs) if index else _first_inputs(self._model)
            outputs = self._forward(self._model.in_precision(piece), given)
            is_last = index == len(outline.layers) - 1
            if is_last and (self._number != len(self._calls) - 1 or hashes_of(outputs) != self._calls[-1].results):
                raise self._differs()
        return () if is_last else tree_map_only(Tensor, lambda t: t.detach().requires_grad_(t.requires_grad), outputs)

    def _forward(self, piece: Callable[..., Any], inputs: Sequence[Any]) -> Any:
        try:
            return piece(*inputs)
        except AnotherBranch as error:
            raise Refused(str(error)) from None
        except (UnbrokenError, MemoryError):
            raise
        except Exception as error:
            reason = f"without the other layers' modules, it raises {type(error).__name__} ({error}). {_HIDDEN}"
            raise cannot_cut(self._whole, reason, line_in(traceback.extract_tb(error.__traceback__))) from None

    def _make(self, key: str, call: Callable[[], Any]) -> Any:
        if self._numbers.get(key) != self._number:
            raise self._differs()
        _seed(self._model, self._number)
        try:
            result = call()
        finally:  # `forward` may catch an error.
            self._number += 1
        if hashes_of(result) != self._calls[self._number - 1].results:
            self._number -= 1
            raise self._differs()
        return result

    def _differs(self) -> Refused:
        reason = f"a layer by itself computes something else than the whole model. {_HIDDEN}"
        return cannot_cut(self._whole, reason, self._calls[min(self._number, len(self._calls) - 1)].line)
