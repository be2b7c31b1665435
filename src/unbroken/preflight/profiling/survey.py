"""Builds one layer and runs it forward, which is all that the checks of the next layer have to wait for."""

import statistics
import sys
import time
from collections.abc import Callable, Sequence

import msgspec

from unbroken.cutting.piece import Piece, has_log
from unbroken.data.job_reads import noting_reads
from unbroken.numerics.digests import digest
from unbroken.numerics.model import Model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.own_modules import is_own_module
from unbroken.preflight.checks.all_rates import scheduled_kinds
from unbroken.preflight.checks.backward import trial_forward
from unbroken.preflight.checks.lr_schedules import rate_at
from unbroken.preflight.checks.optimizer_settings import describe_optimizer
from unbroken.preflight.checks.single_graph import copies
from unbroken.preflight.checks.sketches import outputs_digest
from unbroken.preflight.definitions import define
from unbroken.preflight.fingerprint import Definition
from unbroken.preflight.profiling.passes import (
    Activations,
    build_layer,
    forward_first_micro_batch,
    forward_second_micro_batch,
)
from unbroken.preflight.profiling.signatures import keeps_second_input, layer_signature, types_of
from unbroken.preflight.texts.collect import LateTexts, collect_late
from unbroken.preflight.texts.pass_inputs import (
    PassInputs,
    files_of_later_steps,
    note_logged_variables,
    noting_builder_inputs,
    noting_pass_inputs,
)
from unbroken.step_number import times_asked


class LayerSurvey(msgspec.Struct, frozen=True):
    """Sizes are in bytes. The fields that `LayerProbe` has too mean the same."""

    signature: str
    definition: Definition
    initial: str
    """The hash of the weights and the buffers as they were built, and of the optimizer's settings."""
    outputs: str
    schedules: tuple[str, ...]
    weights: int
    """With the tied weights and the buffers."""
    gradient: int
    activations: int
    output: int
    forward_seconds: float
    late: LateTexts
    sparse_dims: dict[str, int] = {}
    passes_a_log: bool = False
    """If so, the next layer can take no other layer's outputs in the place of this one's."""

    @property
    def training_bytes(self) -> int:
        """Roughly what a plain loop needs for this layer. That has two inputs, each copied and sent."""
        return self.weights + 4 * self.gradient + self.activations + 6 * self.output


def survey_digest(surveys: Sequence[LayerSurvey]) -> str:
    """Equal for two loads of one job. Their signatures are not, since those have addresses in them."""
    return digest(ascii([(one.definition, one.initial, one.outputs, one.training_bytes) for one in surveys]).encode())


def typical_seconds(surveys: Sequence[LayerSurvey]) -> float:
    """The median layer's forward pass. Every host makes a survey, so this compares their speeds."""
    return statistics.median([survey.forward_seconds for survey in surveys] or [0.0])


def late_texts(surveys: Sequence[LayerSurvey]) -> LateTexts:
    merged = LateTexts({}, {}, PassInputs({}, {}, {}, {}, {}))
    for index, survey in enumerate(surveys):
        has_new_files = not survey.late.sources.keys() <= merged.sources.keys()
        for name, text in survey.late.texts.items():
            if text.kind != "file":
                merged.texts[name] = text
            elif has_new_files:  # Files in different folders may have one name.
                merged.texts[f"layer {index}'s {name}"] = text
        merged.sources.update(survey.late.sources)
        merged.passes.constants.update(survey.late.passes.constants)
        merged.passes.settings.update(survey.late.passes.settings)
        merged.passes.tensors.update(survey.late.passes.tensors)
        for name, in_a_step in survey.late.passes.variables.items():
            merged.passes.variables[name] = in_a_step or merged.passes.variables.get(name, False)
        for name, is_logged in survey.late.passes.only_logged.items():
            merged.passes.only_logged[name] = is_logged and merged.passes.only_logged.get(name, True)
    return merged


def survey_layer(
    model: Model,
    index: int,
    take: Callable[[], tuple[Activations, list[str]]],
    give: Callable[[Activations, list[str]], None],
) -> LayerSurvey:
    """Takes an empty model. As late as it can, it will `take` its inputs and the signatures of the earlier layers.

    As early as it can, it will `give` the same for the next layer.
    """
    model.is_planning = not plan_of(model.job).whole_model
    modules = set(sys.modules)
    with noting_reads() as read, noting_builder_inputs(model, index) as of_builder:
        build_layer(model, index)
    states, definition = model.layer_states.values(), define(model, index)
    weights = [tensor for state in states for tensor in state.weights().values()]
    settings = describe_optimizer(list(states)), rate_at(model, 0) if index == 0 else None
    initial = digest(repr((model.device.hash_tensors(weights), settings)).encode())
    with noting_pass_inputs(model, index) as passes:
        inputs, earlier = take()
        signature = layer_signature(model, index, inputs[0])
        began, asked = time.process_time(), times_asked()
        first, losses, activation_bytes = forward_first_micro_batch(model, index, inputs[0])
        forward_seconds = time.process_time() - began
    note_logged_variables(model, passes, lambda: forward_first_micro_batch(model, index, inputs[0]))
    passes = passes._replace(variables=of_builder.variables | passes.variables)
    passes.constants.update(of_builder.constants)
    if keeps_second_input(signature, earlier, inputs[1]) and types_of(first) == types_of(inputs[0]):
        second = inputs[1]
    else:
        second = forward_second_micro_batch(model, index, inputs[1])[0]
    give((first, second), [*earlier, signature])
    classes = {base for module in model.layers[index].modules() for base in type(module).__mro__}
    used = (sys.modules.keys() - modules) | {one.__module__ for one in classes if not is_own_module(one.__module__)}
    if times_asked() > asked and signature not in earlier:
        passes.constants.update(
            files_of_later_steps(
                model, index, lambda step: trial_forward(model, index, copies(inputs[0]), step, (1, 0))()
            )
        )
    return LayerSurvey(
        signature=signature,
        definition=definition,
        initial=initial,
        outputs=outputs_digest(first, losses),
        schedules=tuple(scheduled_kinds(model, states, known=())),
        weights=sum(t.nbytes for state in states for t in (state.parameters | state.buffers()).values()),
        gradient=sum(trainable.parameter.nbytes for state in states for trainable in state.trainables),
        activations=activation_bytes,
        output=sum(t.nbytes for t in first if t is not None),
        forward_seconds=forward_seconds,
        late=collect_late(model.job, used, read, passes),
        passes_a_log=isinstance(model.layers[index], Piece) and has_log(second),
    )
