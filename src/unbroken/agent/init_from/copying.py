"""Writes a fork's first checkpoint: the parent's state, with the settings and the schedule of the fork's job."""

import random
import sys
import time
from collections.abc import Callable, Container
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import dataclass
from functools import cache, cached_property, partial
from typing import Any

import msgspec

from unbroken.agent.host import retry_until_available
from unbroken.agent.init_from import buffers, devices, parts, recipe, saved_record
from unbroken.agent.init_from.adopting import adopt
from unbroken.agent.init_from.dcp.folder import is_dcp
from unbroken.agent.init_from.mixtures import sources_of_a_fork
from unbroken.agent.init_from.parent import (
    Parent,
    Pruned,
    find_parent,
    reading,
    refusal,
    refuse_if_beyond_the_end,
    refuse_if_in_doubt,
)
from unbroken.agent.init_from.writing import job_key, write_part_shard
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.manifest import damaged
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.records.texts import TextPin
from unbroken.checkpoint.shards import LayerStates, cut, read_layer_states
from unbroken.checkpoint.store import Store, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.messages import Shard
from unbroken.comm.settings import InitFrom
from unbroken.errors import Damaged
from unbroken.job import Job
from unbroken.numerics.digests import Digests, digest, model_hash
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.names import describe_state, layer_name
from unbroken.numerics.state import State
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.preflight.texts.changes import Changes, compare

_NOT_COMPARED = (
    "An earlier version of Unbroken trained the parent, so the code of its layers and the first values in its "
    "optimizer cannot be compared with this job's. To record them, start the parent's own command once."
)
_THREADS = 8
"""They read, hash and write shards. Only the calling thread runs the job's code."""
_TRIES = 10
"""How many checkpoints of a live parent are tried, if it keeps deleting them while they are read."""


