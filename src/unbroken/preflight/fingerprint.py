"""A job's fingerprint, by which a host or a resume proves that it has the run's job, data and arithmetic.

The run's store keeps `JobIdentity` and `BitsIdentity`, so their fields and the text in them must not change.
"""

import math
from collections.abc import Container, Iterator, Mapping
from typing import TypeVar

import msgspec

from unbroken.cutting.outline import Outline
from unbroken.data.pins import DataPlan
from unbroken.device.arithmetic import REVISION, Arithmetic, OlderRun
from unbroken.numerics.data_order import DataOrder, HeldOut, first_step_of_another_size
from unbroken.numerics.future import Future, Part
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.profile import CallTimes, JobProfile
from unbroken.preflight.texts.changes import JobTexts

K = TypeVar("K")
V = TypeVar("V")
UPGRADED = " with a later version of Unbroken"
"""Earlier versions appended this to the `library` of some runs."""
_BY_POSITION = (
    " (if only `steps` or Unbroken's version has changed: the scheduler goes by the positions of the whole model's "
    "groups, which the run's layers do not have, so it would not train as the plain loop does; begin a new run)"
)

EXECUTION_DEFAULTS = {"precision": "32", "activation_checkpointing": "False", "compile": "False"}
"""Fields of `Job` that are among the `settings`, with their values in a run that began before they existed."""
NESTED_MIXTURE, HELD_OUT_MIXTURE = "a Mixture within the Mixture", "the held-out Mixture"
"""They are among the `settings` of a job that has one."""
SCHEDULER_OF = "the lr_scheduler of layer "
"""With a layer's index, a key of `JobIdentity.settings`."""
OWN_MODES = "a `train()` that puts modules in eval mode"
"""A key of `JobIdentity.settings`. Earlier versions never called it."""
_OLDER_MIXTURES = dict.fromkeys((NESTED_MIXTURE, HELD_OUT_MIXTURE), "read by an earlier version's faulty order")

FORMAT = 3
"""Of a run's files. Every version refuses to train a run of a later format, in which it would not be fenced."""


class JobIdentity(msgspec.Struct, frozen=True):
    """What must be the same on every host, whatever its processor."""

    format: int
    arithmetic: Arithmetic
    order: DataOrder
    settings: dict[str, str]
    """As text: the clipping norm, the ties, and each layer's weights and optimizer."""
    rates: dict[int, float]
    """Samples of `learning_rate`, or of the sum of the rates that `lr_scheduler` gives."""
    held_out: HeldOut | None = None
    first_format: int | None = None
    """Set if the run has been converted from an older format."""
    resized_from: int | None = None
    """The first step whose size of batch a resume has changed."""
    first_revision: int | None = None
    accepted_by_revision: int | None = None
    """Set once a later revision has found that it may go on with the run."""

    @property
    def revision(self) -> int:
        """Of the arithmetic that the run began with. Those before 4 were not recorded, and 3 reads as 2 here."""
        return self.first_revision or min(self.first_format or self.format, 2)


class BitsIdentity(msgspec.Struct, frozen=True):
    """Hashes of what one machine computed, with the names of its PyTorch build and its processor."""

    library: str
    processor: str
    kernels: dict[str, str]
    examples: dict[int, str]
    """By index, for as many examples as loaded in a fraction of a second. Held-out example i has the key -1 - i."""
    layers: dict[str, str]
    """By name, for each layer's initial weights, outputs, gradients and update."""
    without_ramp: dict[str, str] = {}
    """If `global_batch` is a function, the `layers` that a number would give. Their trial sums at another scale."""
    without_schedule: dict[str, str] = {}
    """If a resume may replace `lr_scheduler`: without a ramp too, and without the schedulers and the groups' rates."""


class Definition(msgspec.Struct, frozen=True):
    """How the job defines one layer. See definitions.py."""

    modules: dict[str, str] = {}
    """See `describe_layer`."""
    first_values: dict[str, dict[str, str]] = {}
    """By the names of those of its layer states whose updates run the job's own code."""
    is_library_s: bool = False
    """Whether it is just as a library such as `unbroken.huggingface` has built it."""
    functions: dict[str, str] = {}
    """Only for the first layer: see `describe_functions`."""
    may_keep_first_weights: bool = False
    """Whether `SealedUpdate.may_keep_first_weights` holds for any of its layer states."""
    compiled_hooks: tuple[tuple[str, int], ...] = ()
    """`hooks_by_place`, if anything has been compiled."""
    by_values: dict[str, str] = {}
    """Second hashes for the `modules` that hold a configuration of transformers, whether or not a file gave that."""


class Samples(msgspec.Struct, frozen=True):
    """What the preflight has found of the data: see `BitsIdentity` and `PreflightResult`."""

    examples: dict[int, str] = {}
    first_batch: dict[str, int] = {}
    written: frozenset[str] = frozenset()
    future: Future | None = None


class InitialWeights(msgspec.Struct, frozen=True):
    """Where a fork with --weights-only keeps its copy of the parent's weights."""

    directory: str
    run: str
    parts: tuple[str, ...]


