"""Shows a run's events: as JSON, as a live progress bar, or as plain lines when there is no terminal."""

import os
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import TextIO

import msgspec

from unbroken import events

Show = Callable[[msgspec.Struct], None]
Describe = Callable[[msgspec.Struct], str]


@contextmanager
def display(as_json: bool, words: Describe | None = None) -> Iterator[Show]:
    """Takes over standard output. Whatever a job prints goes to standard error from now on."""
    out = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    pace, words = _Pace(), words or describe
    if as_json:
        yield lambda event: _print(out, msgspec.json.encode(event).decode())
    elif out.isatty():
        with _live(out, pace, words) as show:
            yield show
    else:
        yield lambda event: _print(out, pace.take(event) or words(event))


def describe(event: msgspec.Struct) -> str:
    """Empty for events that are shown in another way."""
    match event:
        case events.Started():
            places = {"etcd": event.etcd, "dashboard": event.dashboard}
            return f"started from step {event.from_step}" + "".join(f", {n} at {at}" for n, at in places.items() if at)
        case events.LaidOut():
            pools = Counter(worker.stage for worker in event.workers)
            sizes = " + ".join(str(pools[stage]) for stage in sorted(pools))
            return f"layout: {len(pools)} stage{'s' * (len(pools) > 1)} of {sizes} workers, {event.schedule}"
        case events.Evaluated():
            loss = "not finite" if event.loss is None else f"{event.loss:.4f}"
            return f"evaluated step {event.step}: held-out loss {loss}"
        case events.Saved():
            return f"saved step {event.step}"
        case events.Evicted():
            return f"evicted {event.worker}: {event.reason}"
        case events.Paused():
            return f"paused: one pipeline needs {event.need} workers, and there are {event.have}"
        case events.Restored():
            return f"restored step {event.step}"
        case events.Finished():
            return f"finished at step {event.step}, hash {event.hash}"
        case events.Warned():
            return f"warning: {event.message}"
    return ""


class _Pace:
    """Throughput and time left, over the last few steps."""

    def __init__(self) -> None:
        self.steps = 0
        self._recent: deque[events.Stepped] = deque(maxlen=20)

    def take(self, event: msgspec.Struct) -> str:
        """The progress line, if this is a step."""
        if isinstance(event, events.Started):
            self.steps = event.steps
        if not isinstance(event, events.Stepped):
            return ""
        self._recent.append(event)
        seconds = max(sum(step.seconds for step in self._recent), 1e-9)
        rate = sum(step.count for step in self._recent) / seconds
        left = timedelta(seconds=round((self.steps - event.step) * seconds / len(self._recent)))
        return f"step {event.step}/{self.steps}  loss {event.loss:.4f}  {rate:,.0f} tokens/s  {left} left"


@contextmanager
def _live(out: TextIO, pace: _Pace, words: Describe) -> Iterator[Show]:
    from rich.console import Console
    from rich.progress import BarColumn, Progress, SpinnerColumn

    console = Console(file=out, markup=False, highlight=False)
    columns = (SpinnerColumn(), BarColumn(20), "{task.description}")
    with Progress(*columns, console=console, redirect_stdout=False, redirect_stderr=False) as progress:
        task = progress.add_task("measuring the layers", total=None)

        def show(event: msgspec.Struct) -> None:
            line = pace.take(event)
            if isinstance(event, events.Stepped):
                progress.update(task, description=line, completed=event.step, total=pace.steps)
            elif text := words(event):
                trouble = isinstance(event, events.Evicted | events.Paused | events.Warned)
                console.print(text, style="yellow" if trouble else None)

        yield show


def _print(out: TextIO, line: str) -> None:
    if line:
        with suppress(OSError):  # Training goes on when its reader has gone.
            print(line, file=out, flush=True)
