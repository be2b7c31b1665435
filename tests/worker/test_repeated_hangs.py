import pytest

from unbroken.worker.call_timer import CallTimer

_DEADLINE = 5


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/third-hang-is-noticed-late.md")
def test_a_hang_is_noticed_in_time_after_two_that_ended_by_themselves() -> None:
    timer, ticks = CallTimer(_DEADLINE, None, {}, restarted=False), iter(range(1, 1000))

    def overruns(seconds: int) -> bool:
        for _ in range(10):
            timer.begin_update()
        timer.announce("the optimizer")
        return any([timer.overrun(next(ticks)) for _ in range(seconds + 1)])  # noqa: C419

    assert [overruns(seconds) for seconds in (0, 0, 7, 0, 7)] == [False, False, True, False, True]
    if not overruns(_DEADLINE):
        pytest.fail("the third hang has outlasted the deadline")
