"""What a host shows of the events that it is told."""

from pathlib import Path

from unbroken.events import Event, Restored, Saved
from unbroken.host.relay import Relay
from unbroken.saves.store import open_store


def test_a_rivals_earlier_saves_are_not_shown_after_later_ones_but_real_steps_back_are(tmp_path: Path) -> None:
    shown: list[Event] = []
    relay = Relay(open_store(str(tmp_path)), shown.append)
    ours, back = Saved(27, 470, "manifest"), Restored(40, 460)
    for event in (ours, Restored(14, 450), Saved(20, 460, "manifest"), back):
        relay.put(event)
    relay.close()
    assert shown == [ours, back]
