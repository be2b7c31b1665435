"""Unbroken and the peers through the same seeded storms, on the same cores. It needs root, for the cuts.

python benchmarks/weather.py desk --gap 15 --seeds 1,2,3 --steps 250
python benchmarks/weather.py desk --gap 60 --seeds 1,2,3,4,5,6 --peers "" --cores 0-11 --beside 12-23
python benchmarks/weather.py desk --no-unbroken --peers torchft --faults crashes.jsonl --seconds 300
"""

import json
import os
import sys
import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

from contenders import Variant, describe
from desk import add_contender_flags, chosen_contenders
from ideal import measure_ideal
from machine import UNBROKEN, choose_gemm, chosen_gemm, log_file
from peers.brief import SCHEDULES
from peers.commands import Peer, time_layers
from peers.ordeal import Stuck, weather
from results import add_run, publish
from settings import DEADLINE, Setting, add_setting_flags, chosen_cores, chosen_setting, core_list
from timing import Event, Watched, first_reports, mean_trained, watch

from unbroken.chaos.analysis import Step, Timeline
from unbroken.chaos.faults import read_faults, storm
from unbroken.chaos.log import FAULT_LOG, Strike, decode_log

Figures = dict[str, Any]
_AFTERMATH = 20
"""Seconds after a fault's end, in which a host starts and is taken in."""


def unbroken(
    command: str, variant: Variant, setting: Setting, cores: Sequence[int], directory: Path, *flags: object
) -> Watched:
    words = [*UNBROKEN, command, *setting.job_words(), "--workers", setting.workers]
    words += [*setting.flags(), "--dir", directory, "--json", *flags, *variant.flags]
    variables = {"PYTHONPATH": str(variant.tree / "src"), **variant.variables}
    return watch(list(map(str, words)), cores, variables)


