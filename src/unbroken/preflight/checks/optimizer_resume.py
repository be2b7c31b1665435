"""Checks that a new optimizer, given what a checkpoint holds, goes on as the old one would have."""

import gc
import math
import time
from collections import deque
from contextlib import suppress

from torch import Tensor

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.digests import Digests
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_attributes import Key, OptimizerAttributes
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


def check_miniature_resume(model: Model, state: LayerState) -> None:
    """Also adds to the model's `unsaved_attributes`, of which it then requires that they have no effect."""
    for sparse in kinds_of_gradient(state) if state.optimizer else ():
        with suppress(JobFailed):
            others = _leave_out_unsavable(model, state, sparse) if state.has_own_optimizer else []
            # An attribute may be a view of a weight or of `state`, which would come back as a separate copy.
            for labels in [set(), *others]:
                model.unsaved_attributes |= labels
                if not _has_hidden_state(model, state, sparse):
                    break
            else:
                raise _refusal(model, state)
            if state.has_own_optimizer and _unsaved_count_acts(model, state, sparse):
                raise _refusal(model, state)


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
    if model.device.revision < 2:
        return Refused(
            f"{cannot_be_exact(state)} in this run: it keeps state that a checkpoint would lose in the version of "
            "Unbroken that began the run, such as a plain attribute. Export the weights, and begin a new run."
        )
    return Refused(
        f"{cannot_be_exact(state)}: it keeps state that a checkpoint would lose, as in a global or in an object "
        "of another class. Keep it in `state` or `param_groups`, as tensors, numbers, strings, and lists or "
        "dictionaries of them, and put a schedule in learning_rate or lr_scheduler."
    )


def _attributes(trial: LayerState) -> OptimizerAttributes:
    if trial.optimizer_state is None or trial.optimizer_state.attributes is None:
        raise JobFailed("The job gives miniatures another optimizer than it gives the real parameters.")
    return trial.optimizer_state.attributes


def _leave_out_unsavable(model: Model, state: LayerState, sparse: bool) -> list[set[str]]:
    """Leaves out attributes that cannot be saved, that optimizers share, or that differ between two equal trials.

    Returns the labels of the changed attributes that hold tensors, and then those of all changed attributes.
    """
    first, second = miniature(model, state), miniature(model, state)
    ours, theirs = _attributes(first), _attributes(second)
    model.unsaved_attributes |= {ours.label(key) for key in ours.current() if _belongs_to_process(key, ours, theirs)}
    untouched, steps, end = theirs.fingerprints(), 0, time.process_time() + LONG_TRIAL_SECONDS
    while steps < 3 or (steps < LONG_TRIAL_STEPS and time.process_time() < end):
        trial_update(model, first, steps, sparse)
        steps += 1
    if not ours.changed:
        return []
    meanwhile, results = theirs.fingerprints(), ours.fingerprints()
    for step in range(steps):
        trial_update(model, second, step, sparse)
    again = theirs.fingerprints()
    for key in ours.changed:
        if not ours.can_save(key) or untouched.get(key) != meanwhile.get(key) or results.get(key) != again.get(key):
            model.unsaved_attributes.add(ours.label(key))
    return [{ours.label(key) for key in ours.changed if _holds_tensor(ours, key)}, set(map(ours.label, ours.changed))]


def _belongs_to_process(key: Key, ours: OptimizerAttributes, theirs: OptimizerAttributes) -> bool:
    """Whether two new optimizers share the attribute, as they may a log, or differ in it, as in the time of day."""
    if key not in theirs.current():
        return False
    one, other = ours.current()[key], theirs.current()[key]
    if isinstance(one, float):
        return repr(one) != repr(other) or ours.has_same_owner(theirs, key)
    return (one is other and isinstance(one, list | dict | set | deque)) or ours.has_same_owner(theirs, key)


def _holds_tensor(attributes: OptimizerAttributes, key: Key) -> bool:
    return any(isinstance(leaf, Tensor) for leaf in tree_leaves(attributes.namespace(key).get(key[1])))


def _has_hidden_state(model: Model, state: LayerState, sparse: bool) -> bool:
    def resume_differs(steps_before: int, steps_after: int, timeout: float = math.inf) -> bool:
        uninterrupted, resumed, end = miniature(model, state), miniature(model, state), time.process_time() + timeout
        for step in range(steps_before):
            if time.process_time() > end:
                return False
            trial_update(model, uninterrupted, step, sparse)
        resumed.load(uninterrupted.state())
        for trial in (uninterrupted, resumed):
            try:
                for step in range(steps_before, steps_before + steps_after):
                    trial_update(model, trial, step, sparse)
            except JobFailed:
                if trial is resumed:
                    return True
                raise
        return uninterrupted.digests() != resumed.digests()

    if resume_differs(2, 1):
        return True
    return state.has_own_optimizer and resume_differs(LONG_TRIAL_STEPS, LONG_TRIAL_STEPS, LONG_TRIAL_SECONDS)


def _unsaved_count_acts(model: Model, state: LayerState, sparse: bool) -> bool:
    """Whether a count that a checkpoint does not hold would change an update, if it were far ahead."""

    def digests_from(count: int | None) -> Digests:
        attributes = _attributes(trial := miniature(model, state))
        trial_update(model, trial, 0, sparse)
        for key in attributes.changed - set(attributes.saved() if model.device.revision >= 2 else ()):
            if count is not None and type(attributes.namespace(key).get(key[1])) is int:
                attributes.namespace(key)[key[1]] = count
        for step in (1, 2):
            trial_update(model, trial, step, sparse)
        return trial.digests()

    return len({digests_from(count) for count in (None, *_COUNTS)}) > 1
