"""Probes a job's layers side by side.

A layer's probe needs the outputs of the layer before it. So one process surveys the layers in order, with forward
passes alone, and each probe starts as soon as its inputs are known. `compare_with_surveys` then shows that these were
the outputs of the probe before it. If that survey is slow, and there are cores to spare, lanes.py overtakes it.

Small layers from the same builder share a probe's process, since a new one's page faults would cost more than they do.
"""

import gc
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from enum import Enum, auto
from functools import cache, partial
from itertools import cycle

import msgspec
import psutil

from unbroken.agent.checking.preflight_runner.code_pages import Block, resident_code
from unbroken.agent.checking.preflight_runner.lanes import Baton, Lane, Packed, pack, ring_of_lanes, unpack
from unbroken.agent.checking.preflight_runner.side_by_side import Piece, SideBySide
from unbroken.agent.checking.preflight_runner.subprocesses import Limits, NoAnswer
from unbroken.checkpoint.shards import check_round_trip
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

_SLOW_SECONDS = 1.0
"""Lanes start if the rest of the survey would take longer."""
_MOST_LANES, _FEWEST_BESIDE_PROBES = 6, 4


class Purpose(Enum):
    PROBE = auto()
    CONFIRM = auto()
    """No probes, but one layer of each kind must give the gradients that it gave `before`."""


