"""An emergency checkpoint may end a pass, but never an update."""

import pytest

from unbroken.comm.messages import SequenceNumber
from unbroken.worker.protocol import Apply, Compute
from unbroken.worker.state_access import StateAccess, TaskSpoilt


def test_a_reader_that_comes_too_late_for_a_pass_does_not_end_the_update() -> None:
    access, seq = StateAccess(), SequenceNumber(1, 2)
    with access.running(Apply(seq, None)):
        access.end_the_task()
        assert not access.is_reader_s_call()
    with access.running(Compute(seq, rescale=False)), pytest.raises(TaskSpoilt):
        access.end_the_task()
        access.is_reader_s_call()
