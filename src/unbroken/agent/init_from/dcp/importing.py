"""Writes a run's first checkpoint from one of torch.distributed.checkpoint.

The weights and the optimizer's state are taken. As in any fork, the settings and the schedule are the job's.
"""

import random
import sys
import time
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

import msgspec
import torch
from torch import Tensor, nn
from torch.optim import SparseAdam

from unbroken.agent.init_from import buffers, parts
from unbroken.agent.init_from.adopting import replay_schedule
from unbroken.agent.init_from.dcp.folder import step_of
from unbroken.agent.init_from.dcp.reader import STEP, DcpReader
from unbroken.agent.init_from.parent import refusal, refuse_if_beyond_the_end
from unbroken.agent.init_from.writing import job_key, write_part_shard
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.shards import cut
from unbroken.checkpoint.store import Store
from unbroken.comm.settings import InitFrom
from unbroken.device.host import tensor_digest
from unbroken.numerics.digests import digest, model_hash
from unbroken.numerics.model import Model, tie_names
from unbroken.numerics.plain_state import Optimized, optimized, plain_keys
from unbroken.preflight.fingerprint import PreflightResult

_WEIGHTS_ONLY = "To take only the weights and begin at step 0, add --weights-only."


@dataclass
class _Outline:
    """The job's model, by the names of the uncut model."""

    shapes: dict[str, list[int]] = field(default_factory=dict)
    """Of the parameters."""
    others: dict[str, str] = field(default_factory=dict)
    """The buffers and the extra state, each with the hash of the value that the job builds."""
    trained_buffers: set[str] = field(default_factory=set)
    """Those that an `after_step` may write."""
    uses: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By a parameter's name in our checkpoints, all of its names. A tied weight has several."""
    optimized: list[str] = field(default_factory=list)


