"""One layer's pass: runs the model's `forward` from its start, and stops at the first call of a later layer.

The layers before have logged the form of each call's result. Those calls are not made again, but answered from the log,
with the real tensor if it was passed on and otherwise with a stand-in. So `forward` takes the same branches, and
arrives at this layer's first call with all its variables in place. No stand-in may reach a call of this layer.
"""

import json
import sys
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from unbroken.cutting.backward_reads import BackwardReads
from unbroken.cutting.calls import MIRRORED, Anatomy, Call, Observer
from unbroken.cutting.changes import OTHER_WAY, Changes
from unbroken.cutting.generators import Marks, set_state
from unbroken.cutting.older_cuts import OlderCuts, is_of_an_older_run
from unbroken.cutting.outline import Outline
from unbroken.cutting.passing import has_branched, new_losses, reachable
from unbroken.cutting.shell import Reached, cannot_cut, line_in, raising_again, refusal, remembered
from unbroken.cutting.state import State
from unbroken.cutting.undoing import Journal
from unbroken.cutting.values import CannotMimic, Sources, hashes_of, names_for, tensors_in, tensors_within, whole_of
from unbroken.errors import UnbrokenError
from unbroken.numerics.digests import digest
from unbroken.step_number import current_step
from unbroken.torch_private import without_function_modes

INPUT = "input"
EVAL, TRAIN, OPEN = "eval", "train", "train, and not the trial's pass"
"""The first entry of a log. The last is only for a `forward` that may branch after its first layer."""
_UNSEEN = "it uses a tensor that an earlier layer has computed outside PyTorch's operations, or left in another object"
_UNSEEN_USE = (
    "it uses a tensor of an earlier layer through TorchScript, `vmap` or NumPy, or else one that no layer has passed "
    "on. Give it to the module as an argument"
)
_NOT_PASSED = (
    f"{OTHER_WAY} a tensor that no layer has passed on. Keep it in a variable of `forward`, or use it on every branch"
)

Make = Callable[[Call, str, Sequence[Any], Mapping[str, Any]], Any]
"""Makes a call of this layer, given its key and its arguments."""


class Passed(NamedTuple):
    """What a layer gives the next."""

    log: tuple[str, ...]
    """The mode, an entry for the model's input, and one for each call so far."""
    values: dict[str, Tensor]


def key_of(layer: int, name: str, counts: Counter[tuple[int, str]]) -> str:
    """Names a call so that most other branches of `forward` leave the name as it is."""
    counts[layer, name] += 1
    return f"{layer}:{name}:{counts[layer, name]}"


def hash_of_inputs(args: Sequence[Any], kwargs: Mapping[str, Any]) -> str:
    return digest(repr(hashes_of((args, kwargs))).encode())


_parsed = lru_cache(4096)(json.loads)


class AnotherBranch(Exception):
    """An ordinary error of a pass, since a check may try a layer at another step than that of its inputs."""