class PreflightResult(msgspec.Struct, frozen=True):
    """All that is learnt about a job before step 1."""

    profile: JobProfile
    job: JobIdentity
    bits: BitsIdentity
    sources: dict[str, str] = {}
    """By path, the hashes of the job's own modules and its files of settings."""
    texts: JobTexts = JobTexts()
    code: frozenset[tuple[str, int]] = frozenset()
    """The pages of the libraries that the layers ran. See agent/checking/preflight_runner/code_pages.py."""
    file: JobFile | None = None
    model_record: bytes = b""
    """See `LibraryModel.record`."""
    packing_refusal: str = ""
    """Whoever trains the job must first pass it to `without_packing`."""
    definitions: tuple[Definition, ...] = ()
    call_times: dict[str, CallTimes] = {}
    """By the calls' names. Workers derive their call timeouts from these."""
    rates: RateHashes = RateHashes()
    first_batch: dict[str, int] = {}
    """See `first_batch_hashes`."""
    written: frozenset[str] = frozenset()
    """The files that the job has written after `job()`, such as a data set's cache."""
    data: DataPlan = DataPlan()
    """The agent adds it, once it has compared the data with the run's."""
    optimizers: OptimizerPlan = OptimizerPlan()
    """Whoever trains the job must first pass it to `with_plan`."""
    outline: Outline | None = None
    """Likewise for `with_layers`. None unless the job has a `model`."""
    revision: int = REVISION
    """Likewise for `with_revision`: that of the stored run for which the preflight was made."""
    older_run: OlderRun | None = None
    """See agent/checking/older_runs.py."""
    initial_weights: InitialWeights | None = None
    schedule: int = 0
    """`ForkStart.schedule`. The agent adds it, once the host is in a launch."""
    typical_seconds: float = 0.0
    """What a layer's forward pass took on this host. The profile's times may be another host's."""
    verdict: bytes = b""
    """For later hosts: see agent/checking/preflight_runner/passed_checks.py. The agent takes it out."""


def with_schedule_of(job: JobIdentity, other: JobIdentity) -> JobIdentity:
    schedulers = {name: text for name, text in other.settings.items() if name.startswith(SCHEDULER_OF)}
    return msgspec.structs.replace(job, settings=job.settings | schedulers, rates=other.rates)


def job_differences(run: JobIdentity, here: JobIdentity, trained: float = math.inf) -> Iterator[str]:
    """Says how this host's job differs from the run's, in clauses for an error message.

    `global_batch` and `learning_rate` count only for the steps up to `trained`.
    """
    if run.format > here.format:
        yield "it has been trained by a later version of Unbroken; go on with that version"
    flags = {"mode": "--arithmetic", "threads": "--threads", "device": "--device", "size": "the length of the data set"}
    for in_run, on_host in ((run.arithmetic, here.arithmetic), (run.order, here.order)):
        for name, was, now in _unequal(msgspec.structs.asdict(in_run), msgspec.structs.asdict(on_host)):
            if name not in ("global_batch", "ramp"):
                yield f"{flags.get(name, name)} is {was} in the run and {now} here"
    if (step := first_step_of_another_size(run.order, here.order)) and step <= trained:
        was, now = (len(job.order.positions_of(step)) for job in (run, here))
        yield f"global_batch{f'({step - 1})' * (step > 1)} is {was} in the run and {now} here"
    unrecorded = EXECUTION_DEFAULTS | _OLDER_MIXTURES | {OWN_MODES: "not called"}
    for name, was, now in _unequal(unrecorded | run.settings, here.settings):
        has_more_groups = "lr_scheduler" in name and 0 < _scheduled_groups(was) < _scheduled_groups(now)
        yield f"{name} is {was} in the run and {now} here{_BY_POSITION if has_more_groups else ''}"
    if run.held_out != here.held_out:
        yield f"the evaluation is of {run.held_out or 'nothing'} in the run and of {here.held_out or 'nothing'} here"
    for step, was, now in _unequal(run.rates, here.rates)[:1]:
        scheduled = any("lr_scheduler" in name for name in here.settings)
        rate = f"the sum of lr_scheduler's rates at step {step}" if scheduled else f"learning_rate({step})"
        if scheduled or step < trained:
            yield f"{rate} is {was} in the run and {now} here (a schedule must not depend on steps)"


def _scheduled_groups(description: str) -> int:
    return len(description.partition("base_lrs=[")[2].partition("]")[0].split())


def bits_differences(run: BitsIdentity, here: BitsIdentity) -> Iterator[str]:
    """Says why this host computes other bits than the run, if it does. Only the most basic cause is named."""
    if run.library.removesuffix(UPGRADED) != here.library:
        yield f"the arithmetic differs: the run uses {run.library.removesuffix(UPGRADED)}, and this is {here.library}"
    elif kernels := _unequal(run.kernels, here.kernels):
        yield (
            f"the arithmetic differs: {', '.join(name for name, _, _ in kernels)} give other bits on this "
            f"{here.processor} than on the run's {run.processor}. Use hosts like the run's, or start a "
            "new run with --arithmetic portable"
        )
    elif examples := _unequal(run.examples, here.examples):
        yield "{1} differs, first in example {0}".format(*example_of(examples[0][0]))
    elif _unequal(run.layers, here.layers) and (layers := _unequal(*_freest_layers(run, here))):
        yield f"{layers[0][0]} computes something else: its code or arguments, the loss or the optimizer differ"


def _freest_layers(run: BitsIdentity, here: BitsIdentity) -> tuple[dict[str, str], dict[str, str]]:
    if run.without_schedule and here.without_schedule:
        return run.without_schedule, here.without_schedule
    return run.without_ramp or run.layers, here.without_ramp or here.layers


def unaffected_examples(examples: Mapping[int, str], replaced: Container[Part]) -> dict[int, str]:
    """Those of `BitsIdentity.examples` that stay the same if these parts of the job are replaced."""
    return {key: hashed for key, hashed in examples.items() if ("evaluation" if key < 0 else "weights") not in replaced}


def example_of(key: int) -> tuple[int, str]:
    """The index and the data set's name that a key of `BitsIdentity.examples` stands for."""
    return (key, "the data set") if key >= 0 else (-1 - key, "the held-out set")


def _unequal(run: Mapping[K, V], here: Mapping[K, V]) -> list[tuple[K, V, V]]:
    return [(key, value, here[key]) for key, value in run.items() if key in here and here[key] != value]
