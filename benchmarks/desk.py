"""`make bench`: the ideal, Unbroken and the peers in alternating runs on the same cores.

python benchmarks/desk.py local-12 --peers ""
python benchmarks/desk.py local-12 --peers torchrun,torchft-flat --schedules dualpipe-v --gemm stock
python benchmarks/desk.py local-12 --peers "" --unbroken "old=31758e7" --unbroken "gpipe=--schedule gpipe"
python benchmarks/desk.py convnet --schedules zbv --unbroken "now=" --unbroken "first=first-version"
python benchmarks/desk.py llama --peers "" --unbroken old=31758e7 --unbroken now= --same-bits

The last line of output has each contender's share of the ideal. The line before it compares the variants of Unbroken.
"""

import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Sequence
from dataclasses import asdict, replace
from pathlib import Path
from statistics import median

from contenders import Contender, Variant, describe, time_once, variant
from goodput import Trial, add_trial_flags, chosen_trial
from ideal import measure_ideal
from machine import choose_gemm, chosen_gemm
from peers.brief import SCHEDULES
from peers.commands import PEERS, Peer, time_layers
from results import add_run, publish, summary


def race_schedules(names: Sequence[str], trial: Trial, layer_seconds: Sequence[float]) -> dict[str, float]:
    """A short run of each. They go by the median step, which a single hiccup does not move."""
    short, medians = replace(trial, warm_up=3, steps=min(trial.steps, 16), slowdown=None), {}
    for name in (name for name in names if SCHEDULES[name].chunks * trial.setting.stages <= len(layer_seconds)):
        if timed := time_once(Peer("torchrun", name), short, layer_seconds, None):
            medians[name] = timed.median_step
            print(f"schedule {name}: {timed.median_step} s a step, last loss {timed.last_loss}", flush=True)
    return medians


def alternate(contenders: Sequence[Contender], trial: Trial, seconds: Sequence[float], flags: Namespace) -> dict:
    runs = {contender.name: {"as": describe(contender)} for contender in contenders}
    ideals, size, failures = [], flags.ideal_micro_batch, 0
    for turn in range(flags.rounds):
        ideal = measure_ideal(trial.setting, trial.cores, flags.ideal_seconds, size)
        ideals, size = [*ideals, ideal.total], ideal.micro_batch
        print(f"round {turn + 1}: the ideal is {ideal.total:,.0f} tokens/s at micro-batch {size}", flush=True)
        first = turn % len(contenders)  # So that nobody always runs just after the same other.
        for contender in [*contenders[first:], *contenders[:first]]:
            if timed := time_once(contender, trial, seconds, ideal.total):
                add_run(runs[contender.name], asdict(timed) | {"round": turn + 1})
                print(
                    f"round {turn + 1}: {contender.name} {timed.share:.1%}, {timed.median_step} s a step",
                    flush=True,
                )
            failures += timed is None
    return {"ideal": ideals, "ideal_micro_batch": size, "gemm": chosen_gemm(), "failures": failures, "runs": runs}


def compare_variants(runs: dict[str, dict]) -> tuple[str, bool]:
    """Each variant's goodput over the first's, round by round, and whether all their runs had the same bits."""
    ours = {name: own for name, own in runs.items() if "bits" in own}
    digests, parts = {digest for own in ours.values() for digest in own["bits"]}, []
    for name in list(ours)[1:]:
        first = next(iter(ours))
        baseline = dict(zip(ours[first]["round"], ours[first]["goodput"], strict=True))
        pairs = zip(ours[name]["round"], ours[name]["goodput"], strict=True)
        if ratios := [goodput / baseline[turn] for turn, goodput in pairs if turn in baseline]:
            parts.append(f"{name} is {median(ratios):.3f} times {first} ({min(ratios):.3f} to {max(ratios):.3f})")
    if len(digests) > 1:
        parts.append("THE BITS DIFFER: " + ", ".join(f"{name} {' '.join(own['bits'])}" for name, own in ours.items()))
    elif digests:
        parts.append(f"the same bits in every step of {sum(len(own['bits']) for own in ours.values())} runs")
    return " | ".join(parts), len(digests) == 1


def add_contender_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--unbroken", action="append", type=variant, metavar='"NAME=[TREE] FLAGS"', help="(default: this tree)")
    add("--peers", type=_names, default=PEERS, help=f"(default: {','.join(PEERS)})")
    add("--no-unbroken", action="store_true", help="run only the peers")
    add("--ideal-micro-batch", type=int, metavar="N", help="if its best size is known (default: search)")
    add("--title", help="of the raw results in results/. Without it, desk.py writes none")


def chosen_contenders(flags: Namespace, schedule: str) -> list[Contender]:
    ours = [] if flags.no_unbroken else flags.unbroken or [Variant("unbroken")]
    return [*ours, *(Peer(name, schedule) for name in flags.peers)]


def _names(text: str) -> list[str]:
    return [name for name in text.split(",") if name]


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_trial_flags(parser)
    add_contender_flags(parser)
    add = parser.add_argument
    add("--rounds", type=int, default=3, help="runs of each (default: 3)")
    add("--schedules", type=_names, default=list(SCHEDULES), help=f"to race for the peers: {','.join(SCHEDULES)}")
    add("--same-bits", action="store_true", help="fail unless all runs of Unbroken have the same losses and hashes")
    flags = parser.parse_args()
    choose_gemm(flags.gemm)
    trial = chosen_trial(flags)
    seconds = time_layers(trial.setting, trial.cores[0]) if flags.peers else []
    racing = len(flags.schedules) > 1 and set(flags.peers) - {"torchft-flat"}
    race = race_schedules(flags.schedules, trial, seconds) if racing else {}
    contenders = chosen_contenders(flags, min(race, key=race.__getitem__, default=flags.schedules[0]))
    record = alternate(contenders, trial, seconds, flags)
    title = flags.title or Path(flags.setting).stem + ("-slowed" if trial.slowdown else "")
    if flags.title:
        publish(title, {"command": sys.argv[1:], "schedules": race} | record)
    runs = record["runs"]
    fewest = min((count for own in runs.values() for count in own.get("trained", [])), default=0)
    notes = f"{record['gemm']} GEMM, at least {fewest:g} workers trained, {record['failures']} runs failed"
    comparison, same_bits = compare_variants(runs)
    print(comparison)
    print(summary(title, record["ideal"], {name: own.get("share", []) for name, own in runs.items()}, notes))
    sys.exit(1 if record["failures"] or (flags.same_bits and not same_bits) else 0)


if __name__ == "__main__":
    main()
