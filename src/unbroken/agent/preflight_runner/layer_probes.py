"""Probes a job's layers side by side.

A layer's probe needs the outputs of the layer before it. So one process surveys the layers in order, with forward
passes alone, and each probe starts as soon as its inputs are known. `compare_with_surveys` then shows that these were
the outputs of the probe before it.

Small layers from the same builder share a probe's process, since a new one's page faults would cost more than they do.
"""

import gc
from collections.abc import Iterator, Sequence
from functools import partial

import msgspec
import psutil

from unbroken.agent.preflight_runner.code_pages import Block, resident_code
from unbroken.agent.preflight_runner.side_by_side import Piece, SideBySide
from unbroken.agent.preflight_runner.subprocesses import Limits, NoAnswer
from unbroken.checkpoint.shards import check_round_trip
from unbroken.comm import frames
from unbroken.errors import UnbrokenError
from unbroken.numerics.model import Model
from unbroken.preflight.profiling.passes import Activations, LayerRunner, build_layer
from unbroken.preflight.profiling.probe import LayerProbe, probe_layer
from unbroken.preflight.profiling.signatures import builder_signature
from unbroken.preflight.profiling.survey import LayerSurvey, survey_layer

_SMALL_BYTES = 32 << 20
"""Layers share a process until their `training_bytes` add up to this."""
_MAX_GROWTH = 0.125
"""A survey goes on in a new process once it has grown by this fraction of a worker's memory, or sent that much."""
_PROBE_FACTOR, _PROCESS_BYTES = 2, 100 << 20
"""A probe needs at most about this many times its layer's `training_bytes`, and this much for its process."""

Packed = list[tuple[frames.Forms, list[bytes]]]
"""`Activations` on their way to another process. Empty for the first layer's."""


class _Surveyed(msgspec.Struct, frozen=True):
    survey: LayerSurvey
    outputs: Packed | None
    """None if the next layer shares this one's probe."""


class Probed(msgspec.Struct, frozen=True):
    probe: LayerProbe
    inputs: Packed
    """Only for a layer that counts, and so needs another check."""
    libraries: int
    """Bytes of mapped files, mostly PyTorch's code, that are in memory after running the layer."""
    code: frozenset[Block]
    """Empty if an earlier layer was of the same kind."""


