"""Races variants of Unbroken against each other and the ideal, on a machine whose speed comes and goes.

All are started, and all but one are kept stopped. They take turns of two steps, so each sees the same noise. That
compares variants well, but it is no verified run: take shares to quote from desk.py. The word `hosts` in a variant
makes each worker a host of its own, as in `unbroken chaos`.

python benchmarks/race.py desk "--schedule 1f1b" "--schedule zb-v" "PYTHONPATH=build/trees/1a2b3c4/src"
"""

import json
import math
import signal
import statistics
import sys
import tempfile
import time
from argparse import ArgumentParser
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from machine import TUNING, UNBROKEN, commit, family, peak_memory, processor, signal_family, started
from settings import ROOT, Setting, add_setting_flags, chosen_cores, chosen_setting
from timing import Event

from unbroken.observe.trace import breakdown, load_step

_WARM_UP, _TURN = 3, 2


class Plain:
    def __init__(self, stack: ExitStack, setting: Setting, cores: Sequence[int]) -> None:
        words = [sys.executable, str(ROOT / "benchmarks" / "plain.py"), *setting.job_words()]
        self._loops = [stack.enter_context(started(words, [core], TUNING)) for core in cores]
        for loop in self._loops:
            loop.stdout.readline()
        self.turn(1)

    def turn(self, micro_batch: int) -> float:
        """Tokens a second."""
        for loop in self._loops:
            loop.send_signal(signal.SIGCONT)
            print(micro_batch, 1, file=loop.stdin, flush=True)
        rate = sum(float(loop.stdout.readline()) for loop in self._loops)
        for loop in self._loops:
            loop.send_signal(signal.SIGSTOP)
        return rate


class Runner:
    def __init__(self, stack: ExitStack, setting: Setting, cores: Sequence[int], variant: str, turns: int) -> None:
        """A variant is some flags of `run`, and variables for its environment."""
        self._directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-race-"))
        last = _WARM_UP + turns * _TURN
        self._traced = range(_WARM_UP + _TURN, last + 1, _TURN)  # These are never stopped half way.
        command = ["chaos", "--max-faults", "0", "--cold"] if "hosts" in variant.split() else ["run"]
        flags = [word for word in variant.split() if "=" not in word and word != "hosts"]
        words = [*UNBROKEN, *command, *setting.having(f"steps={last + 1}").job_words(), "--json"]
        words += ["--dir", self._directory, "--workers", str(setting.workers), *setting.flags(), "--deadline", "300"]
        words += ["--trace", ",".join(map(str, self._traced)), *flags]
        variables = dict(word.split("=", 1) for word in variant.split() if "=" in word)
        self._process = stack.enter_context(started(words, cores, variables))
        self._layouts: list[Event] = []
        self._spent: Counter[str] = Counter()
        self.rates: list[float] = []
        self._last = [self._next_step() for _ in range(_WARM_UP)][-1]
        self._family = family(self._process.pid)
        self._signal(signal.SIGSTOP)

    def turn(self) -> None:
        before = self._processor_seconds()
        self._signal(signal.SIGCONT)
        steps = [self._next_step() for _ in range(_TURN)]
        self._signal(signal.SIGSTOP)
        self._spent += self._processor_seconds() - before
        self.rates.append(steps[-1]["count"] / (steps[-1]["time"] - steps[-2]["time"]))
        self._last = steps[-1]

    def finish(self, ideals: Sequence[float], first: Sequence[float]) -> Event:
        """`first` has the rates of the first variant, in the same turns."""
        workers = self._layouts[-1]["workers"]
        peak = max(peak_memory(worker["pid"]) for worker in workers)
        self._signal(signal.SIGCONT)
        next(line for line in self._process.stdout if json.loads(line)["event"] == "finished")
        self._process.terminate()  # `chaos` would go on to compute a reference.
        self._process.communicate()
        ratios = [math.log(rate / other) for rate, other in zip(self.rates, first, strict=True)]
        shares = [rate / ideal for rate, ideal in zip(self.rates, ideals, strict=True)]
        steps = [breakdown(load_step(self._directory, step)) for step in self._traced]
        spent = {name: seconds / len(workers) / len(shares) / _TURN for name, seconds in self._spent.items()}
        spent |= {name: statistics.fmean(step[name] for step in steps) for name in steps[0]}
        return {
            "share": round(statistics.harmonic_mean(self.rates) / statistics.fmean(ideals), 3),
            "range": [round(min(shares), 2), round(max(shares), 2)],
            "of_first": round(math.exp(statistics.fmean(ratios)), 4),
            "standard_error": round(statistics.stdev(ratios) / math.sqrt(len(ratios)), 4),
            "ms": {name: round(1000 * seconds) for name, seconds in spent.items()},
            "mib": peak >> 20,
            "hash": self._last["hash"][:4],
            "layouts": len(self._layouts),
            "schedule": self._layouts[-1]["schedule"],
            "pools": Counter(" ".join(map(str, worker["layers"])) for worker in workers),
        }

    def _next_step(self) -> Event:
        for event in map(json.loads, self._process.stdout):
            if event["event"] == "step":
                return event
            self._layouts += [event] if event["event"] == "layout" else []
        sys.exit("A run ended early. Its error is above.")

    def _signal(self, number: int) -> None:
        signal_family(self._process.pid, number)

    def _processor_seconds(self) -> Counter[str]:
        """How long training threads were kept from a core, and how long all other threads had one."""
        seconds: Counter[str] = Counter()
        workers = {str(worker["pid"]) for worker in self._layouts[-1]["workers"]}
        for process in self._family:
            for thread in Path(f"/proc/{process.pid}/task").glob("*"):
                with suppress(OSError):
                    ran, queued, _ = (int(word) / 1e9 for word in (thread / "schedstat").read_text().split())
                    if thread.name in workers:
                        seconds["queued"] += queued
                    else:
                        seconds["threads" if str(process.pid) in workers else "host"] += ran
        return seconds


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    parser.add_argument("variants", nargs="+", help="each some flags of `run`, and NAME=VALUE for its environment")
    parser.add_argument("--turns", type=int, default=10, help="(default: 10)")
    parser.add_argument("--micro-batch", type=int, nargs="+", default=[8], help="to try for the ideal (default: 8)")
    flags = parser.parse_args()
    setting, cores = chosen_setting(flags), chosen_cores(flags)
    rates: dict[int, list[float]] = {size: [] for size in flags.micro_batch}
    with ExitStack() as stack:
        plain = Plain(stack, setting, cores)
        runners = [Runner(stack, setting, cores, variant, flags.turns) for variant in flags.variants]
        for turn in range(flags.turns):
            for size, own in rates.items():
                own.append(plain.turn(size))
            for runner in reversed(runners) if turn % 2 else runners:
                runner.turn()
        about = {"commit": commit(), "processor": processor(), "date": time.strftime("%F %T"), "setting": flags.setting}
        lines = [about | {"plain": {size: round(statistics.fmean(own)) for size, own in rates.items()}}]
        ideals = max(rates.values(), key=sum)
        for variant, runner in zip(flags.variants, runners, strict=True):
            lines.append({"variant": variant} | runner.finish(ideals, runners[0].rates))
    print("\n".join(json.dumps(line, separators=(",", ":")) for line in lines))


if __name__ == "__main__":
    main()
