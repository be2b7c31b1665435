"""Compares a fork's job with its parent's. The model must be the same, and the recipe may differ."""

import re
from collections.abc import Callable, Container, Iterator, Sequence
from dataclasses import dataclass

from unbroken.preflight.fingerprint import Definition, JobIdentity

_MODEL = re.compile(r"the number of layers|tied|layer \d+|the weight .*|the list of weights of layer \d+")
"""The keys of `JobIdentity.settings` that describe the model."""
_WEIGHT, _FROZEN = "the weight ", " frozen"
_GROUP = re.compile(r"(\w+)\((.*?)\)(?:; |$)")
_SETTING = re.compile(r"(\w+)=(.*?)(?=, \w+=|$)")
_CHOICES_OF_KERNEL = ("fused", "foreach")


@dataclass(frozen=True)
class OptimizerSettings:
    """A layer's optimizers as a job's fingerprint describes them, before step 1."""

    classes: set[str]
    values: dict[str, list[str]]
    """For each setting that is a number, a string or a tuple of them: its value in each parameter group, as text."""
    scheduler: str
    """Empty if the job has no `lr_scheduler`."""
    rates: dict[int, float]
    """As in `JobIdentity`."""
    frozen: set[str]
    """The layer's weights that need no gradient."""

    @classmethod
    def of(cls, job: JobIdentity, layer: int) -> "OptimizerSettings":
        classes, values = set[str](), dict[str, list[str]]()
        for name, settings in _GROUP.findall(job.settings[f"the optimizer of layer {layer}"]):
            classes.add(name)
            for key, value in _SETTING.findall(settings):
                values.setdefault(key, []).append(value)
        scheduler = job.settings.get(f"the lr_scheduler of layer {layer}")
        weights = job.settings[f"the list of weights of layer {layer}"].split(", ")
        frozen = {name for name in weights if job.settings.get(f"the weight {name}", "").endswith(_FROZEN)}
        return cls(classes, values, scheduler or "", job.rates, frozen)

    @property
    def has_learning_rate(self) -> bool:
        return bool(self.rates) and not self.scheduler


@dataclass(frozen=True)
class RecipeChange:
    """How the parent's job and the fork's set up one layer's optimizers."""

    parent: OptimizerSettings
    fork: OptimizerSettings
    begins_alike: bool
    """Whether the layer has the same fingerprint in both, which covers settings of any type."""
    new_first_values: set[str]
    """The labels of the `first_values` that differ."""
    is_same_job: bool = False
    """Whether the fork has the very code, arguments and variables that the parent has pinned."""
    is_rescheduled: bool = False
    """Whether a resume has replaced the parent's `lr_scheduler`. The checkpoint may then be of an earlier one."""

    @property
    def has_same_schedule(self) -> bool:
        """As far as the fingerprints show."""
        parent, fork = self.parent, self.fork
        if self.is_rescheduled:
            return False
        if any(label.startswith("lr_scheduler") for label in self.new_first_values):  # Such as a private milestone.
            return False
        has_same_samples = all(fork.rates.get(step, rate) == rate for step, rate in parent.rates.items())
        return has_same_samples and (parent.scheduler, bool(parent.rates)) == (fork.scheduler, bool(fork.rates))

    def may_have_changed(self, key: str) -> bool:
        """Whether the two jobs may begin with different values of this setting."""
        if key in self.parent.values or key in self.fork.values:
            return self.parent.values.get(key) != self.fork.values.get(key)
        return not self.begins_alike


def has_one_group(job: JobIdentity) -> bool:
    """Whether all its trained parameters begin with the same settings."""
    texts = [text for name, text in job.settings.items() if name.startswith("the optimizer of layer ")]
    return len({group for text in texts for group in _GROUP.findall(text)}) == 1


def type_in(job: JobIdentity, weight: str) -> str:
    """The type and the shape of a parameter or a buffer, as text."""
    return job.settings.get(_WEIGHT + weight, "missing")


def other_model(
    parent: JobIdentity, fork: JobIdentity, buffers_in: Callable[[int], Container[str]] = lambda _: ()
) -> Iterator[str]:
    """The reasons why a fork with this job cannot take the parent's weights, the most basic one first.

    The type and the shape of the `buffers_in` a layer of the fork are left for `--buffers` to decide.
    """
    if parent.format > fork.format:
        yield "a later version of Unbroken began that run. Upgrade this host."
    for name in filter(_MODEL.fullmatch, parent.settings):
        was, now = (job.settings.get(name, "missing").removesuffix(_FROZEN) for job in (parent, fork))
        if was == now:
            continue
        weight = name.removeprefix(_WEIGHT)
        if weight == name or weight not in buffers_in(int(weight.partition(".")[0])):
            yield f"that checkpoint is of another model: {name} is {was or 'empty'} there and {now or 'empty'} here."


def other_state(parent: JobIdentity, fork: JobIdentity) -> Iterator[str]:
    """The reasons why it can take no more than the weights."""
    if parent.order.seed != fork.order.seed:
        yield f"a fork cannot change seed, which is {parent.order.seed} there and {fork.order.seed} here."
    layers = min(int(job.settings["the number of layers"]) for job in (parent, fork))
    for layer in range(layers):
        for change in _changes_of_state(OptimizerSettings.of(parent, layer), OptimizerSettings.of(fork, layer)):
            yield f"the optimizer of layer {layer} cannot go on from the saved state: {change}."


def changed_modules(parent: Sequence[Definition], fork: Sequence[Definition]) -> Iterator[str]:
    """Names those whose code or settings differ."""
    for index, (was, now) in enumerate(zip(parent, fork, strict=False)):
        for path in was.modules | now.modules:
            has_its_values = path in was.by_values and was.by_values[path] == now.by_values.get(path)
            if was.modules.get(path) != now.modules.get(path) and not has_its_values:
                yield f"`{path}` in layer {index}" if path else f"layer {index}"


def new_first_values(parent: Sequence[Definition], fork: Sequence[Definition], layer: int, name: str) -> set[str]:
    """For the layer state `name` of this layer."""
    was, now = (job[layer].first_values.get(name, {}) if job else {} for job in (parent, fork))
    return {label for label, value in was.items() if now.get(label, value) != value}


def _changes_of_state(parent: OptimizerSettings, fork: OptimizerSettings) -> Iterator[str]:
    """A switch such as `amsgrad` decides what an optimizer keeps, or what that means. A number usually does not."""
    if parent.classes and fork.classes and parent.classes != fork.classes:
        was, now = (" and ".join(sorted(one.classes)) for one in (parent, fork))
        yield f"it is {was} there and {now} here"
    for key in sorted(parent.values.keys() & fork.values.keys()):
        before, after = set(parent.values[key]), set(fork.values[key])
        is_switch = (before | after) <= {"True", "False"} and key not in _CHOICES_OF_KERNEL
        needs_a_buffer = key == "momentum" and "RMSprop" in parent.classes and before <= {"0", "0.0"}
        if before != after and (is_switch or needs_a_buffer):
            yield f"{key} is {' or '.join(sorted(before))} there and {' or '.join(sorted(after))} here"
