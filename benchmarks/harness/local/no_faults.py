"""`local.py no-faults`: the ideal, Unbroken and the peers in alternating runs on the same cores.

The last line of output has each contender's share of the ideal. The line before it compares the variants of Unbroken.
"""

import sys
from argparse import Namespace
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path
from statistics import median
from typing import TypeVar

from harness.ideal import measure_ideal
from harness.local.contenders import Contender, Trial, chosen_contenders, describe, time_once
from harness.machine import BUSY_LOOP, chosen_gemm, started
from harness.results import add_run, publish, summary
from harness.settings import chosen_cores, chosen_setting
from harness.timing import Slowdown, Timing
from peers.commands import Peer, time_layers
from peers.config import SCHEDULES

_BESIDE = " beside "
T = TypeVar("T")
Runner = Callable[[Contender, Trial], Timing | None]


def race_schedules(names: Sequence[str], trial: Trial, layer_seconds: Sequence[float]) -> dict[str, float]:
    """Runs the torchrun peer briefly with each schedule. Returns the median steps, which one outlier does not move."""
    short, medians = replace(trial, warm_up=3, steps=min(trial.steps, 16), slowdown=None), {}
    for name in (name for name in names if SCHEDULES[name].chunks * trial.setting.stages <= len(layer_seconds)):
        if timed := time_once(Peer("torchrun", name), short, layer_seconds, None):
            medians[name] = timed.median_step
            print(f"schedule {name}: {timed.median_step} s a step, last loss {timed.last_loss}", flush=True)
    return medians


def alternate(contenders: Sequence[Contender], trial: Trial, seconds: Sequence[float], flags: Namespace) -> dict:
    """In each round, measures the ideal and then runs every contender. Returns the record of all rounds."""
    runs: dict[str, dict] = {}
    ideals, size, failures = [], flags.ideal_micro_batch, 0
    for number in range(flags.first_round, flags.first_round + flags.rounds):
        ideal = measure_ideal(trial.setting, [*trial.cores, *flags.beside], flags.ideal_seconds, size)
        total, size = round(ideal.total * len(trial.cores) / len(ideal.per_core), 1), ideal.micro_batch
        ideals.append(total)
        print(f"round {number}: the ideal is {total:,.0f} tokens/s at micro-batch {size}", flush=True)
        run = partial(time_once, layer_seconds=seconds, ideal=total)
        if flags.beside:
            results = _in_pairs(contenders, run, [trial, replace(trial, cores=flags.beside)], number)
        else:
            results = ((each.name, each, run(each, trial)) for each in _rotated(contenders, number))
        for name, contender, timed in results:
            columns = runs.setdefault(name, {"as": describe(contender)})
            if timed:
                add_run(columns, asdict(timed) | {"round": number})
                print(f"round {number}: {name} {timed.share:.1%}, {timed.median_step} s a step", flush=True)
            failures += timed is None
    return {"ideal": ideals, "ideal_micro_batch": size, "gemm": chosen_gemm(), "failures": failures, "runs": runs}


def _rotated(items: Sequence[T], number: int) -> list[T]:
    """The order in round `number`, so that none always comes first."""
    first = (number - 1) % len(items)
    return [*items[first:], *items[:first]]


def _in_pairs(
    contenders: Sequence[Contender], run: Runner, trials: Sequence[Trial], number: int
) -> Iterator[tuple[str, Contender, Timing | None]]:
    """Runs the first contender at the same time as each of the others. Yields the name of each run too."""
    first, *others = contenders
    for other in _rotated(others, number):
        names, pair = (first.name + _BESIDE + other.name, other.name), (first, other)
        yield from zip(names, pair, _together(pair, run, _rotated(trials, number)), strict=True)


def _together(pair: Sequence[Contender], run: Runner, trials: Sequence[Trial]) -> list[Timing | None]:
    """The cores of the run that ends first are kept busy, since idle cores would make the other run faster."""
    with ThreadPoolExecutor() as threads, ExitStack() as busy:
        futures = {threads.submit(run, each, trial): trial for each, trial in zip(pair, trials, strict=True)}
        for core in futures[next(as_completed(futures))].cores:
            busy.enter_context(started(BUSY_LOOP, [core], {}))
        return [future.result() for future in futures]


def compare_variants(runs: dict[str, dict]) -> tuple[str, bool]:
    """Returns a line with the ratios of goodputs, and whether all variants had the same bits.

    A run is compared with the one that it ran beside. Otherwise a variant is compared with the first variant.
    """
    variants = {name: own for name, own in runs.items() if "bits" in own}
    digests, remarks = {digest for own in variants.values() for digest in own["bits"]}, []
    side_by_side = {name: name.partition(_BESIDE)[2] for name in runs if _BESIDE in name}
    for name, other in (side_by_side or dict.fromkeys(list(variants)[1:], next(iter(variants), ""))).items():
        own, baseline = _goodputs(runs[name]), _goodputs(runs[other])
        if ratios := [goodput / baseline[number] for number, goodput in own.items() if number in baseline]:
            spread = f"{min(ratios):.3f} to {max(ratios):.3f}"
            remarks.append(f"{name.partition(_BESIDE)[0]} is {median(ratios):.3f} times {other} ({spread})")
    if len(digests) > 1:
        remarks.append(
            "THE BITS DIFFER: " + ", ".join(f"{name} {' '.join(own['bits'])}" for name, own in variants.items())
        )
    elif digests:
        remarks.append(f"the same bits in every step of {sum(len(own['bits']) for own in variants.values())} runs")
    return " | ".join(remarks), len(digests) == 1


def _goodputs(columns: dict[str, list]) -> dict[int, float]:
    """By round."""
    return dict(zip(columns.get("round", ()), columns.get("goodput", ()), strict=True))


def main(flags: Namespace) -> int:
    slowdown = Slowdown(flags.slow_after, flags.slow_until, flags.slow_worker) if flags.slow_after else None
    trial = Trial(chosen_setting(flags), chosen_cores(flags), flags.warm_up, flags.steps, slowdown, flags.pinned)
    seconds = time_layers(trial.setting, trial.cores[0]) if flags.peers else []
    racing = len(flags.schedules) > 1 and set(flags.peers) - {"torchft-flat"}
    race = race_schedules(flags.schedules, trial, seconds) if racing else {}
    contenders = chosen_contenders(flags, min(race, key=race.__getitem__, default=flags.schedules[0]))
    if flags.beside and len(contenders) < 2:
        sys.exit("--beside needs two contenders or more.")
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
