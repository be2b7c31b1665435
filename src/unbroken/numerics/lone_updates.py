"""Stops a run at the step at which a layer's own optimizer would part from the plain loop's one optimizer.

These cases depend on the data, or on a step that no trial may reach. So preflight/checks/other_layers.py only finds
out whether they would do harm, and a job is stopped only if they happen.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from unbroken.errors import Refused
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.names import describe_state
from unbroken.numerics.optimizer_plan import OptimizerPlan

ADD_AT_THE_START = (
    "Put all parameters in groups from the start. To train some only later, set their requires_grad to False in "
    "`optimizer`, and to True in a hook or in the lr_scheduler."
)


def check_idle_steps(plan: OptimizerPlan, state: LayerState, step: int, grad_norm: float) -> None:
    """Call it once the gradients are set. It does no harm if all layers are idle, or if a set stays idle for good."""
    for number, names in enumerate(plan.never_idle.get(state.name, ())):
        if state.optimizer_state is None:
            return
        if all(state.parameters[name].grad is None for name in names):
            state.optimizer_state.idle_sets |= {number} if grad_norm else set()
        elif number in state.optimizer_state.idle_sets:
            raise Refused(
                f"The optimizer {type(state.optimizer).__name__} of {describe_state(state.name)} cannot be made exact: "
                f"{names[0]} had no gradient in a step before step {step}. Its update then depends on whether other "
                "layers had one, as with a count of steps in a parameter group. Count in each parameter's `state`."
            )


@contextmanager
def checking_new_groups(plan: OptimizerPlan, state: LayerState, step: int) -> Iterator[None]:
    """Wraps an update and the scheduler's step. A new group with none of this layer's parameters is for another."""
    known = len(_groups(state)) if plan.left_out else None
    yield
    if known is not None and any(all(one.is_meta for one in group["params"]) for group in _groups(state)[known:]):
        raise Refused(
            f"{plan.left_out} would never be trained: at step {step} the job adds a parameter group for other layers "
            f"than {describe_state(state.name)}, but a layer that begins in no group has no optimizer. "
            + ADD_AT_THE_START
        )


def _groups(state: LayerState) -> list[dict[str, Any]]:
    return state.optimizer.param_groups if state.optimizer else []
