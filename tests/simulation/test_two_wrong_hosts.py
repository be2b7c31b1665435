"""Wrong updates that the run cannot pin on a machine pause it, and are not blamed on the job."""

from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import happens
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def two_stages(seed: int, hosts: tuple[int, ...], save_every: int) -> Script:
    script = Script(
        scenario(hosts, Shape(4, False, 6), LayoutConfig(2, 2), cadence=Cadence(save_every), steps=14), seed
    )
    script.declare("miscompute", "kill_stage", "kill_worker")
    return script


def spoil_updates(script: Script, when: Callable[[str, int], bool], is_steady: bool = False) -> None:
    """`when` takes a host and a step. Unless it `is_steady`, no two mistakes are alike."""
    draw = abs if is_steady else script.world.random.getrandbits
    script.run.faults.mistake = lambda worker, of, step: of == "update" and when(worker.host, step) and 2 + draw(30)


def pauses_until_hosts_join(script: Script, count: int) -> None:
    assert not happens(script, script.run.is_over, within=40 * DEADLINE) and script.leader.machine.commit.paused
    for _ in range(count):
        script.run.add_host(1)
    script.finish()


def test_two_of_three_hosts_with_wrong_updates_end_no_sound_job(seed: int) -> None:
    script = two_stages(seed, (0, 1, 1, 1), save_every=2)
    script.until_event(events.Saved)
    spoil_updates(script, lambda host, step: host in ("h1", "h2") and step >= 8)
    pauses_until_hosts_join(script, 2)


@pytest.mark.usefixtures("no_room_for_witnesses")
@pytest.mark.parametrize("is_steady", [False, True])
def test_nor_does_one_that_the_run_cannot_spare_in_a_step_that_is_computed_again(seed: int, is_steady: bool) -> None:
    script = two_stages(seed, (0, 1, 1), save_every=5)
    script.until_event(events.Stepped, step=8)
    spoil_updates(script, lambda host, step: host == "h2" and step == 7, is_steady)
    script.run.workers["h1-0-0"].kill()
    pauses_until_hosts_join(script, 1)
