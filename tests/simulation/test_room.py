"""A store with room for only five checkpoints goes on saving, in the cases in which a larger store gets a sixth."""

import pytest

from tests.simulation.script import JITTERS, Script, is_grant
from tests.simulation.test_known_issues import checkpoints_in_the_store, with_all_checkpoints_kept
from unbroken import events
from unbroken.checkpoint.store import NoRoom
from unbroken.comm.settings import KEPT
from unbroken.coordinator.effects import Send

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def _saves_on_after_a_refusal(script: Script) -> None:
    files, put, refused = script.run.storage.files, script.run.storage.files.put, list[str]()

    def put_if_it_fits(path: str, data: bytes) -> None:
        if path.startswith("saves/") and len({one.split("/")[1] for one in (path, *files.list("saves"))}) > KEPT + 1:
            refused.append(path)
            raise NoRoom("The store is full.")
        put(path, data)

    files.put = put_if_it_fits
    script.until(lambda: refused)
    for _ in range(KEPT + 1):
        script.until_event(events.Saved)


def test_after_a_late_upload(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (0, 1, 1, 1))
    script.declare("slow_store", "freeze_worker")
    writer = script.run.workers["h1-0-0"]
    script.until_effect(lambda e: isinstance(e, Send) and is_grant(e.message) and writer.name in e.workers)
    script.run.storage.delays[writer.name] = 1.0
    script.wait(0.5)
    writer.freeze()
    script.until(script.evicted)
    script.until_event(events.Saved)
    script.until_event(events.Saved)
    script.until(lambda: checkpoints_in_the_store(script) == KEPT)
    script.until(lambda: checkpoints_in_the_store(script) == KEPT + 1)
    writer.thaw()
    _saves_on_after_a_refusal(script)


def test_while_both_sides_of_a_partition_train(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (1, 1))
    script.declare("partition")
    script.cut(["h0"], ["h1", "etcd"])
    script.run.storage.latency = 0.1
    script.elect(script.run.hosts[1])
    _saves_on_after_a_refusal(script)
