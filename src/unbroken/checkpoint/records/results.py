"""The results in a run's history that a resumed run must reproduce when it computes their steps again."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from unbroken.errors import JobFailed, Refused
from unbroken.events import (
    Claim,
    Evaluated,
    Event,
    Failed,
    Finished,
    LaidOut,
    Restored,
    Saved,
    Started,
    Stepped,
    Warned,
    differing_metrics,
)
from unbroken.numerics.digests import Digests, model_hash
from unbroken.numerics.step_result import StepResult

E = TypeVar("E", bound=Event)


class Diverged(Refused):
    """A recomputed step has a different result from the one in the history."""

    def __init__(self, step: int, what: str, now: object, recorded: object) -> None:
        self.difference = (
            f"Step {step} was computed again, and its {what} is {now}, but the run's history has {recorded}."
        )
        super().__init__(
            f"{self.difference} The new result was not recorded. "
            "If the job's code or data was edited, undo that and start the run again, or use "
            f"a new --dir. Otherwise a machine may have miscalculated: `unbroken replay DIR --step {step}` checks that."
            " If it too differs from the history, resume with --retract and --from-save an earlier checkpoint."
        )


@dataclass
class RecordedResults:
    """Results from the history, by step. Each check raises `Diverged` on a mismatch."""

    steps: dict[int, Stepped] = field(default_factory=dict)
    evaluations: dict[int, Evaluated] = field(default_factory=dict)
    claims: list[Claim] = field(default_factory=list)
    """The sides of the ties that a history of format 2 has left open. Later ones are in the ledger."""
    held_out: int = 0
    """The hash of the held-out set. 0 if none is known, or if the job has failed since, so the user may mend it."""

    def forget_metrics_if(self, have_changed: Callable[[], bool]) -> None:
        """It asks only if there are any, since that takes requests to the store."""
        steps = {step: without_metrics(event) for step, event in self.steps.items()}
        evaluations = {step: without_metrics(event) for step, event in self.evaluations.items()}
        if (steps, evaluations) != (self.steps, self.evaluations) and have_changed():
            self.steps, self.evaluations = steps, evaluations

    def check_result(self, result: StepResult) -> None:
        """Call before the update, so that no worker applies a diverged one."""
        if recorded := self.steps.get(result.step):
            _compare(result, recorded, "loss", "count", "grad_norm")

    def check_hash(self, step: int, layer_states: Mapping[str, Digests]) -> None:
        if (recorded := self.steps.get(step)) and recorded.hash != (hashed := model_hash(layer_states)):
            raise Diverged(step, "hash after the update", hashed, recorded.hash)

    def check_evaluation(self, evaluated: Evaluated) -> None:
        if recorded := self.evaluations.get(evaluated.step):
            for now, before in zip(evaluated.each_set(), recorded.each_set(), strict=False):
                _compare(now, before, "loss", "count", prefix=f"held-out {now.name} " if now.name else "held-out ")


def without_metrics(event: E) -> E:
    """Only `lr` stays, which is not the loss's."""
    if isinstance(event, Evaluated):
        event = replace(event, sets=tuple(one._replace(metrics={}) for one in event.sets))
    if isinstance(event, Stepped | Evaluated):
        return replace(event, metrics={name: value for name, value in event.metrics.items() if name == "lr"})
    return event


def without_evaluations(events: Iterable[Event]) -> list[Event]:
    kept = (event for event in events if not isinstance(event, Evaluated))
    return [replace(event, held_out=0, evaluated=None) if isinstance(event, Stepped) else event for event in kept]


def computed_in(event: Stepped | Evaluated | Saved | Restored | Finished) -> int:
    """The step with which an event is retracted. An evaluation is computed in the step after the one it is about."""
    return event.step + 1 if isinstance(event, Evaluated) else event.step


def binding_results(history: Iterable[Event], first_in_doubt: int | None = None) -> RecordedResults:
    """The results that the run must reproduce. `history` is in the order it was written, without retracted steps."""
    history = list(history)
    found = RecordedResults(claims=_open_claims(history))
    for event in history:
        match event:
            case Stepped() | Evaluated() if first_in_doubt and computed_in(event) >= first_in_doubt:
                found.held_out = 0  # These steps may be wrong, so their results may change.
            case Stepped():
                found.steps[event.step], found.held_out = event, event.held_out
            case Evaluated():
                found.evaluations[event.step] = event
            case Started() if event.retracts_from:
                found.held_out = 0
            case Failed(status=JobFailed.status):
                found.held_out = 0
    return found


def _open_claims(history: Iterable[Event]) -> list[Claim]:
    """A failure ends no tie, since a supervisor may start one side again. A going back does, unless that fails."""
    claims: dict[Claim, None] = {}
    ended: dict[Claim, None] = {}
    laid_out = False
    for event in history:
        match event:
            case Warned():
                claims |= dict.fromkeys(event.claims)
            case Stepped():
                claims, ended = ({claim: None for claim in own if claim.step > event.step} for own in (claims, ended))
            case Started() if event.timeline:
                claims, ended, laid_out = {}, ended | claims, False
            case LaidOut():
                laid_out = True
            case Saved():
                ended = {}
            case Failed(in_doubt=None) if event.status == Refused.status or not laid_out:
                claims, ended = ended | claims, {}
    return list(claims)


def unbound(damage: str) -> str:
    """The warning for a file of the history that cannot be read."""
    return f"{damage} A step whose record is lost with it cannot be checked when it is computed again."


def _compare(now: StepResult | Evaluated, recorded: Stepped | Evaluated, *fields: str, prefix: str = "") -> None:
    for name in fields:
        if getattr(now, name) != getattr(recorded, name):
            raise Diverged(now.step, prefix + name, getattr(now, name), getattr(recorded, name))
    for name, new, old in differing_metrics(now.metrics, recorded.metrics):
        raise Diverged(now.step, prefix + name, new, old)
