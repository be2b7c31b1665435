"""Matches a checkpoint of torch.distributed.checkpoint with the job's model, both ways, before anything is written.

Whatever is missing, left over, of another shape or would be rounded is refused, unless a flag has decided it.
"""

import sys
from collections import defaultdict
from typing import Any, NamedTuple

import torch
from torch import Tensor

from unbroken.agent.init_from import buffers
from unbroken.agent.init_from.buffers import listed
from unbroken.agent.init_from.dcp.reader import STEP, DcpReader
from unbroken.agent.init_from.parent import refusal
from unbroken.comm.settings import InitFrom
from unbroken.device.host import tensor_digest
from unbroken.numerics.model import Model
from unbroken.numerics.own_names import without_wrappers
from unbroken.numerics.plain_state import Kind, Names, entries_of, first_state, optimized

WEIGHTS_ONLY = "To take only the weights and begin at step 0, add --weights-only."
_NO_HOOKS = "Leave that hook or override to the blocks, or load the checkpoint in the builder of a new run."


class _Built(NamedTuple):
    """What is kept of a value that the job has built, once its layer is gone."""

    shape: list[int] | None
    """None if it is no tensor."""
    dtype: torch.dtype | None

    @classmethod
    def of(cls, value: object) -> "_Built":
        return cls(list(value.shape), value.dtype) if isinstance(value, Tensor) else cls(None, None)


