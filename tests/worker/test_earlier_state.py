"""How often a worker copies its state for a stop in a long update."""

import pytest

from unbroken.numerics.data_order import DataOrder
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.earlier_state import steps_between_copies


@pytest.mark.parametrize(("trained_mib", "steps"), [(1000, 1), (1, 32), (0, 32)])
def test_frozen_weights_are_not_copied_in_every_step(trained_mib: int, steps: int) -> None:
    cost = Cost(state=(1000 + 2 * trained_mib) << 20, gradient=trained_mib << 20, sum=0)
    layers, order = (LayerProfile("Block", cost, 0, 0, 0, 0),), DataOrder(1, 1, 1, 0, False)
    assert steps_between_copies(JobProfile(layers, (), order, 9, None, {}, 0, updates_run_job_code=True)) == steps
