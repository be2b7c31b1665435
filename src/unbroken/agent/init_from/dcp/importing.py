"""Writes a run's first checkpoint from one of torch.distributed.checkpoint.

The weights and the optimizer's state are taken. As in any fork, the settings and the schedule are the job's.
"""

import random
import time
from dataclasses import dataclass

import msgspec
import torch
from torch import Tensor, nn

from unbroken.agent.init_from import buffers, parts
from unbroken.agent.init_from.adopting import replay_schedule
from unbroken.agent.init_from.dcp.folder import step_of
from unbroken.agent.init_from.dcp.matching import WEIGHTS_ONLY, Matching
from unbroken.agent.init_from.dcp.reader import DcpReader
from unbroken.agent.init_from.parent import refusal, refuse_if_beyond_the_end
from unbroken.agent.init_from.writing import job_key, write_part_shard
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.shards import cut
from unbroken.checkpoint.store import Store
from unbroken.comm.settings import InitFrom
from unbroken.numerics.digests import digest, model_hash
from unbroken.numerics.model import Model, empty_model, tie_names
from unbroken.numerics.plain_state import Names, Optimized, first_state, optimized, plain_names_in
from unbroken.preflight.definitions import describe_layer, exact_constants
from unbroken.preflight.fingerprint import PreflightResult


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
        refuse_if_beyond_the_end(self.flag, self._first_step, self.preflight.profile.steps)
        self._matching = Matching(self.flag, self._reader, self.model)

    def run(self) -> Origin | None:
        """None if another host has begun the run meanwhile."""
        with self._reader.one_save():
            taken = self._matching.taken(self._step)
        inputs = msgspec.json.encode((self._reader.id, self._first_step, sorted(taken), job_key(self.preflight)))
        layers = range(len(self.model.job.layers))
        paths = [f"fork/{digest(inputs + b'%d' % layer)}.json" for layer in layers]
        for layer in random.SystemRandom().sample(layers, len(paths)):  # Each host takes another order.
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

    def _import_layer(self, layer: int, taken: set[Names]) -> parts.Part:
        self.model.keep(())
        self.model.build(layer, at_start=True)
        own = [str(layer), *sorted({tie for tie in tie_names(self.model.job).values() if tie.startswith(f"{layer}.")})]
        with self._reader.one_save():
            self._load_weights(layer, taken)
            for one in optimized(self.model, WEIGHTS_ONLY) if self._first_step else ():
                if one.layer_state in own:
                    self._load_optimizer_state(one)
        states = {}
        for name in own:
            layer_state = self.model.layer_states[name]
            if layer_state.update:
                replay_schedule(layer_state, layer_state.update, self._first_step)
            state = layer_state.state()
            states[name] = state if self._first_step else buffers.only_state_dict(state)
        groups = [states] if self._first_step else [{name: state} for name, state in states.items()]
        shards = [
            write_part_shard(self.store, self._first_step, shard) for group in groups for shard in cut(group, 1)[0]
        ]
        return parts.Part(self.model.digests(own), tuple(shards))

    def _load_weights(self, layer: int, taken: set[Names]) -> None:
        module = self.model.layers[layer]
        built, names_of = module.state_dict(), plain_names_in(module, layer)
        entries = {key: self._matching.entries[names_of(key)[0]] for key in built if names_of(key) in taken}
        saved = self._reader.read(entries)
        as_built = _unsaved_values(module)
        with self.model.calls(f"load_state_dict of {self.model.name(layer)}", "at set-up"):
            ignored = module.load_state_dict(saved, strict=False).unexpected_keys
        if ignored:
            raise refusal(self.flag, f"the job's model saves {names_of(ignored[0])[0]}, but does not load it.")
        if _unsaved_values(module) != as_built:
            self._refuse_if_derived(layer)

    def _refuse_if_derived(self, layer: int) -> None:
        """A hook may fill a cache from the loaded weights. Workers get the layer's state, and run no such hook."""
        as_in_a_worker = empty_model(self.model.job)
        as_in_a_worker.build(layer, at_start=True)
        with torch.no_grad():
            for name, layer_state in as_in_a_worker.layer_states.items():
                layer_state.load_weights(self.model.layer_states[name].weights())
        if _unsaved_values(as_in_a_worker.layers[layer]) != _unsaved_values(self.model.layers[layer]):
            raise refusal(
                self.flag,
                f"`load_state_dict` sets something in {self.model.name(layer)} that is not in its `state_dict`, and "
                "that no worker would have. Make that a persistent buffer, or compute it in `forward`.",
            )

    def _load_optimizer_state(self, one: Optimized) -> None:
        if not (entries := self._matching.state_entries(one.stored)):
            return
        state, saved = first_state(one), self._reader.read(entries)
        for key, built in state.items():
            state[key] = built.copy_(torch.as_tensor(saved[key])) if isinstance(built, Tensor) else saved[key]
        one.optimizer.state[one.parameter] = state


def _unsaved_values(layer: nn.Module) -> object:
    return describe_layer(layer), exact_constants(layer)
