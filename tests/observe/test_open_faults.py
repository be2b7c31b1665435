"""Small faults of the dashboard that are still open."""

from msgspec.structs import replace

from tests.observe.test_true_reports import LAYOUT, step, view_of
from tests.support.open_bugs import expect, open_bug
from unbroken import events

pytestmark = open_bug("small-faults-of-the-dashboard")


def test_the_end_of_a_pause_has_a_row_even_if_a_step_is_reported_before_the_layout() -> None:
    view = view_of(step(1), events.Paused(102, 0, 1), step(2, 110), replace(LAYOUT, time=110, generation=2), step=2)
    expect(view.notes[0].kind != "paused", "the latest event is still the pause")


def test_the_evaluation_before_the_first_step_is_drawn() -> None:
    view = view_of(events.Evaluated(100, 0, 7.0, 8), step(1), step(2), step=2)
    assert view.eval_loss == 7
    expect(any(point.eval_loss == 7 for point in view.overall), "no point of the chart has it")


def test_one_worker_is_no_plural() -> None:
    (text,) = (note.text for note in view_of(step(1), step=1).notes if note.kind == "layout")
    expect("1 workers" not in text, text)
