"""What a worker that has missed some steps is sent."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from unbroken.comm import messages as m
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.numerics.digests import Digests
from unbroken.numerics.step_result import StepResult
from unbroken.plan.layout import Chunk, Layout


@pytest.mark.parametrize("has_kept_the_tie", [True, False])
def test_a_layer_replays_updates_only_together_with_its_tied_weights(has_kept_the_tie: bool) -> None:
    """Its `after_step` would otherwise read the tied weight of a later step."""
    profile = Shape(4, True, 6).profile(10)
    names, (tie,) = profile.layer_states(), profile.ties
    old, new = (m.StateHashes(step, dict.fromkeys(names, Digests(str(step), str(step)))) for step in (1, 3))
    catch_up = CatchUpTracker(profile)
    for step in (2, 3):
        catch_up.decided(SimpleNamespace(result=StepResult(step, 0.0, 1, 0.0, 1.0, ())))
    logged = tuple((step, name) for step in (2, 3) for name in names if has_kept_the_tie or name != tie.name)
    inventory = m.Inventory(None, None, m.RecentHistory(), None)
    reports = {
        "ahead": SimpleNamespace(state_hashes=new, answer=replace(inventory, logged_updates=logged)),
        "behind": SimpleNamespace(state_hashes=old, answer=inventory),
    }
    layout = Layout((Chunk(0, 4, 0, 1),), (("ahead", "behind"),), ((3, 3),), "1f1b")
    transfers, _ = catch_up.transfers(layout, new, reports, readers=2)
    snapshots = {transfer.layer_state for transfer in transfers if not transfer.updates}
    assert len(transfers) == len(names)
    assert snapshots == (set() if has_kept_the_tie else {tie.name, *map(str, tie.layers)})
