"""A waiting worker touches memory for its first step, and that never raises its peak above what the step needs."""

import mmap
from types import SimpleNamespace
from typing import Any

import psutil
import pytest

from unbroken.worker import warm_pages
from unbroken.worker.warm_pages import WarmPages, worth_warming

MIB = 1 << 20


def _resident() -> int:
    return int(psutil.Process().memory_info().rss)


def _profile(activations: int, state: int) -> Any:
    layers = [SimpleNamespace(activations=activations // 2)] * 2
    return SimpleNamespace(layers=layers, footprint=300 * MIB, layer_states=list, state_bytes=lambda _: state)


@pytest.mark.parametrize(
    ("activations", "state", "memory", "expected"),
    [(100, 10, 4000, 400), (1000, 100, 1700, 500), (100, 1000, 4000, 0), (10, 10, 4000, 0)],
    ids=["all that a stage may need", "half of the room", "a large state", "a small job"],
)
def test_the_pages_fit_beside_any_layers(activations: int, state: int, memory: int, expected: int) -> None:
    assert worth_warming(_profile(activations * MIB, state * MIB), memory * MIB) == expected * MIB


def test_a_task_ends_the_touching_and_the_first_step_ends_it_for_good(monkeypatch: pytest.MonkeyPatch) -> None:
    touched = list[None]()
    monkeypatch.setattr(warm_pages, "_touched_block", lambda: touched.append(None))
    pages = WarmPages(1000 * MIB)
    for blocks in (2, 5):
        pages.grow(lambda blocks=blocks: len(touched) < blocks)
        assert len(touched) == blocks
    pages.begin_step(0)
    pages.grow(lambda: True)
    assert len(touched) == 5


def test_the_pages_go_back_ahead_of_the_first_step_s_growth(monkeypatch: pytest.MonkeyPatch) -> None:
    blocks, used = list[mmap.mmap](), [0]
    pages = WarmPages(320 * MIB)
    vars(pages)["_blocks"] = blocks
    monkeypatch.setattr(warm_pages, "_touched_block", lambda: None)
    monkeypatch.setattr(warm_pages, "_resident_bytes", lambda: used[0] + 16 * MIB * len(blocks))
    pages.grow(lambda: True)
    pages.keep_ahead()
    held = [16 * len(blocks)]
    pages.begin_step(1000 * MIB)
    for used[0] in (0, 64 * MIB, 32 * MIB, 500 * MIB):
        pages.keep_ahead()
        held.append(16 * len(blocks))
    assert held == [320, 192, 128, 128, 0]


def test_a_step_begins_with_no_more_pages_than_its_plan_leaves_room_for(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(warm_pages, "_touched_block", lambda: None)
    monkeypatch.setattr(warm_pages, "_resident_bytes", lambda: 0)
    pages = WarmPages(1000 * MIB)
    pages.grow(lambda: True)
    for spare, blocks in ((64 * MIB, 2), (-1, 0)):
        pages.begin_step(spare)
        assert len(vars(pages)["_blocks"]) == blocks


def test_released_pages_leave_the_process() -> None:
    pages = WarmPages(64 * MIB)
    pages.grow(lambda: True)
    holding = _resident()
    pages.release()
    assert _resident() < holding - 32 * MIB


def test_a_host_that_has_no_memory_to_map_goes_without(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(warm_pages, "_BLOCK", 1 << 60)
    WarmPages(4 << 60).grow(lambda: True)
