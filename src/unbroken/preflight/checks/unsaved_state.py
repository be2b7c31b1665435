"""Refuses a layer whose extra state an update changes, if a checkpoint would not bring it back."""

from contextlib import suppress

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.batch_hashes import BatchHasher
from unbroken.numerics.model import Model
from unbroken.preflight.checks.optimizers import trial_update


def check_unsaved_state(model: Model, index: int) -> None:
    """Makes an update, and undoes it as a checkpoint would. What is computed from the weights then is as before."""
    states = [state for state in model.layer_states.values() if state.has_own_optimizer]
    before = _contents(model, index) if states else {}
    if not before or before != _contents(model, index):  # It may hold the time of day.
        return
    for state in states:
        saved = {name: tensor.clone() for name, tensor in state.state().items()}
        with suppress(JobFailed):
            trial_update(model, state, 1, sparse=state.uses == 1)
        state.load(saved)
    for name, after in _contents(model, index).items():
        if before.get(name, after) != after:
            raise Refused(
                f"{model.name(index)} cannot be made exact: an update changes the extra state {name}, which "
                "a checkpoint cannot hold. Return only tensors, numbers, strings, lists and dictionaries from "
                "`get_extra_state`."
            )


def _contents(model: Model, index: int) -> dict[str, int]:
    """A hash for each extra state that a checkpoint leaves out. It is 0 if the contents cannot be read."""
    extra = model.layer_states[str(index)].extra_state
    return {name: BatchHasher()((), value) for name, value in extra.unsaved().items()} if extra else {}
