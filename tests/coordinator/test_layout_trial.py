"""A layout that was adopted for its predicted speed stays only if it does not measure slower."""

import random

import pytest

from tests.coordinator.test_layer_drift import train

FIRST_CUTS = (0, 4, 8)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("unforeseen", "goes_back"), [(1.0, False), (1.6, True)])
def test_a_new_layout_that_measures_slower_is_undone_and_not_tried_again(
    unforeseen: float, goes_back: bool, seed: int
) -> None:
    """Layer 0 becomes costlier at step 20, which calls for other cuts. Their steps take `unforeseen` times as long."""
    draw = random.Random(seed)
    drift = [draw.uniform(0.8, 1.25) for _ in range(101)]
    balancer, changes = train(
        4,
        2,
        8,
        lambda step, _, layer: drift[step] * (3 if step >= 20 and layer == 0 else 1),
        stretch=lambda layout: 1 if layout.cuts == FIRST_CUTS else unforeseen,
    )
    assert len(changes) == 1 + goes_back and max(changes) < 30
    assert balancer.layout and (balancer.layout.cuts == FIRST_CUTS) == goes_back