def storm_unbroken(variant: Variant, setting: Setting, seed: int, flags: Namespace, scratch: Path) -> Figures | None:
    """A run with no faults stands in for the reference, which would take twelve times as long."""
    calm = flags.against or scratch / f"calm-{variant.tree.name}"
    cores, others = chosen_cores(flags), flags.beside
    if not calm.exists() and unbroken("run", variant, setting, cores, calm).status:
        return None
    if others and seed % 2 == 0:
        cores, others = others, cores
    # --cold, since the peers' hosts import PyTorch anew too.
    words = ["--seed", seed, "--gap", flags.gap, "--cold", "--against", calm]
    words += ["--faults", flags.faults] if flags.faults else []
    directory = scratch / f"{variant.name}-{seed}"
    with ThreadPoolExecutor() as threads:
        twin = "chaos", variant, setting, others, f"{directory}-calm", *words, "--max-faults", 0
        control = threads.submit(unbroken, *twin) if others else None
        watched = unbroken("chaos", variant, setting, cores, directory, *words)
    with log_file(f"storm-{variant.name}-{seed}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in watched.events)
    verdict, steps = watched.events[-1] if watched.events else {}, first_reports(watched.events)
    if watched.status or verdict["left_out"] or (control and control.result().status):
        print(verdict)
        return None
    lost = [(loss["kind"], loss["seconds"]) for loss in verdict["losses"]]
    seconds = steps[-1]["time"] - steps[0]["time"]
    figures = _figures(verdict["goodput"], verdict["mean_hosts"], seconds, sum(verdict["faults"].values()), lost)
    strikes = decode_log((directory / FAULT_LOG).read_bytes())
    figures |= beside(steps, first_reports(control.result().events), strikes, setting.workers) if control else {}
    return figures | between_faults(steps, strikes) | {"trained": mean_trained(watched.events, 1)}


def beside(steps: Sequence[Event], calm: Sequence[Event], strikes: Sequence[Strike], hosts: int) -> Figures:
    """What the storm kept of its calm twin's goodput for each host that was up, for as long as both ran."""
    start, end = max(steps[0]["time"], calm[0]["time"]), min(steps[-1]["time"], calm[-1]["time"])
    stormy, quiet = (
        Timeline((Step(s["time"], s["step"], s["count"]) for s in own if start <= s["time"] <= end), log, hosts)
        for own, log in ((steps, strikes), (calm, ()))
    )
    kept = stormy.share_of_ideal(quiet.goodput() / hosts)
    struck = sum(start < strike.time < end for strike in strikes)
    return {"kept": round(kept, 4), "twin_goodput": round(quiet.goodput(), 1), "struck_beside_twin": struck}


def between_faults(steps: Sequence[Event], strikes: Sequence[Strike]) -> Figures:
    """The goodput of the steps that no fault was near. A machine's speed drifts, and these drift with it."""
    upsets = [(strike.time, (strike.until or steps[-1]["time"]) + _AFTERMATH) for strike in strikes]
    calm = [(a, b) for a, b in pairwise(steps[12:]) if all(b["time"] < s or e < a["time"] for s, e in upsets)]
    tokens, seconds = sum(b["count"] for _, b in calm), sum(b["time"] - a["time"] for a, b in calm)
    return {"calm_steps": len(calm), "calm_goodput": round(tokens / seconds, 1) if calm else 0}


def storm_peer(
    peer: Peer, setting: Setting, seed: int, flags: Namespace, layers: Sequence[float], seconds: float
) -> Figures | None:
    hosts = setting.workers
    faults = read_faults(flags.faults, hosts) if flags.faults else storm(seed, hosts, flags.gap, DEADLINE)
    try:
        timeline, losses, strikes, trained = weather(peer, setting, layers, faults, seed, seconds)
    except Stuck as stuck:
        print(f"{peer.name} is stuck: {stuck}. Its logs are in build/logs.")
        return None
    lost = [(loss.kind, loss.seconds) for loss in losses]
    return _figures(timeline.goodput(), timeline.mean_capacity(), seconds, len(strikes), lost) | {"trained": trained}


def _figures(goodput: float, hosts: float, seconds: float, faults: int, lost: Iterable[tuple[str, float]]) -> Figures:
    by_kind: dict[str, list[float]] = {}
    for kind, loss in lost:
        by_kind.setdefault(kind, []).append(round(loss, 2))
    sizes = {"goodput": round(goodput, 1), "hosts": round(hosts, 2), "seconds": round(seconds)}
    return sizes | {"struck": faults, "lost": by_kind}


def compare(flags: Namespace, scratch: Path) -> dict[str, Any]:
    setting, cores = chosen_setting(flags).having(f"steps={flags.steps}"), chosen_cores(flags)
    os.sched_setaffinity(0, cores)
    contenders = chosen_contenders(flags, flags.schedule)
    layers = time_layers(setting, cores[0]) if flags.peers else []
    runs, ideals, failures = {each.name: {"as": describe(each)} for each in contenders}, [], 0
    size = flags.ideal_micro_batch
    for seed in flags.seeds:
        ideal, seconds = measure_ideal(setting, cores, flags.ideal_seconds, size), flags.seconds
        ideals, size = [*ideals, ideal.total], ideal.micro_batch
        for each in contenders:
            if isinstance(each, Variant):
                figures = storm_unbroken(each, setting, seed, flags, scratch)
            else:
                figures = storm_peer(each, setting, seed, flags, layers, seconds or 10 * flags.gap)
            print(f"seed {seed}: {each.name}: {figures or 'failed'}", flush=True)
            failures += figures is None
            if figures:
                seconds = seconds or figures["seconds"]
                share = figures["goodput"] / (ideal.total * figures["hosts"] / setting.workers)
                add_run(runs[each.name], {"share": round(share, 4)} | figures)
    return {"ideal": ideals, "ideal_micro_batch": size, "gemm": chosen_gemm(), "failures": failures, "runs": runs}


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    add_contender_flags(parser)
    add = parser.add_argument
    add("--gap", type=float, default=15.0, help="seconds between faults, on average (default: 15)")
    add("--seeds", type=lambda text: list(map(int, text.split(","))), default=[1, 2, 3], help="(default: 1,2,3)")
    add("--faults", metavar="FILE", help="a list in place of the storm, as `unbroken chaos` takes it")
    add("--steps", type=int, default=250, help="of Unbroken's runs (default: 250)")
    add("--against", type=Path, metavar="DIR", help="a calm run of at least as many steps (default: make one)")
    add("--beside", type=core_list, metavar="CORES", help="for a calm twin of Unbroken's runs; even seeds swap sides")
    add("--seconds", type=float, help="of the peers' runs (default: as long as Unbroken's, or else ten gaps)")
    add("--schedule", choices=SCHEDULES, default="1f1b", help="the peers'; desk.py finds the best (default: 1f1b)")
    add("--ideal-seconds", type=float, default=10.0, help="to measure the ideal (default: 10)")
    flags = parser.parse_args()
    choose_gemm(flags.gemm)
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as scratch:
        record = compare(flags, Path(scratch))
    faults = Path(flags.faults).stem if flags.faults else f"storm-{flags.gap:g}s"
    publish(flags.title or f"{Path(flags.setting).stem}-{faults}", {"command": sys.argv[1:]} | record)
    sys.exit(1 if record["failures"] else 0)


if __name__ == "__main__":
    main()