def copy_checkpoint(
    job: Job,
    preflight: PreflightResult,
    directory: str,
    deadline: float,
    flag: InitFrom,
    loading: Callable[[], AbstractContextManager[None]] = nullcontext,
) -> Origin | None:
    """None if another host has begun the run meanwhile."""
    model = empty_model(job)
    model.sparse_dims, model.loading = preflight.profile.sparse_dims, loading
    store = for_host(open_store(directory), deadline)

    def copy_once() -> Origin | None:
        if is_dcp(flag):
            from unbroken.agent.init_from.dcp.importing import DcpImport  # PyTorch's part takes long to import.

            copy = DcpImport(flag, store, model, preflight).run
        else:
            copy = _Copy(find_parent(flag, deadline), store, model, preflight).run
        return retry_until_available(copy, deadline, partial(print, file=sys.stderr, flush=True))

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
        parent, flag = self.parent, self.parent.flag
        self._refuse_another_job()
        position = 0 if flag.weights_only else parent.run.order.position_after(parent.step)
        sources, dropped = sources_of_a_fork(parent, self.model, position)
        built = buffers.built_buffers(parent, self.model)
        work = self._parts(sorted(built))
        missing = [path for path in work if parts.read_part(self.store, path) is None]
        random.SystemRandom().shuffle(missing)  # Each host takes another order.
        with ThreadPoolExecutor(_THREADS) as threads, reading(flag, parent.store, parent.step):
            is_new = len(missing) == len(work) > 1  # A damaged checkpoint must be refused before anything is written.
            checks = [threads.submit(catalog.check_shard, parent.store, one) for one in parent.manifest.shards * is_new]
            self._copy_parts(threads, {path: work[path] for path in missing}, built, checks)
        if read_run(self.store):
            return None
        refuse_if_in_doubt(parent)
        if not (parent.definitions or parent.flag.changed_layers or parent.layers == self.preflight.bits.layers):
            print(_NOT_COMPARED, file=sys.stderr, flush=True)
        is_rehashed = self._changes_device and not flag.weights_only
        own_hash = model_hash(parts.joined(self.store, tuple(work)).layer_states) if is_rehashed else msgspec.UNSET
        return Origin(
            directory=parent.flag.directory,
            run=parent.run.id,
            step=parent.step,
            hash=parent.manifest.hash,
            position=position,
            time=time.time(),
            parts=tuple(work),
            earlier=parent.run.origin,
            timeline=parent.manifest.timeline,
            skipped=flag.skip_examples,
            offset=position + flag.skip_examples - self.preflight.job.order.position_after(parent.fork_s_first_step),
            weights_only=flag.weights_only,
            sources=sources,
            dropped=dropped,
            choices=flag.choices,
            own_hash=own_hash,
        )

    @property
    def _changes_device(self) -> bool:
        return self.parent.run.job.arithmetic.device != self.preflight.job.arithmetic.device

    def _refuse_another_job(self) -> None:
        parent, steps = self.parent, self.preflight.profile.steps
        for obstacle in recipe.other_model(parent.run.job, self.preflight.job, self._buffers_in()):
            raise refusal(parent.flag, obstacle)
        changed = next(recipe.changed_modules(parent.definitions, self.preflight.definitions), None)
        if changed and not parent.flag.changed_layers:
            raise refusal(
                parent.flag,
                f"that checkpoint is of another model: {changed} has other code or settings there. If you have changed "
                "it on purpose, add --changed-layers.",
            )
        if parent.flag.weights_only:
            return
        for obstacle in recipe.other_state(parent.run.job, self.preflight.job):
            raise refusal(parent.flag, f"{obstacle} To take only the weights and begin at step 0, add --weights-only.")
        refuse_if_beyond_the_end(parent.flag, parent.step, steps)

    def _buffers_in(self) -> Callable[[int], Container[str]]:
        """Gives the names of a layer's buffers. It builds the layer, and is only asked about one that differs."""

        @cache
        def buffers_in(layer: int) -> set[str]:
            self.model.keep(())
            self.model.build(layer, at_start=True)
            return set(self.model.layer_states[str(layer)].buffers())

        return buffers_in

    def _parts(self, built_buffers: list[str]) -> dict[str, list[str]]:
        """Each part's path, with its layer states. Only hosts with the same parent and job get the same paths."""
        preflight, manifest = self.preflight, self.parent.manifest
        rates = preflight.rates.after(manifest.step + 1)
        taken = self.parent.run.id, manifest.layer_states, self.parent.flag.weights_only, built_buffers
        inputs = msgspec.json.encode((taken, job_key(preflight), rates))
        sizes = {name: preflight.profile.state_bytes([name]) for name in manifest.layer_states}
        return {f"fork/{digest(inputs + repr(names).encode())}.json": names for names in parts.divide(sizes)}

    def _copy_parts(
        self,
        threads: ThreadPoolExecutor,
        work: dict[str, list[str]],
        built: dict[str, State],
        earlier: list[Future[Any]],
    ) -> None:
        """While one part is adopted, the next is read and the one before is written. Writes wait for the `earlier`."""
        reads = (threads.submit(self._read_part, path, names) for path, names in work.items())
        following = next(reads, None)
        for path in work:
            assert following is not None
            saved, following = following.result(), next(reads, None)
            if not saved:
                continue
            saved = {name: buffers.with_buffers(name, state, built) for name, state in saved.items()}
            hashes, groups = self._convert(saved)
            for future in earlier:
                future.result()
            write = partial(write_part_shard, self.store, self.parent.fork_s_first_step)
            shards = [threads.submit(write, shard) for group in groups for shard in cut(group, 1)[0]]
            earlier = [threads.submit(self._record_part, path, hashes, shards)]
        for future in earlier:
            future.result()

    def _read_part(self, path: str, names: list[str]) -> dict[str, State]:
        """Empty if another host has been quicker."""
        if read_run(self.store) or parts.read_part(self.store, path):
            return {}
        return dict(read_layer_states(self.parent.store, self.parent.manifest, names))

    def _convert(self, saved: dict[str, State]) -> tuple[dict[str, Digests], list[LayerStates]]:
        """The fork's states, with their hashes. Those in one item of the list may share shards."""
        if self.parent.flag.weights_only:  # Each build reads only its own layer's shards.
            hashes = {name: self.parent.manifest.layer_states[name] for name in saved}
            return hashes, [{name: buffers.only_state_dict(state)} for name, state in saved.items()]
        states, hashes = dict[str, State](), {}
        for name in list(saved):
            states[name], hashes[name] = self._adopt(name, saved.pop(name))
        return hashes, [states]

    def _record_part(self, path: str, hashes: dict[str, Digests], shards: list[Future[Shard]]) -> None:
        parts.record_part(self.store, path, parts.Part(hashes, tuple(shard.result() for shard in shards)))

    @cached_property
    def _is_same_job(self) -> bool:
        pinned = None
        with suppress(Damaged):  # A fork is the way out for a run whose pins are damaged.
            pinned = TextPin(self.parent.store).job
        return pinned is not None and compare(pinned, self.preflight.texts) == Changes([])

    @cached_property
    def _is_rescheduled(self) -> bool:
        return bool(ledger.read(self.parent.store).schedule)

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
            is_same_job=self._is_same_job,
            is_rescheduled=self._is_rescheduled,
        )
        layer_state = self.model.layer_states[name]
        saved = saved_record.converted(self.model, layer_state, saved, recipe.has_one_group(parent.run.job))
        adopt(layer_state, saved, parent.step, change)
        devices.place_optimizer_state(layer_state, parent.run.job.arithmetic.device)
        hashes = layer_state.digests()
        weights = devices.weights_hash_as_in(parent.manifest, layer_state) if self._changes_device else hashes.weights
        if weights != parent.manifest.layer_states[name].weights:
            raise damaged(parent.manifest.path, f"lists a hash that {describe_state(name)} does not have")
        return layer_state.state(), hashes
