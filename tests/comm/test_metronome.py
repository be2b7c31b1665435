"""Periodic messages fall on the wall clock's beats, and no jump of that clock delays one."""

import time

import pytest

from unbroken.comm.metronome import Metronome


@pytest.mark.parametrize(("wall", "wait"), [(1000.1, 0.4), (1000.499, 0.501), (7.3, 0.2), (1e9 + 0.25, 0.25)])
def test_the_next_beat_is_the_wall_clock_s(wall: float, wait: float, monkeypatch: pytest.MonkeyPatch) -> None:
    clock = Metronome(5)
    clock.read()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: wall)
        now = clock.read()
    assert clock.next_beat(0.5) - now == pytest.approx(wait, abs=1e-5)
    assert clock.seconds_until(now + wait) < wait and clock.seconds_until(now) == 0