class Replay(Observer):
    def __init__(
        self,
        anatomy: Anatomy,
        units: Mapping[str, nn.Module],
        weights: Mapping[str, frozenset[str]],
        outline: Outline,
        index: int,
        state: State,
        make: Make,
    ) -> None:
        """`weights` has each unit's parameters."""
        super().__init__(anatomy, units)
        self._weights, self._outline, self._index, self._make = weights, outline, index, make
        self._is_last, self._held = index == len(outline.layers) - 1, outline.layers[index].tensors
        self._layer, self._counts = 0, Counter[tuple[int, str]]()
        self._log: list[str] = []
        self._answered = 2
        """How many entries of the log have been used."""
        self._received: Mapping[str, Tensor] = {}
        self._passed: Passed | None = None
        self._state, self._journal = state, Journal(state, outline)
        self._changes: Changes
        self._refusal = partial(refusal, anatomy.model)
        self._misuse = partial(self._refusal, _UNSEEN_USE)
        self._backward_reads = BackwardReads(state.reach.finder())
        self._older: OlderCuts | None = None
        self._marks: Marks | None = None
        self._has_begun = False
        """Whether this layer has made a call."""

    def begin(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        """The first layer's pass. Returns a `Passed`, or the model's output if this layer is the last."""
        mode = TRAIN if self.anatomy.is_training else EVAL
        if mode == TRAIN and self._outline.last_branch and self._outline.usual_log:
            is_the_trial_s = current_step() == 1 and hash_of_inputs(args, kwargs) == self._outline.first_inputs
            mode = TRAIN if is_the_trial_s else OPEN
        self._log = [mode, json.dumps(self.values.describe((args, kwargs), names_for(INPUT), ()))]
        return self._finish(args, kwargs)

    def go_on(self, passed: Passed) -> Any:
        """A later layer's."""
        self._log, self._received = list(passed.log), passed.values
        sources = Sources((), self._received.get, lambda _: None, self._misuse)
        args, kwargs = self._mimic(_parsed(self._log[1]), INPUT, sources, "its input has")
        self._marks = Marks(self._index, self._refusal)
        self._enter_the_next_call_s_layer()
        return self._finish(args, kwargs)

    def _finish(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        if is_of_an_older_run():
            self._older = OlderCuts(self.anatomy.model, self._outline, self._index, self._received)
        with raising_again(), suppress(Reached):
            return self.run_model(args, kwargs)
        return self._passed

    def call_model(self, /, *args: Any, **kwargs: Any) -> Any:
        with self._unseen():
            self._journal.begin()
            self._changes = Changes(self._state, self._journal, self._outline, self._index, self.values)
        is_whole = False
        try:
            output = self.anatomy.model(*args, **kwargs)
            is_whole = self._is_last
            with self._unseen():
                return self._passed or self._at_the_end(output)
        finally:
            with self._unseen():
                self._end(is_whole)

    def _end(self, is_whole: bool) -> None:
        self._journal.end(is_whole)
        if self._marks:
            self._marks.end()

    def _at_the_end(self, output: Any) -> Any:
        if self._answered < len(self._log):
            raise self._takes_another_way()
        self._require(tensors_in(output))
        if self._is_last:
            self._backward_reads.check(self._refusal)
            self._journal.refuse_what_was_used_again()
            if self._older:
                self._older.at_the_end(output, self._journal.has_put_something_back())
            return output
        return self._to_pass_on(tensors_within(output))

    def _is_open(self) -> bool:
        """Whether a later layer may need what it did not in the trial."""
        outline = self._outline
        if not outline.usual_log or (self._log[0] == TRAIN and outline.last_branch):
            return False
        return self._index < outline.last_branch or has_branched(self._log[1:], outline.usual_log[1:])

    def _to_pass_on(self, needed: Sequence[Tensor]) -> Passed:
        layer, values, seen = self._outline.layers[self._index], self.values, self._outline.seen
        wanted = layer.passes_on if self.anatomy.is_training else layer.passes_on_in_eval
        with without_function_modes():
            names = wanted.union(map(values.name_of, needed), self._changes.kept, new_losses(values.by_name, seen))
        if self._is_open():
            self._look_at_the_model()
            names |= reachable(values, self._state.reach, names, seen)
        names -= values.absent
        return Passed(tuple(self._log), {name: tensor for name, tensor in values.by_name.items() if name in names})

    def _look_at_the_model(self) -> None:
        self._journal.note_forward_s_changes()

    def on_call(self, call: Call) -> Any:
        if self._passed:  # `forward` has caught the end, or is cleaning up.
            raise Reached
        self._layer = self._outline.layer_of(self._layer, self.block_of(call), self._weights_of(call))
        if self._answered < len(self._log) and call.may_be_mirrored():
            is_mirrored = _parsed(self._log[self._answered])[0] == MIRRORED[call.name]
            call.name = MIRRORED[call.name] if is_mirrored else call.name
        key = key_of(self._layer, call.name, self._counts)
        self._backward_reads.enter(self._layer)
        if self._answered < len(self._log):
            return self._answer(call, key)
        if self._layer < self._index:
            raise self._takes_another_way()
        if self._layer > self._index:
            if any(self.values.name_of(one) is None and one.grad_fn for one in call.operands):
                raise self._refusal(_UNSEEN)
            self._passed = self._to_pass_on(call.operands)
            return self._at_a_later_layer(call, key)
        if self._marks:
            self._marks.before_call(self._index)
        return self._make_call(call, key)

    def _weights_of(self, call: Call) -> set[str]:
        weights = self.paths_of(call.operands) & self.anatomy.parameters
        return weights | self._weights[call.name] if call.is_unit else weights

    def _make_call(self, call: Call, key: str) -> Any:
        self._require(call.operands, self._weights_of(call))
        if self._older:
            self._older.before_call(
                call, call.is_unit and not self._is_last and self._journal.has_a_new_setting(call.name)
            )
        self._has_begun = True
        if not call.runs_the_job_s_code:
            return self._make_own(call, key)
        with self._journal.hidden.shown():
            return self._make_own(call, key)

    def _at_a_later_layer(self, call: Call, key: str) -> Any:
        raise Reached

    def on_constant(self, operands: Sequence[Tensor], args: Sequence[Any]) -> None:
        if self._is_last and self._answered < len(self._log):
            self._journal.note_use((*operands, *args))
        self._require(operands)

    def keeps_checkpoints(self) -> bool:
        return (self._is_last and self._has_begun) or super().keeps_checkpoints()

    def _make_own(self, call: Call, key: str) -> Any:
        call.begin()
        if self._is_last:
            if call.is_checkpointed:
                self._journal.note_forward_s_changes()
            result = self._make(call, key, call.args, call.kwargs)
            # It sends no log, and a name keeps its tensor alive. But what has no gradient is a call only by its name.
            if self.anatomy.is_training and not (type(result) is Tensor and result.requires_grad):
                call.outcome(result, key, self.values)
            return result
        effects = self._changes.before_call(call.args, call.kwargs) if call.runs_the_job_s_code else None
        entry = [call.name, self._layer, call.numbers(), self._journal.prepared_for(call.name) if effects else []]
        try:
            result = self._make(call, key, call.args, call.kwargs)
        except Exception as error:  # `forward` may catch it, and must then do so in later layers too.
            is_the_job_s = not isinstance(error, UnbrokenError | MemoryError | torch.OutOfMemoryError)
            if not is_the_job_s:
                raise remembered(error) from error.__cause__
            self._add_to_log([*entry, type(error).__module__, type(error).__name__])
            raise
        self.values.references = effects.references if effects else lambda *_: None
        entry += call.outcome(result, key, self.values)
        if effects:
            effects.carry_arguments(key, call.name, self.values, call.operands)
            self._changes.after_call(effects, call.name, key, call.operands, self._is_open())
            self._changes.keep_small_tensors(call.name)
            if self._older:
                self._older.after_call(call, effects.operations)
        self._add_to_log([*entry, effects.operations if effects else []])
        return result

    def _add_to_log(self, entry: list[Any]) -> None:
        self._log.append(json.dumps(entry))
        self._answered += 1

    def _answer(self, call: Call, key: str) -> Any:
        name, _, numbers, prepared, *outcome = _parsed(self._log[self._answered])
        self._answered += 1
        if name != call.name or numbers != call.numbers() or self._layer >= self._index:
            raise self._takes_another_way()
        assert self._marks is not None
        self._marks.before_call(self._layer)
        self._enter_the_next_call_s_layer()
        if len(outcome) == 2:
            kind = getattr(sys.modules.get(outcome[0]), outcome[1], RuntimeError)
            raise kind.__new__(kind, "An earlier layer has raised this.")
        changed, form, states, operations = outcome
        if self._older:
            self._older.answered(call)
        if self._is_last:
            self._backward_reads.note(self._layer, call)
            self._journal.note_use((*call.operands, *call.args, *call.kwargs.values()))
        if call.is_unit:
            self._journal.refuse_what_was_meant_to_stay(name, prepared)
        for generator, state in zip(call.generators(), states, strict=True):
            set_state(generator, state)
        for number in changed:
            self._take_change(whole_of(call.operands[number]), f"{key}/argument {number}")
        find = partial(self._changes.find, args=call.args, kwargs=call.kwargs)
        sources = Sources(call.operands, self._received.get, find, self._misuse)
        result = self._mimic(form, key, sources, f"{name} gives")
        if call.runs_the_job_s_code:
            self._changes.apply(operations, name, key, sources, self._take_change)
            self._changes.keep_small_tensors(name)
        return result

    def _enter_the_next_call_s_layer(self) -> None:
        assert self._marks is not None
        self._marks.enter(_parsed(self._log[self._answered])[1] if self._answered < len(self._log) else self._index)

    def _take_change(self, tensor: Tensor, name: str) -> None:
        """For a constant to which an earlier layer has added a value in place."""
        self.values.add(name, tensor)
        if (real := self._received.get(name)) is None:
            self.values.absent.add(name)
        else:
            tensor.copy_(real)

    def _mimic(self, form: Any, key: str, sources: Sources, source: str) -> Any:
        try:
            return self.values.mimic(form, names_for(key), sources)
        except CannotMimic as error:
            raise self._refusal(
                f"{source} an object of type {error}. Only tensors, numbers, texts, and containers or plain objects of "
                "those can go from layer to layer"
            ) from None

    def _require(self, operands: Sequence[Tensor], weights: frozenset[str] | set[str] = frozenset()) -> None:
        if any(self.values.name_of(one) in self.values.absent for one in operands):
            raise self._refusal(_NOT_PASSED)
        if missing := (weights | self.paths_of(operands)) - self._held:
            raise self._refusal(f"{OTHER_WAY} {min(missing)}, which another layer holds")

    def _takes_another_way(self) -> Exception:
        reason = (
            "its `forward` takes another branch than in the layer before. It must decide by its input or by "
            "`current_step()`, and not by what a module or an earlier pass has left behind"
        )
        return remembered(AnotherBranch(str(cannot_cut(self.anatomy.model, reason, line_in()))))
