"""Refuses a layer whose extra state an update changes, if a checkpoint would not bring it back."""

import gc
import time
from contextlib import suppress
from itertools import takewhile

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.batch_hashes import contents_digest
from unbroken.numerics.model import Model
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.optimizers import LONG_TRIAL_SECONDS, LONG_TRIAL_STEPS, trial_update
from unbroken.preflight.profiling.passes import LayerRunner, build_layer


def check_unsaved_state(model: Model, index: int) -> None:
    """Makes an update, and loads the earlier weights as a checker would. What is computed from them is as before."""
    states = [state for state in model.layer_states.values() if state.has_own_optimizer]
    before = _contents(model, index) if states else {}
    if not before or before != _contents(model, index):  # It may hold the time of day.
        return
    for state in states:
        saved = {name: tensor.clone() for name, tensor in state.weights().items()}
        with suppress(JobFailed):
            trial_update(model, state, 1, sparse=state.uses == 1)
        state.load_weights(saved)
    for name, after in _contents(model, index).items():
        if before.get(name, after) != after:
            raise _refusal(model, index, name)


def check_unsaved_effect(model: Model, index: int, inputs: Tensors) -> None:
    """For contents that are unreadable, or change only later. They may be a mere log, so only their effect counts."""
    names = [name for name, state in model.layer_states.items() if state.has_own_optimizer]
    if not (unsaved := list(_contents(model, index)) if names else []):
        return
    end = time.process_time() + LONG_TRIAL_SECONDS
    with suppress(JobFailed):
        for step in takewhile(lambda step: not step or time.process_time() < end, range(LONG_TRIAL_STEPS)):
            for name in names:
                trial_update(model, model.layer_states[name], step, sparse=model.layer_states[name].uses == 1)
        saved = {name: t.clone() for state in model.layer_states.values() for name, t in state.weights().items()}
        scales = {t.name: t.scale for state in model.layer_states.values() for t in state.trainables}
        expected = LayerRunner(model, index, inputs).first().digest
        model.keep(())
        gc.collect()
        build_layer(model, index)
        for state in model.layer_states.values():
            state.load_weights(saved)  # A checker does not get the optimizer's state.
            for trainable in state.trainables:
                trainable.scale = scales[trainable.name]
        if LayerRunner(model, index, inputs).first().digest != expected:
            raise _refusal(model, index, " or ".join(unsaved))


def _refusal(model: Model, index: int, name: str) -> Refused:
    return Refused(
        f"{model.name(index)} cannot be made exact: an update changes the extra state {name}, which a checkpoint "
        "cannot hold. Return only tensors, numbers, strings, lists and dictionaries from `get_extra_state`."
    )


def _contents(model: Model, index: int) -> dict[str, str]:
    """A hash for each extra state that a checkpoint leaves out. It is empty if the contents cannot be read."""
    extra = model.layer_states[str(index)].extra_state
    return {name: contents_digest(value) for name, value in extra.unsaved().items()} if extra else {}
