"""`local.py no-faults`: the ideal, Unbroken and the peers in alternating runs on the same cores.

The last line of output has each contender's share of the ideal. The line before it compares the variants of Unbroken.
"""

import sys
from argparse import Namespace
from collections.abc import Sequence
from dataclasses import asdict, replace
from pathlib import Path
from statistics import median

from harness.ideal import measure_ideal
from harness.local.contenders import Contender, Trial, chosen_contenders, describe, time_once
from harness.machine import chosen_gemm
from harness.results import add_run, publish, summary
from harness.settings import chosen_cores, chosen_setting
from harness.timing import Slowdown
from peers.commands import Peer, time_layers
from peers.config import SCHEDULES


def race_schedules(names: Sequence[str], trial: Trial, layer_seconds: Sequence[float]) -> dict[str, float]:
    """Runs the torchrun peer briefly with each schedule. Returns the median steps, which one outlier does not move."""
    short, medians = replace(trial, warm_up=3, steps=min(trial.steps, 16), slowdown=None), {}
    for name in (name for name in names if SCHEDULES[name].chunks * trial.setting.stages <= len(layer_seconds)):
        if timed := time_once(Peer("torchrun", name), short, layer_seconds, None):
            medians[name] = timed.median_step
            print(f"schedule {name}: {timed.median_step} s a step, last loss {timed.last_loss}", flush=True)
    return medians


def alternate(contenders: Sequence[Contender], trial: Trial, seconds: Sequence[float], flags: Namespace) -> dict:
    """In each round, measures the ideal and then runs every contender once. Returns the record of all rounds."""
    runs = {contender.name: {"as": describe(contender)} for contender in contenders}
    ideals, size, failures = [], flags.ideal_micro_batch, 0
    for number in range(flags.rounds):
        ideal = measure_ideal(trial.setting, trial.cores, flags.ideal_seconds, size)
        ideals, size = [*ideals, ideal.total], ideal.micro_batch
        print(f"round {number + 1}: the ideal is {ideal.total:,.0f} tokens/s at micro-batch {size}", flush=True)
        first = number % len(contenders)  # Rotate, so that no contender always runs first.
        for contender in [*contenders[first:], *contenders[:first]]:
            if timed := time_once(contender, trial, seconds, ideal.total):
                add_run(runs[contender.name], asdict(timed) | {"round": number + 1})
                print(
                    f"round {number + 1}: {contender.name} {timed.share:.1%}, {timed.median_step} s a step",
                    flush=True,
                )
            failures += timed is None
    return {"ideal": ideals, "ideal_micro_batch": size, "gemm": chosen_gemm(), "failures": failures, "runs": runs}


def compare_variants(runs: dict[str, dict]) -> tuple[str, bool]:
    """Returns a line with each variant's goodput over the first variant's, and whether all had the same bits."""
    variants = {name: own for name, own in runs.items() if "bits" in own}
    digests, remarks = {digest for own in variants.values() for digest in own["bits"]}, []
    for name in list(variants)[1:]:
        first = next(iter(variants))
        baseline = dict(zip(variants[first]["round"], variants[first]["goodput"], strict=True))
        pairs = zip(variants[name]["round"], variants[name]["goodput"], strict=True)
        if ratios := [goodput / baseline[number] for number, goodput in pairs if number in baseline]:
            remarks.append(f"{name} is {median(ratios):.3f} times {first} ({min(ratios):.3f} to {max(ratios):.3f})")
    if len(digests) > 1:
        remarks.append(
            "THE BITS DIFFER: " + ", ".join(f"{name} {' '.join(own['bits'])}" for name, own in variants.items())
        )
    elif digests:
        remarks.append(f"the same bits in every step of {sum(len(own['bits']) for own in variants.values())} runs")
    return " | ".join(remarks), len(digests) == 1


def main(flags: Namespace) -> int:
    slowdown = Slowdown(flags.slow_after, flags.slow_until, flags.slow_worker) if flags.slow_after else None
    trial = Trial(chosen_setting(flags), chosen_cores(flags), flags.warm_up, flags.steps, slowdown, flags.pinned)
    seconds = time_layers(trial.setting, trial.cores[0]) if flags.peers else []
    racing = len(flags.schedules) > 1 and set(flags.peers) - {"torchft-flat"}
    race = race_schedules(flags.schedules, trial, seconds) if racing else {}
    contenders = chosen_contenders(flags, min(race, key=race.__getitem__, default=flags.schedules[0]))
    record = alternate(contenders, trial, seconds, flags)
    title = flags.title or Path(flags.setting).stem + ("-slowed" if trial.slowdown else "")
    publish(flags.setting, flags.title, {"command": sys.argv[1:], "schedules": race} | record)
    runs = record["runs"]
    fewest = min((count for own in runs.values() for count in own.get("trained", [])), default=0)
    notes = f"{record['gemm']} GEMM, at least {fewest:g} workers trained, {record['failures']} runs failed"
    comparison, same_bits = compare_variants(runs)
    print(comparison)
    print(summary(title, record["ideal"], {name: own.get("share", []) for name, own in runs.items()}, notes))
    return 1 if record["failures"] or (flags.same_bits and not same_bits) else 0
