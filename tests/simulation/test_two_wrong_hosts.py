"""Wrong updates that the run cannot pin on a machine should pause it. It exits 1 instead, and blames the job."""

from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import happens
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig

pytestmark = [
    pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception, reason="journal/bugs/two-wrong-hosts-end-a-sound-job.md"
    ),
    pytest.mark.parametrize("seed", JITTERS),
]


def two_stages(seed: int, hosts: tuple[int, ...], save_every: int) -> Script:
    script = Script(
        scenario(hosts, Shape(4, False, 6), LayoutConfig(2, 2), cadence=Cadence(save_every), steps=14), seed
    )
    script.declare("miscompute", "kill_stage", "kill_worker")
    return script


def spoil_updates(script: Script, when: Callable[[str, int], bool]) -> None:
    """`when` takes a host and a step. No two mistakes are alike."""
    draw = script.world.random.getrandbits
    script.run.faults.mistake = lambda worker, of, step: of == "update" and when(worker.host, step) and 2 + draw(30)


def expect_no_failure(script: Script) -> None:
    """Any other violation, such as a wrong bit, is no expected failure."""
    try:
        happens(script, script.run.is_over, within=40 * DEADLINE)
    except Violation as violation:
        assert violation.check == "failed"
        pytest.fail(str(violation))


def test_two_of_three_hosts_with_wrong_updates_end_no_sound_job(seed: int) -> None:
    script = two_stages(seed, (0, 1, 1, 1), save_every=2)
    script.until_event(events.Saved)
    spoil_updates(script, lambda host, step: host in ("h1", "h2") and step >= 8)
    expect_no_failure(script)


@pytest.mark.usefixtures("no_room_for_witnesses")
def test_nor_does_one_that_the_run_cannot_spare_in_a_step_that_is_computed_again(seed: int) -> None:
    script = two_stages(seed, (0, 1, 1), save_every=5)
    script.until_event(events.Stepped, step=8)
    spoil_updates(script, lambda host, step: host == "h2" and step == 7)
    script.run.workers["h1-0-0"].kill()
    expect_no_failure(script)
