"""A host's connection to a live coordinator is reset."""

import pytest

from tests.simulation.relayed.test_newcomers import _training
from tests.simulation.script import JITTERS
from tests.simulation.world import DEADLINE


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("then_rejects", [False, True])
def test_it_causes_no_election(then_rejects: bool, seed: int) -> None:
    script = _training((1, 1, 1, 1), seed)
    host = script.run.hosts[-1]
    host.rejects = then_rejects
    for line in list(host._sockets.lines):
        line.reset()
    script.wait(2 * DEADLINE)
    if len(script.run.leaders) > 1:
        pytest.fail("a live coordinator was replaced")
    assert not script.evicted()
