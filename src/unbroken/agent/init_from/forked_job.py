"""Passes a fork's position in the data, and the weights of --weights-only, from its record to each process."""

from collections.abc import Callable, Collection
from contextlib import closing

from unbroken.agent.init_from import parts
from unbroken.agent.init_from.forked_preflight import needs_first_weights
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.run import open_registered
from unbroken.checkpoint.shards import read_layer_states
from unbroken.checkpoint.store.timeouts import CancellableStore, ReadThreads
from unbroken.comm.system import REAL_SYSTEM
from unbroken.job import Job
from unbroken.numerics.fork_start import ForkStart, with_fork_start
from unbroken.numerics.state import State
from unbroken.preflight.fingerprint import InitialWeights, PreflightResult

_SILENCE_SECONDS = 10.0


def as_forked(job: Job, preflight: PreflightResult) -> Job:
    """`preflight` is from `for_run`."""
    read = _WeightsReader(preflight.initial_weights).read if preflight.initial_weights else None
    order = preflight.profile.order
    start = ForkStart(order.offset, read, needs_first_weights(preflight), order.sources, preflight.schedule)
    return with_fork_start(job, start)


class _WeightsReader:
    def __init__(self, weights: InitialWeights) -> None:
        self._parts, self._store = weights.parts, open_registered(weights.directory, weights.run)
        self._manifest: Manifest | None = None
        self._readers = ReadThreads(REAL_SYSTEM)

    def read(self, layer_states: Collection[str], while_waiting: Callable[[], None]) -> State:
        with closing(CancellableStore(self._store, self._readers, _SILENCE_SECONDS, while_waiting)) as store:
            if self._manifest is None:
                whole = parts.joined(store, self._parts)
                self._manifest = Manifest(0, whole.layer_states, whole.shards, {})
            states = read_layer_states(store, self._manifest, layer_states)
            return {name: tensor for _, state in states for name, tensor in state.items()}
