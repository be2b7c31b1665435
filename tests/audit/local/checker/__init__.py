"""Checks a record against the promises, whose numbers are those of PROMISES.md. It uses no code of Unbroken."""

import json
import math
from collections import Counter
from pathlib import Path

from .answers import Answers
from .commands import Commands
from .evictions import Evictions
from .liveness import Liveness
from .record import STARVED, TIMELESS, Reference, job_logs, load
from .recovery import Recovery


class Check(Answers, Recovery, Evictions, Liveness, Commands):
    def unsprung(self) -> list[dict]:
        """The traps that were set in the job's code and never reached. Their episodes tested nothing."""
        ends = [line["t"] for line in self.of["arm"][1:]] + [math.inf]
        return [
            arm
            for arm, end in zip(self.of["arm"], ends, strict=False)
            if not any("place" in f and arm["t"] < f["t"] < end for f in self.faults)
        ]

    def status(self) -> int:
        if (self.lag > STARVED or self.of["error"]) and not any(
            finding["promise"] in TIMELESS for finding in self.findings
        ):
            return 2
        return int(bool(self.findings))

    def run(self) -> "Check":
        for name in (
            "events",
            "racks",
            "updates",
            "examples",
            "store",
            "recovery",
            "old_steps",
            "deadlines",
            "innocents",
            "expectations",
            "exits",
            "calls",
        ):
            getattr(self, f"check_{name}")()
        self.totals.update(
            faults=len(self.faults),
            episodes=len(self.of["episode"]),
            steps=self.top(math.inf),
            seconds=round(self.close - self.zero),
        )
        self.totals["traps that never sprang"] = len(self.unsprung())
        self.findings.sort(key=lambda finding: finding["at"])
        return self


def report(folder: Path) -> int:
    """Prints the verdict on a record, and returns the exit status."""
    reference = Reference(folder / "reference")
    check = Check(load(folder), job_logs(folder / "job"), reference).run()
    shown = Counter()
    for finding in check.findings:
        shown[key := (finding["promise"], finding["episode"], finding["what"][:12])] += 1
        if shown[key] <= 2:
            print(f"BROKEN {finding['promise']} at {finding['at']} s, in {finding['episode']}: {finding['what']}")
    for arm in check.unsprung():
        print(
            f"NOT TESTED at {arm['t'] - check.zero:.2f} s, in {check.last('episode', arm['t']).get('name')}: the "
            f"trap on {arm['host']} never sprang"
        )
    for line in check.of["error"]:
        print(f"The recorder failed, so its record is not complete: {line['what']}")
    summary = {
        "config": check.config,
        "totals": check.totals,
        "delays": check.delays,
        "lag": check.lag,
        "findings": check.findings,
    }
    summary["episodes"] = Counter(line["name"] for line in check.of["episode"])
    (folder / "verdict.json").write_text(json.dumps(summary, indent=1))
    worst = {
        promise: round(max(delay for other, delay in check.delays if other == promise), 2)
        for promise in sorted(dict(check.delays))
    }
    print(
        ", ".join(f"{count} {name}" for name, count in check.totals.items())
        + f". Slowest evictions: {worst}. Longest starvation: {check.lag:.2f} s."
    )
    broken = sorted({finding["promise"] for finding in check.findings}, key=lambda promise: int(promise[1:]))
    starved = f"no verdict: the recorder failed, or was starved for over {STARVED} s. The record is in {folder}."
    print(
        f"Seed {check.config['seed']}: "
        + ["every promise held.", f"broken: {', '.join(broken)}. The record is in {folder}.", starved][check.status()]
    )
    return check.status()
