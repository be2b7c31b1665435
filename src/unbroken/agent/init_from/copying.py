"""Writes a fork's first checkpoint: the parent's state, with the settings and the schedule of the fork's job."""

import random
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec

from unbroken.agent.host import retry_until_available
from unbroken.agent.init_from import parts, recipe, saved_record
from unbroken.agent.init_from.adopting import adopt
from unbroken.agent.init_from.parent import Parent, Pruned, find_parent, reading, refusal, refuse_if_in_doubt
from unbroken.checkpoint import catalog
from unbroken.checkpoint.manifest import damaged, folder
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.shards import read_layer_states, serialise, write_shard
from unbroken.checkpoint.store import Store, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.settings import InitFrom
from unbroken.job import Job
from unbroken.numerics.digests import Digests, digest
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.names import describe_state, layer_name
from unbroken.numerics.state import State
from unbroken.preflight.fingerprint import PreflightResult

_NOT_COMPARED = (
    "An earlier version of Unbroken trained the parent, so the code of its layers and the first values in its "
    "optimizer cannot be compared with this job's. To record them, start the parent's own command once."
)
_TRIES = 10
"""How many checkpoints of a live parent are tried, if it keeps deleting them while they are read."""


def copy_checkpoint(
    job: Job, preflight: PreflightResult, directory: str, deadline: float, flag: InitFrom
) -> Origin | None:
    """None if another host has begun the run meanwhile."""
    model = empty_model(job)
    model.sparse_dims = preflight.profile.sparse_dims
    store = for_host(open_store(directory), deadline)

    def copy_once() -> Origin | None:
        copy = _Copy(find_parent(flag, deadline), store, model, preflight)
        return retry_until_available(copy.run, deadline, partial(print, file=sys.stderr, flush=True))

    for _ in range(_TRIES - 1 if flag.step is None else 0):
        with suppress(Pruned):
            return copy_once()
    return copy_once()


@dataclass
class _Copy:
    parent: Parent
    store: Store
    model: Model
    preflight: PreflightResult

    def run(self) -> Origin | None:
        parent = self.parent
        self._refuse_another_job()
        work = self._parts()
        missing = [path for path in work if parts.read_part(self.store, path) is None]
        if len(missing) == len(work) > 1:  # A damaged checkpoint must be refused before anything is written.
            with reading(parent.flag, parent.store, parent.step):
                for shard in parent.manifest.shards:
                    catalog.check_shard(parent.store, shard)
        for path in random.SystemRandom().sample(missing, len(missing)):  # Each host takes another order.
            if read_run(self.store):
                return None
            if parts.read_part(self.store, path) is None:
                parts.record_part(self.store, path, self._write_part(work[path]))
        refuse_if_in_doubt(parent)
        if not (parent.definitions or parent.flag.changed_layers or parent.layers == self.preflight.bits.layers):
            print(_NOT_COMPARED, file=sys.stderr, flush=True)
        return Origin(
            directory=parent.flag.directory,
            run=parent.run.id,
            step=parent.step,
            hash=parent.manifest.hash,
            position=parent.step * parent.run.job.order.global_batch,
            time=time.time(),
            parts=tuple(work),
            earlier=parent.run.origin,
            timeline=parent.manifest.timeline,
        )

    def _refuse_another_job(self) -> None:
        parent, steps = self.parent, self.preflight.profile.steps
        for obstacle in recipe.obstacles(parent.run.job, self.preflight.job):
            raise refusal(parent.flag, obstacle)
        changed = next(recipe.changed_modules(parent.definitions, self.preflight.definitions), None)
        if changed and not parent.flag.changed_layers:
            raise refusal(
                parent.flag,
                f"that checkpoint is of another model: {changed} has other code or settings there. If you have changed "
                "it on purpose, add --changed-layers.",
            )
        if steps < parent.step:
            raise refusal(
                parent.flag,
                f"the checkpoint is of step {parent.step}, beyond the job's {steps} steps. A fork keeps its parent's "
                "step number, so `steps` must include the parent's.",
            )

    def _parts(self) -> dict[str, list[str]]:
        """Each part's path, with its layer states. Only hosts with the same parent and job get the same paths."""
        preflight, manifest = self.preflight, self.parent.manifest
        code = sorted(preflight.sources.values()), preflight.file and preflight.file.arguments, preflight.bits.layers
        rates = preflight.rates.after(manifest.step + 1)
        inputs = msgspec.json.encode((self.parent.run.id, manifest.layer_states, preflight.job, code, rates))
        sizes = {name: preflight.profile.state_bytes([name]) for name in manifest.layer_states}
        return {f"fork/{digest(inputs + repr(names).encode())}.json": names for names in parts.divide(sizes)}

    def _write_part(self, names: list[str]) -> parts.Part:
        parent = self.parent
        states, hashes = dict[str, State](), dict[str, Digests]()
        with reading(parent.flag, parent.store, parent.step):
            saved = dict(read_layer_states(parent.store, parent.manifest, names))
            for name in names:
                states[name], hashes[name] = self._adopt(name, saved.pop(name))
        shards = [
            write_shard(self.store, f"{folder(parent.step)}/0-0-{digest(data)}.safetensors", data, contents)
            for data, contents in serialise(states)
        ]
        return parts.Part(hashes, tuple(shards))

    def _adopt(self, name: str, saved: State) -> tuple[State, Digests]:
        parent, layer = self.parent, int(name.partition(".")[0])  # A tied weight has the name of its first use.
        self.model.keep(())
        self.model.build(layer, at_start=True)
        known_as = layer_name(layer, self.preflight.profile.layers[layer].kind)
        change = recipe.RecipeChange(
            recipe.OptimizerSettings.of(parent.run.job, layer),
            recipe.OptimizerSettings.of(self.preflight.job, layer),
            begins_alike=parent.layers.get(known_as) == self.preflight.bits.layers[known_as],
            new_first_values=recipe.new_first_values(parent.definitions, self.preflight.definitions, layer, name),
        )
        layer_state = self.model.layer_states[name]
        saved = saved_record.converted(self.model, layer_state, saved, recipe.has_one_group(parent.run.job))
        adopt(layer_state, saved, parent.step, change)
        if (hashes := layer_state.digests()).weights != parent.manifest.layer_states[name].weights:
            raise damaged(parent.manifest.path, f"lists a hash that {describe_state(name)} does not have")
        return layer_state.state(), hashes