class LayerProbes:
    def __init__(self, model: Model, limits: Limits, pool: SideBySide, before: Sequence[LayerProbe] = ()) -> None:
        """Takes an empty model. The probes from `before`, if any, tell later layers which gradients are sparse."""
        self.surveys: list[LayerSurvey] = []
        self._model, self._limits, self._pool, self._before = model, limits, pool, before
        self._pieces: dict[range, Piece] = {}
        self._next, self._inputs = 0, Packed()
        """The first layer whose probe has not been started, and its inputs."""
        self._error: UnbrokenError | None = None

    def start(self, with_probes: bool = True) -> bool:
        """Surveys the layers and starts their probes. Returns False if the survey has failed.

        Without probes, one layer of each kind must give the gradients that it gave `before`.
        """
        count, self._with_probes = len(self._model.job.layers), with_probes
        try:
            while len(self.surveys) < count:
                begin, survey = len(self.surveys), partial(self._survey, self._inputs)
                piece = self._pool.add(self._limits.subprocess(partial(_name, begin), survey, _Surveyed))
                for surveyed in self._pool.results(piece):
                    self._note(surveyed)
        except UnbrokenError as error:
            self._error = error
        if self._error:  # A probe may know the cause better, but would hang just as long.
            self._probe_up_to(len(self.surveys) + (not isinstance(self._error, NoAnswer)))
        return self._error is None

    def results(self) -> Iterator[Probed]:
        """In the layers' order, up to the first error."""
        for piece in self._pieces.values():
            yield from self._pool.results(piece)
        if self._error:
            raise self._error

    def bear_out(self, theirs: Sequence[Probed], found: Sequence[Probed]) -> bool:
        """Whether the `results` so far, and one layer of each kind, have the hashes that another host has found."""
        own, signatures = dict(enumerate(found)), [survey.signature for survey in self.surveys]
        due = {signatures.index(signature) for signature in signatures} - own.keys()
        for layers, piece in self._pieces.items():
            if wanted := due.intersection(layers):
                first = max(layers.start, len(found))
                own.update(enumerate(self._pool.peek(piece, max(wanted) + 1 - first), first))
        return due <= own.keys() and all(one.probe.digest == theirs[index].probe.digest for index, one in own.items())

    def _note(self, surveyed: _Surveyed) -> None:
        self.surveys.append(surveyed.survey)
        if surveyed.outputs is not None:
            self._probe_up_to(len(self.surveys))
            self._inputs = surveyed.outputs

    def _probe_up_to(self, end: int) -> None:
        if self._with_probes and (layers := range(self._next, end)):
            probe = partial(self._probe, layers, self._inputs)
            size = max((survey.training_bytes for survey in self.surveys[layers.start : end]), default=None)
            memory = self._limits.memory if size is None else _PROBE_FACTOR * size + _PROCESS_BYTES
            process = self._limits.subprocess(partial(_name, layers.start), probe, Probed)
            # The last layer has the most checks, and is often the largest.
            self._pieces[layers] = self._pool.add(process, memory, is_urgent=end == len(self._model.job.layers))
            self._next = end

    # In the child processes.

    def _survey(self, packed: Packed) -> Iterator[_Surveyed]:
        model, builders, process = self._model, self._model.job.layers, psutil.Process()
        most = _private_bytes(process) + _MAX_GROWTH * self._limits.memory
        inputs, signatures = unpack(packed, model), [survey.signature for survey in self.surveys]
        shared_bytes = sent_bytes = 0
        for index in range(len(signatures), len(builders)):
            survey, outputs = survey_layer(model, index, inputs, signatures)
            if not self._with_probes and survey.signature not in signatures and self._could_hold(index):
                self._compare_gradients(index, inputs)
            inputs = outputs
            drop_layers(model)
            signatures.append(survey.signature)
            if self._before:
                survey = msgspec.structs.replace(survey, sparse_dims=self._before[index].sparse_dims)
            shared_bytes += survey.training_bytes
            is_full = _private_bytes(process) + sent_bytes > most
            is_last = index == len(builders) - 1
            is_like_next = not is_last and builder_signature(builders[index]) == builder_signature(builders[index + 1])
            if is_like_next and shared_bytes < _SMALL_BYTES and not is_full:
                yield _Surveyed(survey, None)
                continue
            yield _Surveyed(survey, pack(inputs))
            shared_bytes, sent_bytes = 0, sent_bytes + 2 * survey.output
            if is_full:
                return

    def _could_hold(self, index: int) -> bool:
        """A small host is never given a layer whose state and sums exceed its memory, and may lack room to try it."""
        probe = self._before[index]
        return sum(cost.state + cost.sum for cost in (probe.profile.cost, *probe.ties.values())) <= self._limits.memory

    def _compare_gradients(self, index: int, inputs: Activations) -> None:
        """In training, only updates are always compared with another machine's."""
        self._model.sparse_dims = (probe := self._before[index]).sparse_dims
        if probe.sparse_dims:  # The layer was built without knowing of them.
            drop_layers(self._model)
            build_layer(self._model, index)
        if LayerRunner(self._model, index, inputs[0]).first().digest != probe.first_pass:
            raise UnbrokenError(f"Layer {index} has other gradients on this host.")

    def _probe(self, layers: range, packed: Packed) -> Iterator[Probed]:
        model, inputs = self._model, unpack(packed, self._model)
        earlier: list[LayerSurvey | LayerProbe] = list(self.surveys[: layers.start])
        for index in layers:
            drop_layers(model)
            probe, outputs = probe_layer(model, index, inputs, earlier)
            known = any(other.signature == probe.signature for other in earlier)
            code = frozenset() if known else resident_code()
            if not known:
                check_round_trip({name: state.state() for name, state in model.layer_states.items()})
            yield Probed(probe, pack(inputs) if probe.counts else [], psutil.Process().memory_info().shared, code)
            earlier.append(probe)
            inputs = outputs


def pack(activations: Activations) -> Packed:
    return [(forms, [bytes(frame) for frame in data]) for forms, data in map(frames.pack, activations)]


def unpack(packed: Packed, model: Model) -> Activations:
    first, second = [frames.unpack(*one, model.device.torch_device) for one in packed] or ((), ())
    return first, second


def _name(first: int, done: int) -> str:
    return f"layer {first + done}"


def drop_layers(model: Model) -> None:
    model.keep(())
    gc.collect()
    gc.freeze()  # So that the next collection scans only what the next layer leaves behind.


def _private_bytes(process: psutil.Process) -> int:
    used = process.memory_info()
    return int(used.rss - used.shared)