class Matching:
    def __init__(self, flag: InitFrom, reader: DcpReader, model: Model) -> None:
        self._flag, self._reader = flag, reader
        self._kinds: dict[Names, Kind] = {}
        self._built: dict[Names, _Built] = {}
        self._hashes: dict[Names, str] = {}
        """Of all but the weights."""
        self._uses = defaultdict[str, set[str]](set)
        """By a parameter's name in our checkpoints, all of its names. A tied weight has several."""
        self._states: dict[str, tuple[str, dict[str, _Built]]] = {}
        """By a trained parameter's name in our checkpoints: the class of its optimizer, and the state that it keeps."""
        for layer in range(len(model.job.layers)):
            model.keep(())
            model.build(layer, at_start=True)
            self._learn(model, layer)
        self.entries = reader.model_entries([name for names in self._kinds for name in names])
        """The checkpoint's entry for each name in its model."""

    def _learn(self, model: Model, layer: int) -> None:
        for entry in entries_of(model, layer, _NO_HOOKS):
            if isinstance(entry.value, dict) and not entry.value:  # A checkpoint has no entry for that.
                continue
            self._kinds[entry.names], self._built[entry.names] = entry.kind, _Built.of(entry.value)
            if entry.kind is not Kind.WEIGHT:
                self._hashes[entry.names] = _hash_of(entry.value)
            if entry.parameter:
                self._uses[entry.parameter].update(entry.names)
        for name in (name for layer_state in model.layer_states.values() for name in layer_state.parameters):
            self._uses[name].add(without_wrappers(model.own_name(name)))
        for one in () if self._flag.weights_only else optimized(model, WEIGHTS_ONLY):
            state = {key: _Built.of(value) for key, value in first_state(one).items()}
            self._states[one.stored] = type(one.optimizer).__name__, state

    def taken(self, step: int) -> set[Names]:
        """The entries whose saved value replaces the job's. Raises `Refused`."""
        weights = [names for names, kind in self._kinds.items() if kind is Kind.WEIGHT]
        self._refuse_another_model(weights)
        if not self._flag.weights_only:
            self._check_owners_of_state()
        taken = {*weights, *self._saved_buffers()}
        for names in sorted(taken):
            self._refuse_rounding(names[0], self.entries[names[0]], self._built[names])
        for shared in sorted({*taken, *(tuple(sorted(names)) for names in self._uses.values())}):
            self._refuse_if_untied([name for name in shared if name in self.entries])
        if not self._flag.weights_only:
            for parameter in filter(self.state_entries, self._states):
                self._check_state_of(parameter)
            self._check_step(step)
        return taken

    def state_entries(self, parameter: str) -> dict[str, str]:
        """By the parameter's name in our checkpoints. A tied weight's state may be saved under any of its names."""
        return next(filter(None, map(self._reader.optimizer_state.get, sorted(self._uses[parameter]))), {})

    # The model.

    def _refuse_another_model(self, weights: list[Names]) -> None:
        known = {name for names in self._kinds for name in names}
        missing = list(dict.fromkeys(name for names in weights for name in names if name not in self.entries))
        unread = [name for name in self.entries if name not in known]
        problems = [f"it lacks {listed(missing)}"] * bool(missing)
        problems += [f"the job's model lacks {listed(unread)}"] * bool(unread)
        if not missing:
            problems += filter(None, map(self._misfit, weights))
        if problems:
            raise refusal(self._flag, f"that checkpoint is of another model: {', and '.join(problems[:2])}.")

    def _misfit(self, names: Names) -> str:
        """Why the job cannot take the saved value, if it cannot. Extra state may have any form."""
        for name in names:
            if name not in self.entries:
                return f"it lacks {name}"
            saved, built = self._reader.shape(self.entries[name]), self._built[names].shape
            if self._kinds[names] is not Kind.EXTRA_STATE and saved != built:
                return f"{name} has the shape {saved} there and {built} in the job"
        return ""

    def _saved_buffers(self) -> set[Names]:
        misfits = {names: misfit for names in self._hashes if (misfit := self._misfit(names))}
        fitting = [names for names in self._hashes if names not in misfits]
        differing = [
            names for names in fitting if any(_hash_of(self._read(name)) != self._hashes[names] for name in names)
        ]
        undecided = [names for names in differing if self._kinds[names] is not Kind.TRAINED_BUFFER]
        return set(differing) - buffers.chosen_as_built(self._flag, list(self._hashes), undecided, misfits)

    def _refuse_rounding(self, name: str, entry: str, built: _Built) -> None:
        saved_type = self._reader.dtype(entry)
        if self._flag.changed_layers or built.dtype is None or saved_type in (None, built.dtype):
            return
        if entry.endswith("_extra_state"):  # Its module gets it as it was saved.
            return
        saved = self._reader.read_one(entry)
        if _hash_of(saved.to(built.dtype).to(saved.dtype)) != _hash_of(saved):
            raise refusal(
                self._flag,
                f"{name} is {saved_type} there and {built.dtype} in the job, which would round it. Build it in the "
                'saved type: `precision="bf16-mixed"` computes in 16 bits all the same. To round it, add '
                "--changed-layers.",
            )

    def _refuse_if_untied(self, names: list[str]) -> None:
        if len(names) > 1 and len({_hash_of(self._read(name)) for name in names}) > 1:
            raise refusal(self._flag, f"the job ties {' and '.join(names)}, but that checkpoint has unequal values.")

    def _read(self, name: str) -> Any:
        return self._reader.read_one(self.entries[name])

    # The optimizer.

    def _check_owners_of_state(self) -> None:
        saved = self._reader.optimizer_state
        stateful = [parameter for parameter, (_, state) in self._states.items() if state]
        if stateful and not saved:
            raise refusal(
                self._flag,
                "that checkpoint has no optimizer state under the parameters' names. Save what `get_state_dict` "
                f"returns, under the keys `model` and `optimizer`. {WEIGHTS_ONLY}",
            )
        known = set[str]().union(*self._uses.values())
        if unknown := [name for name in saved if name not in known]:
            problem = f"it has optimizer state for {listed(unknown)}, which the job's model lacks"
            raise refusal(self._flag, f"{problem}. Save what `get_state_dict` returns. {WEIGHTS_ONLY}")
        # A loop has none for a weight that is frozen or unused.
        if fresh := [min(self._uses[parameter]) for parameter in stateful if not self.state_entries(parameter)]:
            message = f"{self._flag.directory} has no optimizer state for {listed(fresh)}, so that begins anew."
            print(message, file=sys.stderr, flush=True)

    def _check_state_of(self, parameter: str) -> None:
        (optimizer, built), entries = self._states[parameter], self.state_entries(parameter)
        name, kept = min(self._uses[parameter]), {key: built[key].shape or [] for key in sorted(built)}
        shapes = {key: self._reader.shape(entries[key]) for key in sorted(entries)}
        # Earlier versions of PyTorch keep None for the momentum of plain SGD.
        empty = [key for key, shape in shapes.items() if shape is None and self._reader.read_one(entries[key]) is None]
        saved = {key: shape or [] for key, shape in shapes.items() if key not in empty}
        if saved != kept:
            problem = f"the job's {optimizer} keeps {kept} for {name}, but that checkpoint has {saved}"
            raise refusal(self._flag, f"{problem}. {WEIGHTS_ONLY}")
        for key in kept:
            self._refuse_rounding(f"`{key}` of {name}", entries[key], built[key])

    def _check_step(self, step: int) -> None:
        folder = self._flag.directory
        if STEP in self._reader.entries:
            if (saved := int(self._reader.read_one(STEP))) != step:
                raise refusal(self._flag, f"that checkpoint is of step {saved}. Give {folder}@{saved}.")
            return
        states = self._reader.optimizer_state.items()
        counters = {name: state["step"] for name, state in states if "step" in state}
        for name, count in self._reader.read(counters).items():
            if int(count) > step + 1:  # `get_state_dict` makes one update of its own, if it gets a new optimizer.
                raise refusal(
                    self._flag,
                    f"its optimizer has updated {name} {int(count)} times, so that checkpoint is not of step {step}. "
                    f"If a loop has saved there again, give the step of that save, as in {folder}@{int(count)}.",
                )


def _hash_of(value: object) -> str:
    if isinstance(value, dict):
        return repr(sorted((str(key), _hash_of(item)) for key, item in value.items()))
    if isinstance(value, list | tuple):
        return repr(list(map(_hash_of, value)))
    if isinstance(value, Tensor):
        return f"{value.dtype} {value.shape} {tensor_digest(value.detach().cpu())}"
    return repr(value)