@dataclass
class DcpImport:
    flag: InitFrom
    store: Store
    model: Model
    preflight: PreflightResult

    def __post_init__(self) -> None:
        self._reader = DcpReader(self.flag)
        self._step = step_of(self.flag)
        self._first_step = 0 if self.flag.weights_only else self._step
        self._layers = range(len(self.model.job.layers))
        self._outline = self._outline_of_job()
        self._entries = self._reader.model_entries(list(self._outline.shapes))

    def run(self) -> Origin | None:
        """None if another host has begun the run meanwhile."""
        self._refuse_another_model()
        if not self.flag.weights_only:
            self._check_step()
            self._check_optimizer_state()
        taken = {*self._outline.shapes, *self._saved_buffers()}
        inputs = msgspec.json.encode((self._reader.id, self._first_step, sorted(taken), job_key(self.preflight)))
        paths = [f"fork/{digest(inputs + b'%d' % layer)}.json" for layer in self._layers]
        for layer in random.SystemRandom().sample(self._layers, len(paths)):  # Each host takes another order.
            if read_run(self.store):
                return None
            if parts.read_part(self.store, paths[layer]) is None:
                parts.record_part(self.store, paths[layer], self._import_layer(layer, taken))
        return Origin(
            directory=self.flag.directory,
            run=self._reader.id,
            step=self._step,
            hash=model_hash(parts.joined(self.store, paths).layer_states),
            position=self.preflight.job.order.position_after(self._first_step),
            time=time.time(),
            parts=tuple(paths),
            skipped=self.flag.skip_examples,
            offset=self.flag.skip_examples,
            weights_only=self.flag.weights_only,
            choices=self.flag.choices,
        )

    # Before anything is written.

    def _build(self, layer: int) -> nn.Module:
        self.model.keep(())
        self.model.build(layer, at_start=True)
        return self.model.layers[layer]

    def _outline_of_job(self) -> _Outline:
        outline = _Outline()
        for layer in self._layers:
            module = self._build(layer)
            names, after_step = plain_keys(module, layer), self.model.layer_states[str(layer)].after_step
            states = self.model.layer_states.values()
            stored = {parameter: name for state in states for name, parameter in state.parameters.items()}
            for key, value in module.state_dict(keep_vars=True).items():
                if isinstance(value, nn.Parameter):
                    outline.shapes |= {name: list(value.shape) for name in names[key]}
                    outline.uses[stored[value]].update(names[key])
                    continue
                outline.others |= dict.fromkeys(names[key], _hash_of(value))
                if after_step and f"{layer}.{key}" in after_step.buffers:
                    outline.trained_buffers.update(names[key])
            if not self.flag.weights_only:
                outline.optimized += [one.name for one in optimized(self.model, _WEIGHTS_ONLY)]
        return outline

    def _refuse_another_model(self) -> None:
        outline, entries = self._outline, self._entries
        missing = [name for name in outline.shapes if name not in entries]
        unread = [name for name in entries if name not in outline.shapes and name not in outline.others]
        problems = [f"it lacks {buffers.listed(missing)}"] * bool(missing)
        problems += [f"the job's model lacks {buffers.listed(unread)}"] * bool(unread)
        for name, shape in outline.shapes.items():
            if name in entries and (saved := self._reader.shape(entries[name])) != shape:
                problems.append(f"{name} has the shape {saved} there and {shape} in the job")
        if problems:
            raise refusal(self.flag, f"that checkpoint is of another model: {', and '.join(problems[:2])}.")

    def _check_step(self) -> None:
        if STEP in self._reader.entries and (saved := int(self._reader.read({"": STEP})[""])) != self._step:
            raise refusal(self.flag, f"that checkpoint is of step {saved}. Give {self.flag.directory}@{saved}.")
        refuse_if_beyond_the_end(self.flag, self._step, self.preflight.profile.steps)

    def _check_optimizer_state(self) -> None:
        saved = self._reader.optimizer_state
        if not saved:
            raise refusal(
                self.flag,
                "that checkpoint has no optimizer state under the parameters' names. Save what `get_state_dict` "
                f"returns, under the keys `model` and `optimizer`. {_WEIGHTS_ONLY}",
            )
        if unknown := [name for name in saved if name not in self._outline.shapes]:
            problem = f"it has optimizer state for {buffers.listed(unknown)}, which the job's model lacks"
            raise refusal(self.flag, f"{problem}. Save what `get_state_dict` returns. {_WEIGHTS_ONLY}")
        if fresh := [name for name in dict.fromkeys(self._outline.optimized) if not self._state_entries(name)]:
            message = f"{self.flag.directory} has no optimizer state for {buffers.listed(fresh)}, so that begins anew."
            print(message, file=sys.stderr, flush=True)

    def _state_entries(self, name: str) -> dict[str, str]:
        """A tied weight's state may be saved under any of its names."""
        names = sorted(next((names for names in self._outline.uses.values() if name in names), [name]))
        return next(filter(None, map(self._reader.optimizer_state.get, names)), {})

    def _saved_buffers(self) -> list[str]:
        """Those whose saved value replaces the job's. One that the checkpoint lacks stays as it is built."""
        built = {name: hashed for name, hashed in self._outline.others.items() if name in self._entries}
        differing = [name for name in built if _hash_of(self._read(name)) != built[name]]
        undecided = [name for name in differing if name not in self._outline.trained_buffers]
        return sorted(set(differing) - buffers.chosen_as_built(self.flag, list(built), undecided))

    def _read(self, name: str) -> Any:
        return self._reader.read({name: self._entries[name]})[name]

    # One layer.

    def _import_layer(self, layer: int, taken: set[str]) -> parts.Part:
        module = self._build(layer)
        own = [str(layer), *sorted({tie for tie in tie_names(self.model.job).values() if tie.startswith(f"{layer}.")})]
        if self._first_step:
            self._load_optimizer_state([one for one in optimized(self.model, _WEIGHTS_ONLY) if one.layer_state in own])
        keys = {key: self._entries[names[0]] for key, names in plain_keys(module, layer).items() if names[0] in taken}
        module.load_state_dict(self._reader.read(keys), strict=False)
        states = {}
        for name in own:
            layer_state = self.model.layer_states[name]
            for parameter in layer_state.parameters:
                self._refuse_if_untied(sorted(self._outline.uses[parameter]))
            if layer_state.update:
                replay_schedule(layer_state, layer_state.update, self._first_step)
            state = layer_state.state()
            states[name] = state if self._first_step else buffers.only_state_dict(state)
        groups = [states] if self._first_step else [{name: state} for name, state in states.items()]
        shards = [
            write_part_shard(self.store, self._first_step, shard) for group in groups for shard in cut(group, 1)[0]
        ]
        return parts.Part(self.model.digests(own), tuple(shards))

    def _refuse_if_untied(self, names: list[str]) -> None:
        if len(names) > 1 and len({_hash_of(self._read(name)) for name in names}) > 1:
            raise refusal(self.flag, f"the job ties {' and '.join(names)}, but that checkpoint has unequal values.")

    def _load_optimizer_state(self, trained: list[Optimized]) -> None:
        """Spoils the weights. An update shows which state the job's optimizer keeps, in which type, and where."""
        trained = [one for one in trained if self._state_entries(one.name)]
        for one in trained:
            ones = torch.ones_like(one.parameter)
            one.parameter.grad = ones.to_sparse(1) if isinstance(one.optimizer, SparseAdam) else ones
        for optimizer in dict.fromkeys(one.optimizer for one in trained):
            optimizer.step()
        for one in trained:
            one.parameter.grad = None
            state, saved = one.optimizer.state[one.parameter], self._reader.read(self._state_entries(one.name))
            if _shapes(state) != _shapes(saved):
                raise refusal(
                    self.flag,
                    f"the job's {type(one.optimizer).__name__} keeps {_shapes(state)} for {one.name}, but that "
                    f"checkpoint has {_shapes(saved)}. {_WEIGHTS_ONLY}",
                )
            for key, value in saved.items():
                state[key] = state[key].copy_(torch.as_tensor(value)) if isinstance(state[key], Tensor) else value


def _shapes(state: dict[str, Any]) -> dict[str, list[int]]:
    return {key: list(getattr(state[key], "shape", ())) for key in sorted(state) if state[key] is not None}


def _hash_of(value: object) -> str:
    if isinstance(value, dict):
        return repr(sorted((str(key), _hash_of(item)) for key, item in value.items()))
    if isinstance(value, list | tuple):
        return repr(list(map(_hash_of, value)))
    return tensor_digest(value.detach().cpu()) if isinstance(value, Tensor) else repr(value)
