"""Forks that lose the place of a source: journal/bugs/fork-loses-a-source-s-place.md."""

import pytest

from tests.data.test_mixture_counts import assert_whole_epochs, forked, trained_on
from tests.jobs.counted_mixture import Numbers, counting
from unbroken.data import Mixture

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fork-loses-a-source-s-place.md")

OWN, OTHER = Numbers(range(200)), Numbers(range(200, 400))
LINES = {
    "a new source of equal length": [OWN, Mixture([OTHER, OWN], [1, 1])],
    "a source that returns": [Mixture([OWN, OTHER], [1, 1]), Mixture([OTHER], [1]), Mixture([OWN, OTHER], [1, 1])],
    "one source is left": [Mixture([OWN, OTHER], [1, 1]), OWN],
}


@pytest.mark.parametrize("name", LINES)
def test_no_example_comes_again_within_its_epoch(name: str) -> None:
    used, parent = [], None
    for number, dataset in enumerate(LINES[name]):
        job, first = counting(dataset, steps=4 * number + 4), 4 * number
        parent = forked(parent, job, first) if parent and isinstance(dataset, Mixture) else job
        used += trained_on(parent, after=first)
    assert_whole_epochs(used, [range(200)])
