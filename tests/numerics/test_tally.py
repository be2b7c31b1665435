"""A tally proves the right result of any votes, and no other."""

import math
import random
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from unbroken.numerics.step_result import StepResult, StepStats, combine_step_stats
from unbroken.numerics.tally import Tally, checksum, proves, tally


def draw_votes(seed: int, replicas: int = 3, spread: int = 3) -> list[StepStats]:
    """Of two stages with a tied weight. `spread` is the numbers' range, in powers of ten."""
    draw = random.Random(seed)

    def number() -> float:
        return draw.random() * 10.0 ** draw.randint(-spread, spread)

    tied = {"0.weight": number()}
    first = StepStats({}, {}, {"0": number(), "1": 0.0} | tied, True, True, None, without_gradient=("1.bias",))
    last = StepStats({}, {}, {"10": number(), "2": number()} | tied, True, True, None)
    losses = [{2 * i + j: (number() - number(), number()) for j in (0, 1)} for i in range(replicas)]
    return [*[first] * replicas, *(replace(last, losses=own) for own in losses)]


def decide(sent: list[StepStats], seen: list[StepStats], clip_norm: float | None = 1) -> tuple[Tally, StepResult]:
    """What reaches the workers from a coordinator that has `seen` these statistics."""
    checksums = [checksum(stats, clip_norm) for stats in sent]
    decision = tally(seen, checksums, clip_norm), combine_step_stats(1, seen, clip_norm, may_skip=True)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(decision), type=tuple[Tally, StepResult])


@pytest.mark.parametrize("clip_norm", [None, 1, 0.3, math.inf])
@pytest.mark.parametrize("spread", [0, 3, 307])
def test_a_right_result_is_proved(clip_norm: float | None, spread: int) -> None:
    for seed in range(100):
        votes = draw_votes(seed, spread=spread)
        assert proves(*decide(votes, votes, clip_norm))


@pytest.mark.parametrize("cause", [{"finite": False}, {"losses": {8: (1.5e308, 1.0), 9: (1.5e308, 1.0)}}])
def test_so_is_a_step_that_is_rightly_skipped(cause: dict[str, Any]) -> None:
    *others, last = draw_votes(0)
    votes = [*others, replace(last, **cause)]
    counted, result = decide(votes, votes)
    assert result.skipped and proves(counted, result) and not proves(counted, replace(result, skipped=False))


def test_no_other_result_is_proved() -> None:
    counted, result = decide(votes := draw_votes(0), votes)
    changes = {name: math.nextafter(getattr(result, name), 0) for name in ("loss", "count", "grad_norm", "factor")}
    for name, value in (changes | {"skipped": True, "without_gradient": ()}).items():
        assert not proves(counted, replace(result, **{name: value})), name


def test_nor_is_the_result_of_other_votes_than_the_workers_sent() -> None:
    first, last = votes = draw_votes(0, replicas=1)
    loss, count = last.losses[0]
    for seen in (
        [first, replace(last, losses=last.losses | {0: (loss, math.nextafter(count, 0))})],
        [first, replace(last, losses=last.losses | {0: (-loss, count)})],
        [first, replace(last, losses={0: (loss, count)})],
        [first, replace(last, norms=last.norms | {"2": math.nextafter(last.norms["2"], 0)})],
        [first, replace(last, finite=False)],
        [replace(first, without_gradient=()), last],
    ):
        assert not proves(*decide(votes, seen))
    for unfit in ({"fits": False}, {"finite": False}):
        assert not proves(*decide([first, replace(last, **unfit)], votes))
    other_clipping = replace(decide(votes, votes)[0], clip_norm=2.0)
    assert not proves(other_clipping, combine_step_stats(1, votes, 2.0))


def test_a_tally_does_not_grow_with_the_workers() -> None:
    votes = draw_votes(0, replicas=500)
    assert len(msgspec.msgpack.encode(decide(votes, votes)[0])) < 150


def test_a_tally_with_an_infinite_limit_still_proves_after_a_stop_has_stored_it() -> None:
    found, result = decide(votes := draw_votes(1), votes, math.inf)
    assert proves(msgspec.json.decode(msgspec.json.encode(found), type=Tally), result)
