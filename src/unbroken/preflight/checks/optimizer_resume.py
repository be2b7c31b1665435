"""Checks that a new optimizer, given what a checkpoint holds, goes on as the old one would have."""

import gc
import math
import time
from collections import deque
from contextlib import suppress

from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.digests import Digests
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_attributes import CARRIED, EVERYTHING, FAR, REMADE, Key, OptimizerAttributes
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.preflight.checks.optimizers import (
    LONG_TRIAL_SECONDS,
    LONG_TRIAL_STEPS,
    cannot_be_exact,
    kinds_of_gradient,
    miniature,
    trial_update,
)
from unbroken.preflight.profiling.passes import build_layer
from unbroken.torch_private import tree_leaves

_COUNTS = (1, 2**12 * 3**2 * 5**4 * 7 - 1)
"""Counts after which something may happen: a countdown ends, or a count reaches a multiple of most periods."""
_ROUND = 2**7 * 3**2 * 5**3
"""A smaller multiple of many periods, for counts on which the length of an update may depend."""


def check_miniature_resume(model: Model, state: LayerState) -> None:
    """Also adds to the model's `unsaved_attributes`, of which it then requires that they have no effect."""
    for sparse in kinds_of_gradient(state) if state.optimizer else ():
        with suppress(JobFailed):
            with_tensors, others = _leave_out_unsavable(model, state, sparse) if state.saves_attributes else (set(), [])
            for labels in [set(), *others]:
                model.unsaved_attributes |= labels
                if not _has_hidden_state(model, state, sparse):
                    break
            else:
                raise _refusal(model, state)
            # The earlier version left these out if one was a view of a weight or of `state`.
            if with_tensors and _resume_differs(model, state, sparse, 2, 1, as_copies=True):
                model.unsaved_attributes |= {label + FAR for label in with_tensors}
            if state.has_own_optimizer and any(
                acts(model, state, sparse) for acts in (_unsaved_count_acts, _copy_acts)
            ):
                raise _refusal(model, state)
            if with_tensors:
                _note_remade(model, state, sparse)


def check_real_resume(model: Model, index: int) -> None:
    """Takes a layer that has had an update, and replaces it. An optimizer may keep more at real sizes."""
    names = [name for name, state in model.layer_states.items() if state.has_own_optimizer]
    saved = {name: {key: t.clone() for key, t in model.layer_states[name].state().items()} for name in names}
    if not (expected := {name: after for name in names if (after := _next_digests(model, name))}):
        return
    model.keep(())
    gc.collect()
    build_layer(model, index)
    for name, after in expected.items():
        model.layer_states[name].load(saved.pop(name))
        if _next_digests(model, name) != after:
            raise _refusal(model, model.layer_states[name])


def _next_digests(model: Model, name: str) -> Digests | None:
    """The hashes after one more update. None if that raises."""
    state = model.layer_states[name]
    try:
        trial_update(model, state, 1, sparse=state.uses == 1)  # A tied weight's gradient is usually dense.
    except JobFailed:
        return None
    return state.digests()


def _refusal(model: Model, state: LayerState) -> Refused:
    return Refused(
        f"{cannot_be_exact(state)}: it keeps state that a checkpoint would lose, as in a global or in an object "
        "of another class. Keep it in `state` or `param_groups`, as tensors, numbers, strings, and lists or "
        "dictionaries of them, and put a schedule in learning_rate or lr_scheduler."
    )


def _attributes(trial: LayerState) -> OptimizerAttributes:
    if trial.optimizer_state is None or trial.optimizer_state.attributes is None:
        raise JobFailed("The job gives miniatures another optimizer than it gives the real parameters.")
    return trial.optimizer_state.attributes


def _leave_out_unsavable(model: Model, state: LayerState, sparse: bool) -> tuple[set[str], list[set[str]]]:
    """Leaves out attributes that cannot be saved, that optimizers share, or that differ between two equal trials.

    Returns the labels of the changed attributes that hold tensors, and two sets to leave out next if a resume differs.
    A copy of the weights is in neither, since it may act after any number of updates.
    """
    first, second = miniature(model, state), miniature(model, state)
    ours, theirs = _attributes(first), _attributes(second)
    model.unsaved_attributes |= {ours.label(key) for key in _of_the_process(ours, theirs)}
    shared = {key for key in ours.current() if ours.label(key) in model.unsaved_attributes}
    untouched, steps, end = theirs.fingerprints(shared), 0, time.process_time() + LONG_TRIAL_SECONDS
    while steps < 3 or (steps < LONG_TRIAL_STEPS and time.process_time() < end):
        trial_update(model, first, steps, sparse)
        steps += 1
    if not ours.changed:
        return set(), []
    meanwhile, results = theirs.fingerprints(shared), ours.fingerprints(shared)
    for step in range(steps):
        trial_update(model, second, step, sparse)
    again = theirs.fingerprints(shared)
    copies = {key: ours.weight_copies(ours.namespace(key).get(key[1])) for key in ours.changed}
    needed = {key for key in copies if copies[key]}
    unsavable = {key for key in ours.changed if not ours.can_save(key)}
    unsaved = {k for k in ours.changed if untouched.get(k) != meanwhile.get(k) or results.get(k) != again.get(k)}
    with_tensors = {key for key in ours.changed if _holds_tensor(ours, key)}
    others = [set(map(ours.label, keys - needed)) for keys in (with_tensors, ours.changed)]
    if doubtful := unsavable & needed:  # A copy that each update makes anew may be a mere log.
        before = {key: list(map(tensor_digest, copies[key])) for key in doubtful}
        trial_update(model, first, steps, sparse)
        unsavable -= {key for key in doubtful if before[key] != list(map(tensor_digest, copies[key]))}
    model.unsaved_attributes |= set(map(ours.label, unsaved | unsavable))
    return set(map(ours.label, with_tensors)), others


