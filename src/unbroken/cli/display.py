"""Prints a run's events: as JSON, as a live progress bar, or as plain lines if the output is not a terminal."""

import os
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import TextIO

import msgspec

from unbroken import events
from unbroken.cli.streams import lossy

Show = Callable[[msgspec.Struct], None]
Formatter = Callable[[msgspec.Struct], str]


def encode_event(event: msgspec.Struct) -> bytes:
    """One line of JSON. A skipped step has no loss and no gradient, though the stored event has zeros for them.

    An evaluation of several held-out sets takes a line for each.
    """
    if isinstance(event, events.Evaluated):
        return b"\n".join(map(msgspec.json.encode, event.each_set()))
    if isinstance(event, events.Stepped) and event.skipped:
        return msgspec.json.encode(msgspec.to_builtins(event) | {"loss": None, "grad_norm": None})
    return msgspec.json.encode(event)


def format_event(event: msgspec.Struct) -> str:
    """One line of text. Empty for steps, which go to the progress line, and for failures, which are raised."""
    match event:
        case events.Started():
            services = {"etcd": event.etcd, "dashboard": event.dashboard}
            addresses = "".join(f", {name} at {address}" for name, address in services.items() if address)
            return f"started from step {event.from_step}{addresses}"
        case events.LaidOut():
            stages = Counter(worker.stage for worker in event.workers)
            sizes = " + ".join(str(stages[stage]) for stage in sorted(stages))
            workers = f"{sizes} worker{'s' * (len(event.workers) > 1)}"
            return f"layout: {len(stages)} stage{'s' * (len(stages) > 1)}, {workers}, {event.schedule} schedule"
        case events.Evaluated() if event.sets:
            return "\n".join(map(format_event, event.each_set()))
        case events.Evaluated():
            figures = f"{format_loss(event.loss)}  {format_metrics(event.metrics)}"
            return (
                f"evaluated step {event.step}{f' on {event.name}' if event.name else ''}: eval loss {figures.strip()}"
            )
        case events.Saved():
            return f"saved the checkpoint of step {event.step}"
        case events.Evicted():
            return f"evicted {event.worker}: {event.reason}"
        case events.Paused():
            need = f"{event.need} worker{'s' * (event.need > 1)}"
            return f"paused: one pipeline needs {need}, and the run has {event.have}. {event.remedy}"
        case events.Restored():
            return f"restored the checkpoint of step {event.step}" if event.step else "restored the initial weights"
        case events.Finished():
            return f"finished at step {event.step}, hash {event.hash}"
        case events.Warned():
            return f"warning: {event.message}"
    return ""


def format_loss(loss: float | None) -> str:
    return "not finite" if loss is None else f"{loss:.4f}"


def format_metrics(metrics: events.Metrics) -> str:
    return "  ".join(f"{name} {'not finite' if value is None else f'{value:.4g}'}" for name, value in metrics.items())


def format_layers(layers: Sequence[int]) -> str:
    """Ascending layer indices as ranges, such as "0-3, 8"."""
    starts, ends = ([index for index in layers if index + side not in layers] for side in (-1, 1))
    return ", ".join(f"{start}-{end}" if start < end else str(start) for start, end in zip(starts, ends, strict=True))


@contextmanager
def display(as_json: bool, formatter: Formatter = format_event) -> Iterator[Show]:
    """Yields a function that prints an event. From now on, whatever the job prints goes to standard error."""
    out = lossy(os.dup(sys.stdout.fileno()))
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    progress = _ProgressLine(separator="\n" if out.isatty() else "  ")
    if as_json:
        yield lambda event: _print(out, encode_event(event).decode())
    elif out.isatty():
        yield from _live_display(out, progress, formatter)
    else:
        yield lambda event: _print(out, progress.update(event) or formatter(event))


class _ProgressLine:
    """The step, loss, throughput, time left and metrics. Throughput and time are averaged over recent steps."""

    def __init__(self, separator: str) -> None:
        """`separator` goes before the metrics."""
        self._separator = separator
        self.total_steps = 0
        self._recent: deque[events.Stepped] = deque(maxlen=20)

    def update(self, event: msgspec.Struct) -> str:
        """Returns the new line if the event is a step, and otherwise an empty string."""
        if isinstance(event, events.Started):
            self.total_steps = event.steps
        if not isinstance(event, events.Stepped):
            return ""
        self._recent.append(event)
        seconds = max(sum(step.seconds for step in self._recent), 1e-9)
        rate = sum(step.count for step in self._recent) / seconds
        left = timedelta(seconds=round((self.total_steps - event.step) * seconds / len(self._recent)))
        loss = "skipped, not finite" if event.skipped else f"loss {event.loss:.4f}"
        line = f"step {event.step}/{self.total_steps}  {loss}  {rate:,.0f} tokens/s  {left} left"
        return line + self._separator + format_metrics({"grad_norm": event.grad_norm} | event.metrics)


def _live_display(out: TextIO, progress: _ProgressLine, formatter: Formatter) -> Iterator[Show]:
    from rich.console import Console
    from rich.progress import BarColumn, Progress, SpinnerColumn

    console = Console(file=out, markup=False, highlight=False)
    columns = (SpinnerColumn(), BarColumn(20), "{task.description}")
    with Progress(*columns, console=console, redirect_stdout=False, redirect_stderr=False) as bar:
        task = bar.add_task("checking and profiling the job", total=None)

        def show(event: msgspec.Struct) -> None:
            line = progress.update(event)
            if isinstance(event, events.Stepped):
                bar.update(task, description=line, completed=event.step, total=progress.total_steps)
            elif text := formatter(event):
                is_problem = isinstance(event, events.Evicted | events.Paused | events.Warned)
                console.print(text, style="yellow" if is_problem else None)

        yield show


def _print(out: TextIO, line: str) -> None:
    if line:
        out.write(f"{line}\n")
