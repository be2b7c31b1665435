"""`local.py time-lost`: the time lost to each kind of fault, from one verified run of `unbroken chaos`.

Faults come in pairs, as close together as their costs can be told apart: one host fails, then another, and then both
return. `--kinds none` injects nothing, and reports the noise of the measure.
"""

import json
import math
import sys
import tempfile
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import cycle, islice, pairwise
from pathlib import Path
from statistics import median

import msgspec
from msgspec.structs import replace

from harness.machine import UNBROKEN, commit, log_file, processor
from harness.results import json_line
from harness.settings import DEADLINE, chosen_cores, chosen_setting
from harness.timing import Event, first_reports, run_trainer
from unbroken import events
from unbroken.chaos.analysis import CompletedStep, Timeline, join_times
from unbroken.chaos.faults import FAULT_LOG, Fault, InjectedFault, Kind

_FORCES_RESTORE = ("stage", "power")
"""Kinds of fault that lose every copy of some layers, so that the run restores a checkpoint."""


def spaced(kinds: Sequence[Kind], step: float) -> Iterator[Fault]:
    """Yields faults endlessly. Their spacing is no multiple of `step` (seconds), so they hit every phase of a step."""
    at, directions = 4 * step, cycle(("both", "out", "both", "in"))
    for number, kind in enumerate(cycle(kinds)):
        if kind in _FORCES_RESTORE:
            yield Fault(at, kind, seconds=2, stage=number)
            at += 12 + 10 * step
            continue
        apart = 3.9 * step + {"coordinator": 2.0, "freeze": 1.0, "cut": 1.0}.get(kind, 0.4)
        away = max(apart - step, DEADLINE + 1 if kind in ("freeze", "cut") else 0)
        yield Fault(at, kind, seconds=apart + away, direction=next(directions))
        yield Fault(at + apart, kind, seconds=away, direction=next(directions))
        at += apart + away + 6.3 * step + 1.5


def lost_by_kind(printed: Sequence[Event], injected: Sequence[InjectedFault]) -> dict[str, list[float]]:
    """The seconds lost, by kind of fault. Of overlapping faults or returns, the first is charged the whole loss.

    A star marks a fault that also hit the coordinator.
    """
    layouts = [msgspec.convert(event, events.LaidOut) for event in printed if event["event"] == "layout"]
    names = dict.fromkeys(join_times(layouts), "return")
    names |= {
        s.time: s.kind + "*" * (s.coordinator and s.kind not in ("coordinator", *_FORCES_RESTORE)) for s in injected
    }
    lost = defaultdict(list)
    losses = printed[-1]["losses"]
    for loss, until in zip(losses, [*(loss["time"] for loss in losses), math.inf][1:], strict=True):
        first, *others = [name for time, name in sorted(names.items()) if loss["time"] <= time < until] or ["return"]
        lost["+".join([first, *(name for name in others if name != "return")])].append(round(loss["seconds"], 2))
    return lost


def moving_again(ends: Sequence[float], injected: Sequence[InjectedFault]) -> dict[str, list[float]]:
    """Seconds from the hosts' return to the end of the next step, whether that step is new or repeated."""
    waits = defaultdict(list)
    for fault in (fault for fault in injected if fault.kind in _FORCES_RESTORE and fault.until):
        waits[fault.kind] += [round(end - fault.until, 1) for end in ends if end > fault.until][:1]
    return waits


def pauses_for_joins(printed: Sequence[Event], ends: Sequence[float]) -> list[float]:
    """Seconds from the last step to each layout that admitted hosts. Unlike time lost, this needs no baseline."""
    layouts = [msgspec.convert(event, events.LaidOut) for event in printed if event["event"] == "layout"]
    return [round(time - max(end for end in ends if end <= time), 2) for time in join_times(layouts) if time > ends[0]]


def handovers(printed: Sequence[Event]) -> list[bool]:
    """For each new coordinator, whether it kept the work of the step that was under way."""
    layouts = [event for event in printed if event["event"] == "layout"]
    return [new["repaired"] for old, new in pairwise(layouts) if old["coordinator"] != new["coordinator"]]


def noise(steps: Sequence[Event], hosts: int) -> list[float]:
    """The measure's noise: the time lost that it reports at every eighth step of a run without faults."""
    timeline = Timeline((CompletedStep(step["time"], step["step"], step["count"]) for step in steps), (), hosts)
    return [round(loss.seconds, 2) for loss in timeline.time_lost(step["time"] + 0.01 for step in steps[12:-8:8])]


def main(flags: Namespace) -> int:
    endless = spaced(flags.kinds, flags.step)
    faults = [replace(fault, coordinator=flags.coordinator) for fault in islice(endless, flags.count)]
    stopped = sum(12 for fault in faults if fault.kind in _FORCES_RESTORE)
    setting = chosen_setting(flags).with_arguments(
        f"steps={round(max(0, faults[-1].at - stopped) / flags.step / 1.08) + 12}"
    )
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as scratch:
        written, directory = Path(scratch, "faults.jsonl"), Path(scratch, "run")
        written.write_bytes(msgspec.json.Encoder().encode_lines([fault for fault in faults if fault.kind != "none"]))
        argv = [*UNBROKEN, "chaos", *setting.job_args(), *setting.flags(), "--json", *flags.flag]
        argv += ["--workers", str(setting.workers), "--dir", str(directory), "--faults", str(written)]
        run_log = run_trainer(argv, chosen_cores(flags), {})
        injected = msgspec.json.Decoder(InjectedFault).decode_lines((directory / FAULT_LOG).read_bytes())
    with log_file(f"time-lost-{'-'.join(flags.kinds)}-{run_log.start:.0f}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in run_log.events)
    report, steps = run_log.events[-1], first_reports(run_log.events)
    ends = sorted(event["time"] for event in run_log.events if event["event"] == "step")
    record = {"commit": commit(), "processor": processor(), "command": sys.argv[1:], "steps": len(steps)}
    record["median_step"] = round(median(b["time"] - a["time"] for a, b in pairwise(steps)), 2)
    record["violations"] = [text for finding in report["findings"] for text in finding["violations"]]
    record |= {"lost": lost_by_kind(run_log.events, injected), "moving_again": moving_again(ends, injected)}
    record["pauses_for_joins"] = [] if stopped else pauses_for_joins(run_log.events, ends)
    record["repaired_by_successors"] = handovers(run_log.events)
    record |= {} if injected else {"goodput": round(report["goodput"]), "noise": noise(steps, setting.workers)}
    print(json_line(record))
    return run_log.status