def _of_the_process(ours: OptimizerAttributes, theirs: OptimizerAttributes) -> list[Key]:
    one, other = ours.current(), theirs.current()
    keys = [key for key in one if key in other]
    shared = [key for key in keys if ours.has_same_owner(theirs, key)]
    shared += [(place, EVERYTHING) for place, _ in shared]
    return [*shared, *(key for key in keys if _belongs_to_process(one[key], other[key]))]


def _belongs_to_process(one: object, other: object) -> bool:
    """Whether two new optimizers share the attribute, as they may a log, or differ in it, as in the time of day."""
    if isinstance(one, float):
        return repr(one) != repr(other)
    return one is other and isinstance(one, list | dict | set | deque)


def _holds_tensor(attributes: OptimizerAttributes, key: Key) -> bool:
    return any(isinstance(leaf, Tensor) for leaf in tree_leaves(attributes.namespace(key).get(key[1])))


def _has_hidden_state(model: Model, state: LayerState, sparse: bool) -> bool:
    if _resume_differs(model, state, sparse, 2, 1):
        return True
    return state.has_own_optimizer and _resume_differs(model, state, sparse, LONG_TRIAL_STEPS, LONG_TRIAL_STEPS)


def _resume_differs(
    model: Model, state: LayerState, sparse: bool, steps_before: int, steps_after: int, as_copies: bool = False
) -> bool:
    uninterrupted, resumed = miniature(model, state), miniature(model, state)
    end = time.process_time() + (LONG_TRIAL_SECONDS if steps_before == LONG_TRIAL_STEPS else math.inf)
    for step in range(steps_before):
        if time.process_time() > end:
            return False
        trial_update(model, uninterrupted, step, sparse)
    if as_copies:
        _attributes(resumed).restores_copies = True
    return _go_on_differently(model, uninterrupted, resumed, sparse, range(steps_before, steps_before + steps_after))


def _go_on_differently(
    model: Model, uninterrupted: LayerState, resumed: LayerState, sparse: bool, steps: range
) -> bool:
    resumed.load(uninterrupted.state())
    for trial in (uninterrupted, resumed):
        try:
            for step in steps:
                trial_update(model, trial, step, sparse)
        except JobFailed:
            if trial is resumed:
                return True
            raise
    return uninterrupted.digests() != resumed.digests()


def _copy_acts(model: Model, state: LayerState, sparse: bool) -> bool:
    """Whether a copy of the weights that is left out, as in a dictionary that layers share, acts at a round count."""
    attributes = _attributes(trial := miniature(model, state))
    for step in (0, 1):
        trial_update(model, trial, step, sparse)
    left_out = [
        value for key, value in attributes.current().items() if attributes.label(key) in model.unsaved_attributes
    ]
    if not any(map(attributes.weight_copies, left_out)):
        return False
    _advance_counts(trial)
    trial_update(model, trial, 2, sparse)
    return _go_on_differently(model, trial, miniature(model, state), sparse, range(3, 6))


def _advance_counts(trial: LayerState) -> None:
    """Takes a trial that has had two updates, and makes it seem two short of a round number."""
    attributes = _attributes(trial)
    places = [(attributes.namespace(key), key[1]) for key in attributes.saved()]
    for optimizer in optimizers_within(trial.optimizer):
        holders = [*optimizer.param_groups, *(one for one in optimizer.state.values() if isinstance(one, dict))]
        places += [(holder, "step") for holder in holders]
    for holder, name in places:
        count = holder.get(name)
        if (type(count) is int or (isinstance(count, Tensor) and count.numel() == 1)) and count == 2:
            holder[name] = count + (_ROUND - 4)


def _note_remade(model: Model, state: LayerState, sparse: bool) -> None:
    """An earlier version's checkpoint may lack what each update makes anew, such as a copy for a log of its size."""
    attributes = _attributes(trial := miniature(model, state))
    for step in (0, 1):
        trial_update(model, trial, step, sparse)
    for label in sorted(set(map(attributes.label, attributes.far_tensors()))):
        if label + CARRIED not in model.unsaved_attributes:
            model.unsaved_attributes.add(label + (REMADE if _is_remade(model, state, sparse, label) else CARRIED))


def _is_remade(model: Model, state: LayerState, sparse: bool, label: str) -> bool:
    """Whether to forget the attribute before each update changes no hash, at the start or around a round count."""
    usual, forgetful = trials = miniature(model, state), miniature(model, state)
    attributes = _attributes(forgetful)
    with suppress(JobFailed, Refused):
        for step in range(7):
            keys = [key for key in attributes.far_tensors() if attributes.label(key) == label]
            if not all(map(attributes.forget, keys)):
                return False
            for trial in trials:
                if step == 2:
                    _advance_counts(trial)
                trial_update(model, trial, step, sparse)
            ours, theirs = attributes.fingerprints(), _attributes(usual).fingerprints()
            if usual.digests() != forgetful.digests() or any(ours.get(key) != theirs.get(key) for key in keys):
                return False
        return True
    return False


def _unsaved_count_acts(model: Model, state: LayerState, sparse: bool) -> bool:
    """Whether a count that a checkpoint does not hold would change an update, if it were far ahead."""

    def digests_from(count: int | None) -> Digests:
        attributes = _attributes(trial := miniature(model, state))
        trial_update(model, trial, 0, sparse)
        for key in attributes.changed - set(attributes.saved()):
            if count is not None and type(attributes.namespace(key).get(key[1])) is int:
                attributes.namespace(key)[key[1]] = count
        for step in (1, 2):
            trial_update(model, trial, step, sparse)
        return trial.digests()

    return len({digests_from(count) for count in (None, *_COUNTS)}) > 1
