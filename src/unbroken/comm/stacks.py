"""Looks at what another thread is doing."""

import gc
import sys
from types import FrameType


def stack_of(thread: int) -> list[FrameType]:
    """The innermost frame comes first.

    Python 3.11 may collect garbage as it makes a frame's object. A finaliser then lets the thread go on and free that
    frame, and the walk reads freed memory. So the collector is held off.
    """
    thresholds, frames = gc.get_threshold(), []
    gc.set_threshold(0)
    try:
        frame = sys._current_frames().get(thread)
        while frame:
            frames.append(frame)
            frame = frame.f_back
    finally:
        gc.set_threshold(*thresholds)
    return frames