class _Surveyed(msgspec.Struct, frozen=True):
    survey: LayerSurvey
    outputs: Packed | None
    """None if the next layer shares this one's probe."""
    seconds: float = 0.0
    """Of the processor."""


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
        self._in_order: list[LayerSurvey] = []
        self._one_by_one = self._survey_one_by_one()

    def start(self, purpose: Purpose = Purpose.PROBE) -> bool:
        """Surveys the layers and starts their probes. Returns False if the survey has failed."""
        self._purpose, may_overtake = purpose, not self._model.device.runs_ahead
        try:
            for surveyed in self._one_by_one:
                if len(self._in_order) > len(self.surveys):  # Lanes may have come further, and then failed.
                    self._note(surveyed)
                if may_overtake and surveyed.outputs is not None and (lanes := self._lanes_after(surveyed)):
                    if purpose is Purpose.CONFIRM:  # No check needs the survey in order.
                        self._pool.abandon()
                        return self._overtake(lanes)
                    may_overtake = False
                    if self._overtake(lanes):
                        break
        except UnbrokenError as error:
            self._error = error
        if self._error:  # A probe may know the cause better, but would hang just as long.
            self._probe_up_to(len(self.surveys) + (not isinstance(self._error, NoAnswer)))
        return self._error is None

    def surveys_in_order(self) -> list[LayerSurvey]:
        """Waits for the survey that lanes may have overtaken, in which each layer has run after all earlier ones."""
        deque(self._one_by_one, maxlen=0)
        return self._in_order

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

    def _survey_one_by_one(self) -> Iterator[_Surveyed]:
        inputs = Packed()
        while (begin := len(self._in_order)) < len(self._model.job.layers):
            process = self._limits.subprocess(partial(_name, begin), partial(self._survey, inputs), _Surveyed)
            for surveyed in self._pool.results(self._pool.add(process)):
                self._in_order.append(surveyed.survey)
                inputs = surveyed.outputs or []
                yield surveyed

    def _lanes_after(self, surveyed: _Surveyed) -> int:
        """How many should survey the other layers, or 0. Beside the probes they only gain with many cores."""
        left = len(self._model.job.layers) - len(self.surveys)
        room, with_probes = self._pool.room_for(self._lane_bytes()), self._purpose is Purpose.PROBE
        lanes = min(room // 2 if with_probes else room, left, _MOST_LANES)
        is_worth_it = lanes >= (_FEWEST_BESIDE_PROBES if with_probes else 2) and left * surveyed.seconds > _SLOW_SECONDS
        waiting_inputs = 2 * left * surveyed.survey.output
        return lanes if is_worth_it and waiting_inputs < _MAX_GROWTH * self._limits.memory else 0

    def _lane_bytes(self) -> int:
        """A later layer may be larger. But one that fits a worker needs far less without gradients and updates."""
        return max(self._limits.memory // 4, *(survey.training_bytes + _PROCESS_BYTES for survey in self.surveys))

    def _overtake(self, count: int) -> bool:
        """Returns whether the lanes have surveyed all layers. Any error is left for the other survey to report."""
        layers = range(len(self.surveys), len(self._model.job.layers))
        first = Baton(self._inputs, [survey.signature for survey in self.surveys])
        with ring_of_lanes(layers, count, first) as lanes:
            processes = [
                self._limits.subprocess(_lane_s_name, partial(self._run_lane, one), _Surveyed) for one in lanes
            ]
            pieces = [self._pool.add_at_once(process, self._lane_bytes()) for process in processes]
        results = cycle([self._pool.results(piece) for piece in pieces])
        with suppress(UnbrokenError):
            for index, of_lane in zip(layers, results, strict=False):
                surveyed = next(of_lane)
                shared_bytes = sum(one.training_bytes for one in (*self.surveys[self._next :], surveyed.survey))
                self._note(_Surveyed(surveyed.survey, None) if self._shares_a_probe(index, shared_bytes) else surveyed)
        self._pool.drop(pieces)
        return len(self.surveys) == layers.stop

    def _shares_a_probe(self, index: int, shared_bytes: int) -> bool:
        """With the next layer."""
        alike = [*map(builder_signature, self._model.job.layers[index : index + 2])]
        return alike[1:] == alike[:1] and shared_bytes < _SMALL_BYTES

    def _note(self, surveyed: _Surveyed) -> None:
        self.surveys.append(surveyed.survey)
        if surveyed.outputs is not None:
            self._probe_up_to(len(self.surveys))
            self._inputs = surveyed.outputs

    def _probe_up_to(self, end: int) -> None:
        layers, self._next = range(self._next, end), end
        if layers and self._purpose is Purpose.PROBE:
            probe = partial(self._probe, layers, self._inputs)
            size = max((survey.training_bytes for survey in self.surveys[layers.start : end]), default=None)
            memory = self._limits.memory if size is None else _PROBE_FACTOR * size + _PROCESS_BYTES
            process = self._limits.subprocess(partial(_name, layers.start), probe, Probed)
            # The last layer has the most checks, and is often the largest.
            self._pieces[layers] = self._pool.add(process, memory, is_urgent=end == len(self._model.job.layers))

    # In the child processes.

    def _survey(self, packed: Packed) -> Iterator[_Surveyed]:
        model, process = self._model, psutil.Process()
        most = _private_bytes(process) + _MAX_GROWTH * self._limits.memory
        passed_on = deque([(unpack(packed, model), [survey.signature for survey in self._in_order])])
        shared_bytes = sent_bytes = 0
        for index in range(len(self._in_order), len(model.job.layers)):
            began = time.process_time()
            survey = self._survey_layer(index, passed_on.pop, lambda *both: passed_on.append(both))
            shared_bytes += survey.training_bytes
            is_full = _private_bytes(process) + sent_bytes > most
            if self._shares_a_probe(index, shared_bytes) and not is_full:
                yield _Surveyed(survey, None)
                continue
            yield _Surveyed(survey, pack(passed_on[0][0]), time.process_time() - began)
            shared_bytes, sent_bytes = 0, sent_bytes + 2 * survey.output
            if is_full:
                return

    def _run_lane(self, lane: Lane) -> Iterator[_Surveyed]:
        outputs, last = list[Packed](), len(self._model.job.layers) - 1

        def take() -> tuple[Activations, list[str]]:
            return unpack((baton := lane.take()).inputs, self._model), baton.signatures

        def give(activations: Activations, signatures: list[str]) -> None:
            outputs.append(pack(activations))
            if len(signatures) <= last:
                lane.give(Baton(outputs[-1], signatures))

        for index in lane.layers:
            yield _Surveyed(self._survey_layer(index, take, give), outputs.pop())

    def _survey_layer(
        self,
        index: int,
        take: Callable[[], tuple[Activations, list[str]]],
        give: Callable[[Activations, list[str]], None],
    ) -> LayerSurvey:
        taken = cache(take)
        survey = survey_layer(self._model, index, taken, give)
        inputs, signatures = taken()
        if self._purpose is Purpose.CONFIRM and survey.signature not in signatures and self._could_hold(index):
            self._compare_gradients(index, inputs)
        drop_layers(self._model)
        return msgspec.structs.replace(survey, sparse_dims=self._before[index].sparse_dims) if self._before else survey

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


def _name(first: int, done: int) -> str:
    return f"layer {first + done}"


def _lane_s_name(_: int) -> str:
    return "the survey"


def drop_layers(model: Model) -> None:
    model.keep(())
    gc.collect()
    gc.freeze()  # So that the next collection scans only what the next layer leaves behind.


def _private_bytes(process: psutil.Process) -> int:
    used = process.memory_info()
    return int(used.rss - used.shared)
