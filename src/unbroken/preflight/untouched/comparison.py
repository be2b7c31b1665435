"""Refuses a `model` whose layers have other initial values, another loss or other gradients than the module itself."""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from unbroken.errors import Refused
from unbroken.numerics.model import Model
from unbroken.preflight.untouched.sides import Attempt, Case, Chain, Outcome, Side, Whole
from unbroken.preflight.untouched.sketches import Sketch

_LOSS_TOLERANCE = 1e-6
_GRADIENT_TOLERANCE = 1e-4
_GRADIENT_FLOOR = 1e-6
"""Of the largest gradient. One that is zero in theory, as that of the keys' bias, consists of rounding errors."""
_SCALES = (1 + 2**-7, 1 - 2**-7, 1 + 2**-6)
"""Each changes every rounding, even in bfloat16, and hardly what a hook clips."""
_ROUNDING_MARGIN = 16
_WEIGHTS_DIVISOR, _ACTIVATIONS_DIVISOR = 2, 8
"""The weights and the saved activations may each take this part of the free memory. The rest is for a pass."""
_LARGE_BYTES = 4 << 30
"""A pass of a larger module may take minutes, so it gets only the first and the last step."""

Run = Callable[[Sequence[tuple[type[Side], Attempt]]], list[list[Outcome]]]
"""Gives each side's outcomes from a fresh process. They end early after a hang or a crash."""


