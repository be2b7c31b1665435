"""Holds a record to the promises: python -m tests.final_audit.check RECORD.json.xz. Exits 1 if one was broken."""

import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from . import liveness, safety
from .record import Run, load


def complete(run: Run) -> Iterator[str]:
    """The audit itself worked: a recorder that broke or saw nothing would pass everything."""
    yield from (f"{row['machine']}: {row['message']}" for row in run.rows("trouble"))
    done = {row["machine"] for row in run.rows("done")}
    yield from (f"{name} did not reach the end" for name in run.named("host", "store", "alone") if name not in done)
    if run.blows and run.saved(max(blow.t for blow in run.blows)) == run.steps:
        yield "the run finished before the faults did"
    if len(run.rows("save")) < len(run.news["saved"]) / 2:
        yield "most saves were not read back"
    relays = any(answer["said"]["relays"] for answer in run.rows("answer", "status") if not answer["status"])
    if run.named("host") and relays != bool(run.rows("boot")[0]["flags"]):
        yield "relays were to be used with --fan-in, and only then"


CHECKS = (
    complete,
    *(safety.same_bits, safety.same_weights, safety.once_an_epoch, safety.whole_saves, safety.room_for_four),
    *(safety.never_older, safety.no_gaps, safety.readers, safety.exit_statuses, safety.stop_saves),
    *(liveness.evictions, liveness.innocents, liveness.progress, liveness.goes_round, liveness.restores),
    *(liveness.pauses, liveness.returns, liveness.saves_go_on),
)


def main(path: Path) -> int:
    broken = 0
    for name, packed in load(path).items():
        run = Run(**packed)
        waits = [told - blow.t for blow, _, told, due in liveness.waits(run) if due - blow.t < 5.3]
        print(f"{name}: {len(run.hosts)} hosts, {run.steps} steps, {len(run.rows('save'))} saves read back")
        print(f"  faults, by machine: {dict(Counter(blow.what for blow in run.blows))}")
        print(f"  events: { ({kind: len(news) for kind, news in run.news.items()}) }")
        print(f"  {len(waits)} evictions held to the plain deadline; the longest took {max(waits, default=0):.2f} s")
        for check in CHECKS:
            findings = list(check(run))
            broken += len(findings)
            if findings:
                print(f"  BROKEN {check.__name__} ({len(findings)})", *findings[:8], sep="\n    ")
    print("Every promise was kept." if not broken else f"{broken} findings.")
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
