"""A list that is made from a mixture has all its examples."""

from unbroken.data import Mixture


def test_each_example_comes_once() -> None:
    assert sorted(Mixture([range(200), range(200, 220)], [1, 1])) == list(range(220))
