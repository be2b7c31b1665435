"""Time lost to each kind of fault: one verified `unbroken chaos` in which they fall as close as can be told apart.

python benchmarks/strikes.py desk --kinds crash,freeze --count 16 --step 1.1 --against runs/calm

Faults come in pairs: a host is struck, then another, and then both return. Flags that are not ours go to `chaos`.
`--kinds none` strikes nothing, and gives the noise in such figures.
"""

import json
import math
import sys
import tempfile
from argparse import ArgumentParser
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import cycle, islice, pairwise
from pathlib import Path
from statistics import median

import msgspec
from machine import commit, log_file, processor
from msgspec.structs import replace
from settings import DEADLINE, add_setting_flags, chosen_cores, chosen_setting
from timing import Event, first_reports, watch

from unbroken import events
from unbroken.chaos.analysis import Step, Timeline, returns_in
from unbroken.chaos.faults import Fault, Kind
from unbroken.chaos.log import FAULT_LOG, Strike, decode_log

_WHOLESALE = ("stage", "power")


def spaced(kinds: Sequence[Kind], step: float) -> Iterator[Fault]:
    """Endless. The spacing is no multiple of a step, so faults fall in all parts of one."""
    at, directions = 4 * step, cycle(("both", "out", "both", "in"))
    for turn, kind in enumerate(cycle(kinds)):
        if kind in _WHOLESALE:
            yield Fault(at, kind, seconds=2, stage=turn)
            at += 12 + 10 * step
            continue
        apart = 3.9 * step + {"coordinator": 2.0, "freeze": 1.0, "cut": 1.0}.get(kind, 0.4)
        away = max(apart - step, DEADLINE + 1 if kind in ("freeze", "cut") else 0)
        yield Fault(at, kind, seconds=apart + away, direction=next(directions))
        yield Fault(at + apart, kind, seconds=away, direction=next(directions))
        at += apart + away + 6.3 * step + 1.5


def by_first_upset(heard: Sequence[Event], strikes: Sequence[Strike]) -> dict[str, list[float]]:
    """Where upsets overlap, the first bears the whole loss. A star marks a fault that took the coordinator too."""
    layouts = [msgspec.convert(event, events.LaidOut) for event in heard if event["event"] == "layout"]
    names = dict.fromkeys(returns_in(layouts), "return")
    names |= {s.time: s.kind + "*" * (s.coordinator and s.kind not in ("coordinator", *_WHOLESALE)) for s in strikes}
    lost = defaultdict(list)
    losses = heard[-1]["losses"]
    for loss, until in zip(losses, [*(loss["time"] for loss in losses), math.inf][1:], strict=True):
        first, *others = [name for time, name in sorted(names.items()) if loss["time"] <= time < until] or ["return"]
        lost["+".join([first, *(name for name in others if name != "return")])].append(round(loss["seconds"], 2))
    return lost


def moving_again(ends: Sequence[float], strikes: Sequence[Strike]) -> dict[str, list[float]]:
    """Seconds from the hosts' return to the next step, be it new or one that is done again."""
    waits = defaultdict(list)
    for strike in (strike for strike in strikes if strike.kind in _WHOLESALE and strike.until):
        waits[strike.kind] += [round(end - strike.until, 1) for end in ends if end > strike.until][:1]
    return waits


def halts_for_joins(heard: Sequence[Event], ends: Sequence[float]) -> list[float]:
    """Seconds from the last step to each layout that took hosts in. Unlike a loss, it needs no guess at the pace."""
    layouts = [msgspec.convert(event, events.LaidOut) for event in heard if event["event"] == "layout"]
    return [round(time - max(end for end in ends if end <= time), 2) for time in returns_in(layouts) if time > ends[0]]


def handovers(heard: Sequence[Event]) -> list[bool]:
    """For each new coordinator, whether it kept the work of the step that was under way."""
    layouts = [event for event in heard if event["event"] == "layout"]
    return [new["repaired"] for old, new in pairwise(layouts) if old["coordinator"] != new["coordinator"]]


def noise(steps: Sequence[Event], hosts: int) -> list[float]:
    """What a return would have been found to cost at every eighth step of a run that had no fault."""
    timeline = Timeline((Step(step["time"], step["step"], step["count"]) for step in steps), (), hosts)
    return [round(loss.seconds, 2) for loss in timeline.losses(step["time"] + 0.01 for step in steps[12:-8:8])]


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    add_setting_flags(parser)
    parser.add_argument("--kinds", type=lambda text: text.split(","), required=True, help="taken in turns")
    parser.add_argument("--count", type=int, default=30, help="faults in all (default: 30)")
    parser.add_argument("--step", type=float, required=True, help="seconds that a calm step takes")
    parser.add_argument("--coordinator", action="store_true", help="each fault strikes the coordinator's host")
    flags, others = parser.parse_known_args()
    endless = spaced(flags.kinds, flags.step)
    faults = [replace(fault, coordinator=flags.coordinator) for fault in islice(endless, flags.count)]
    stopped = sum(12 for fault in faults if fault.kind in _WHOLESALE)
    setting = chosen_setting(flags).having(f"steps={round(max(0, faults[-1].at - stopped) / flags.step / 1.08) + 12}")
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as scratch:
        written, directory = Path(scratch, "faults.jsonl"), Path(scratch, "run")
        written.write_bytes(msgspec.json.Encoder().encode_lines([fault for fault in faults if fault.kind != "none"]))
        words = [sys.executable, "-m", "unbroken", "chaos", *setting.job_words(), *setting.flags(), "--json", *others]
        words += ["--workers", str(setting.workers), "--dir", str(directory), "--faults", str(written)]
        watched = watch(words, chosen_cores(flags), {})
        strikes = decode_log((directory / FAULT_LOG).read_bytes())
    with log_file(f"strikes-{'-'.join(flags.kinds)}-{watched.start:.0f}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in watched.events)
    verdict, steps = watched.events[-1], first_reports(watched.events)
    ends = sorted(event["time"] for event in watched.events if event["event"] == "step")
    record = {"commit": commit(), "processor": processor(), "command": sys.argv[1:], "steps": len(steps)}
    record["median_step"] = round(median(b["time"] - a["time"] for a, b in pairwise(steps)), 2)
    record["violations"] = [text for finding in verdict["findings"] for text in finding["violations"]]
    record |= {"lost": by_first_upset(watched.events, strikes), "moving_again": moving_again(ends, strikes)}
    record["halts_for_joins"] = [] if stopped else halts_for_joins(watched.events, ends)
    record["repaired_by_successors"] = handovers(watched.events)
    record |= {} if strikes else {"goodput": round(verdict["goodput"]), "noise": noise(steps, setting.workers)}
    print(json.dumps(record, separators=(",", ":")))
    sys.exit(watched.status)


if __name__ == "__main__":
    main()