def cases_of(model: Model, weight_bytes: int) -> list[Case]:
    """The first step, the last, two between, and the last held-out micro-batch, which is often the shortest."""
    last = max(model.job.steps, 1)
    between = () if weight_bytes > _LARGE_BYTES else (1 + last // 4, (last + 1) // 2)
    steps = sorted({*between, last} - {1})
    cases = [Case(1, 0), *(Case(step, model.order.micro_batches_of(step) - 1) for step in steps)]
    if model.held_out:
        cases.append(Case(last, model.held_out.micro_batches - 1, is_held_out=True))
    return cases


def compare(run: Run, cases: Sequence[Case], weight_bytes: int, free_bytes: int) -> list[str]:
    """Returns a warning for all that could not be compared."""
    attempt = Attempt(cases, free_bytes // _ACTIVATIONS_DIVISOR, weight_bytes <= free_bytes // _WEIGHTS_DIVISOR)
    while True:
        whole, chain = run([(Whole, attempt), (Chain, attempt)])
        if not _lacks_memory([*whole, *chain]) and attempt.has_noise and not all(map(_is_sound, whole)):
            # The noise may have taken a weight out of the range that the module allows.
            plain = replace(attempt, has_noise=False)
            (without_noise,) = run([(Whole, plain)])
            if sum(map(_is_sound, without_noise)) > sum(map(_is_sound, whole)):
                attempt, whole, (chain,) = plain, without_noise, run([(Chain, plain)])
        if not _lacks_memory([*whole, *chain]):
            if whole[0].error:
                return [warning("the layers", whole[0].error)]
            return [*_omissions(attempt), *_confirmed_verdict(run, attempt, whole, chain)]
        if attempt.has_own_weights:
            attempt = replace(attempt, has_own_weights=False, room=attempt.room // 2)
        elif attempt.has_gradients:
            attempt = replace(attempt, has_gradients=False)
        else:
            return [warning("the layers", next(one.error for one in (*whole, *chain) if one.lacks_memory))]


def _confirmed_verdict(run: Run, attempt: Attempt, whole: Sequence[Outcome], chain: Sequence[Outcome]) -> list[str]:
    """A difference may come from cuts that were found for other draws. Only one that outlasts new cuts is refused."""
    verdict = _Verdict(run, attempt)
    try:
        return list(verdict.warnings(whole, chain))
    except Refused:
        if attempt.has_own_weights:
            (again,) = run([(Chain, replace(attempt, finds_cuts_again=True))])
            if len(again) == len(whole):
                with suppress(Refused):
                    return list(verdict.warnings(whole, again))
        raise


def warning(what: str, reason: str) -> str:
    first, *rest = reason.splitlines()
    return " ".join([f"Warning: {what} could not be compared with the whole module.", first, *rest[-1:]])


def _omissions(attempt: Attempt) -> Iterator[str]:
    if not attempt.has_own_weights:
        yield warning("the initial weights", "They do not fit in --memory, so the comparison has used random ones.")
    if not attempt.has_gradients:
        yield warning("the gradients", "Its backward pass fits neither in --memory nor in the temporary folder.")
    if not attempt.has_noise:
        yield warning("what the initial weights hide", "The module fails, or is not finite, with noise on them.")


def _lacks_memory(outcomes: Sequence[Outcome]) -> bool:
    return any(outcome.lacks_memory for outcome in outcomes)


def _is_sound(outcome: Outcome) -> bool:
    numbers = [outcome.numbers.get("the loss", 0.0), *(sketch.norm for sketch in outcome.gradients.values())]
    return not outcome.error and all(map(math.isfinite, numbers))


@dataclass
class _Verdict:
    run: Run
    attempt: Attempt
    repeats: list[list[Outcome]] = field(default_factory=list)
    """The whole module's outcomes with each of the `_SCALES`, once a gradient has differed."""

    def warnings(self, whole: Sequence[Outcome], chain: Sequence[Outcome]) -> Iterator[str]:
        if chain[0].error:
            raise Refused(chain[0].error)
        for what in sorted(chain[0].built):
            if whole[0].built.get(what) != chain[0].built[what]:
                raise Refused(
                    f"The builder of `model` gives another result when it builds one layer: {what} differs from that "
                    "of a plain call. The builder must return the same module in every call. Use the global random "
                    "generators, keep no state between calls, or load that value from a file. If it is only for logs, "
                    "name the attribute in the Job's `unchecked`."
                )
        for number, case in enumerate(self.attempt.cases, 1):
            if number >= min(len(whole), len(chain)):
                yield warning(f"the pass {case}", "Its process has hung or crashed.")
            elif not _is_sound(whole[number]):
                yield warning(f"the pass {case}", whole[number].error or "Its loss or a gradient is not finite.")
            elif chain[number].error:
                raise Refused(f"{chain[number].error}\nThe whole module has no such error {case}.")
            else:
                self._compare_numbers(case, whole[number], chain[number])
                self._compare_gradients(number, case, whole[number], chain[number])

    def _compare_numbers(self, case: Case, whole: Outcome, chain: Outcome) -> None:
        for what in whole.numbers | chain.numbers:
            right, got = whole.numbers.get(what, math.nan), chain.numbers.get(what, math.nan)
            if not (math.isclose(right, got, rel_tol=_LOSS_TOLERANCE) or (math.isnan(right) and math.isnan(got))):
                raise _differs(case, f"{what} is {got:.8g}, and not {right:.8g}")

    def _compare_gradients(self, number: int, case: Case, whole: Outcome, chain: Outcome) -> None:
        """The layers add a value's gradients in another order. How much that can matter is measured, not guessed."""
        largest = max((sketch.norm for sketch in whole.gradients.values()), default=0.0)
        for path in whole.gradients | chain.gradients:
            right, got = whole.gradients.get(path, Sketch()), chain.gradients.get(path, Sketch())
            allowed = _GRADIENT_TOLERANCE * right.norm + _GRADIENT_FLOOR * largest
            distance = right.distance(got)
            if not (
                distance <= allowed or distance <= allowed + _ROUNDING_MARGIN * self._rounding(number, path, right)
            ):
                sizes = f"its norm is {got.norm:.4g} against {right.norm:.4g}"
                raise _differs(case, f"the gradient of {path} is off by about {distance:.2g} ({sizes})")

    def _rounding(self, number: int, path: str, right: Sketch) -> float:
        if not self.repeats:
            self.repeats = self.run([(Whole, replace(self.attempt, scale=scale)) for scale in _SCALES])
        sound = [
            outcomes[number] for outcomes in self.repeats if number < len(outcomes) and _is_sound(outcomes[number])
        ]
        return max((right.distance(outcome.gradients.get(path, Sketch())) for outcome in sound), default=0.0)


def _differs(case: Case, difference: str) -> Refused:
    return Refused(
        f"The model cannot be cut into layers: {case}, with trial weights, they compute something else than the whole "
        f"module: {difference}.\nIts modules can give each other only their arguments and results, or values in the "
        'model\'s attributes. Change that, choose other cuts with `blocks=`, or write `layers`: see "Your model" in '
        "the manual."
    )
