"""`local.py storm`: Unbroken and the peers through the same seeded storms, on the same cores. Cuts need root."""

import json
import math
import os
import sys
import tempfile
from argparse import Namespace
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from harness.ideal import measure_ideal
from harness.local.contenders import Variant, chosen_contenders, describe
from harness.machine import UNBROKEN, chosen_gemm, log_file
from harness.results import add_run, publish
from harness.settings import DEADLINE, Setting, chosen_cores, chosen_setting
from harness.timing import Event, RunLog, first_reports, mean_trained, run_trainer
from peers.commands import Peer, time_layers
from peers.storm import Stuck, run_under_faults
from unbroken.chaos.analysis import CompletedStep, Timeline, TimeLost, join_times
from unbroken.chaos.faults import FAULT_LOG, InjectedFault, read_faults, storm
from unbroken.events import LaidOut

Figures = dict[str, Any]
_AFTERMATH = 20
"""Seconds after a fault's end that do not count as calm, since the returning host is still starting and joining."""


def _unbroken(
    command: str, variant: Variant, setting: Setting, cores: Sequence[int], directory: Path, *flags: object
) -> RunLog:
    argv = [*UNBROKEN, command, *setting.job_args(), "--workers", setting.workers]
    argv += [*setting.flags(), "--dir", directory, "--json", *flags, *variant.flags]
    variables = {"PYTHONPATH": str(variant.tree / "src"), **variant.variables}
    return run_trainer(list(map(str, argv)), cores, variables)


def storm_unbroken(variant: Variant, setting: Setting, seed: int, flags: Namespace, scratch: Path) -> Figures | None:
    """Runs one storm with `unbroken chaos`, and returns its figures, or None if the run does not count.

    The bits are checked against a run without faults, since `unbroken reference` would take twelve times as long.
    """
    calm = flags.against or scratch / f"calm-{variant.tree.name}"
    cores, others = chosen_cores(flags), flags.beside
    if not calm.exists() and _unbroken("run", variant, setting, cores, calm).status:
        return None
    if others and seed % 2 == 0:
        cores, others = others, cores
    # --cold makes a returning host import PyTorch again, as the peers' hosts must.
    argv = ["--seed", seed, "--gap", flags.gap, "--cold", "--against", calm]
    argv += ["--faults", flags.faults] if flags.faults else []
    directory = scratch / f"{variant.name}-{seed}"
    with ThreadPoolExecutor() as threads:
        twin = "chaos", variant, setting, others, f"{directory}-calm", *argv, "--max-faults", 0
        control = threads.submit(_unbroken, *twin) if others else None
        run_log = _unbroken("chaos", variant, setting, cores, directory, *argv)
    with log_file(f"storm-{variant.name}-{seed}.jsonl") as log:
        log.writelines(f"{json.dumps(event)}\n" for event in run_log.events)
    report, steps = run_log.events[-1] if run_log.events else {}, first_reports(run_log.events)
    if run_log.status or report["left_out"] or (control and control.result().status):
        print([text for finding in report.get("findings", ()) for text in finding["violations"]] or report)
        return None
    injected = msgspec.json.Decoder(InjectedFault).decode_lines((directory / FAULT_LOG).read_bytes())
    # With --seconds, every contender is timed through the same faults, however long its steps take.
    end = steps[0]["time"] + (flags.seconds or math.inf)
    steps = steps[: 1 + sum(step["time"] <= end for step in steps)]
    injected = [fault for fault in injected if fault.time < steps[-1]["time"]]
    timeline = Timeline((CompletedStep(s["time"], s["step"], s["count"]) for s in steps), injected, setting.workers)
    layouts = [msgspec.convert(event, LaidOut) for event in run_log.events if event["event"] == "layout"]
    seconds = steps[-1]["time"] - steps[0]["time"]
    figures = _figures(timeline, seconds, len(injected), timeline.time_lost(join_times(layouts)))
    figures |= against_twin(steps, first_reports(control.result().events), injected, setting.workers) if control else {}
    timed = [event for event in run_log.events if event["time"] <= steps[-1]["time"]]
    return figures | between_faults(steps, injected) | {"trained": mean_trained(timed, 1)}


def against_twin(
    steps: Sequence[Event], calm: Sequence[Event], injected: Sequence[InjectedFault], hosts: int
) -> Figures:
    """The storm's goodput per live host over that of its twin (a parallel run without faults), while both ran."""
    start, end = max(steps[0]["time"], calm[0]["time"]), min(steps[-1]["time"], calm[-1]["time"])
    stormy, twin = (
        Timeline(
            (CompletedStep(s["time"], s["step"], s["count"]) for s in own if start <= s["time"] <= end), log, hosts
        )
        for own, log in ((steps, injected), (calm, ()))
    )
    kept = stormy.share_of_ideal(twin.goodput() / hosts)
    hits = sum(start < fault.time < end for fault in injected)
    return {"kept": round(kept, 4), "twin_goodput": round(twin.goodput(), 1), "struck_beside_twin": hits}


def between_faults(steps: Sequence[Event], injected: Sequence[InjectedFault]) -> Figures:
    """The goodput of the steps far from any fault: a baseline that follows the drift in the machine's speed."""
    disturbed = [(fault.time, (fault.until or steps[-1]["time"]) + _AFTERMATH) for fault in injected]
    calm = [(a, b) for a, b in pairwise(steps[12:]) if all(b["time"] < s or e < a["time"] for s, e in disturbed)]
    tokens, seconds = sum(b["count"] for _, b in calm), sum(b["time"] - a["time"] for a, b in calm)
    return {"calm_steps": len(calm), "calm_goodput": round(tokens / seconds, 1) if calm else 0}


def storm_peer(
    peer: Peer, setting: Setting, seed: int, flags: Namespace, layers: Sequence[float], seconds: float
) -> Figures | None:
    """Runs a peer through the same storm for `seconds`. Returns its figures, or None if it stopped training."""
    hosts = setting.workers
    faults = read_faults(flags.faults, hosts) if flags.faults else storm(seed, hosts, flags.gap, DEADLINE)
    try:
        timeline, losses, injected, trained = run_under_faults(peer, setting, layers, faults, seed, seconds)
    except Stuck as stuck:
        print(f"{peer.name} is stuck: {stuck}. Its logs are in build/logs.")
        return None
    return _figures(timeline, seconds, len(injected), losses) | {"trained": trained}


def _figures(timeline: Timeline, seconds: float, faults: int, losses: Iterable[TimeLost]) -> Figures:
    by_kind: dict[str, list[float]] = {}
    for loss in losses:
        by_kind.setdefault(loss.kind, []).append(round(loss.seconds, 2))
    sizes = {"goodput": round(timeline.goodput(), 1), "hosts": round(timeline.mean_capacity(), 2)}
    return sizes | {"seconds": round(seconds), "struck": faults, "lost": by_kind}


def compare(flags: Namespace, scratch: Path) -> dict[str, Any]:
    """For each seed, measures the ideal and then runs every contender through that seed's storm."""
    setting, cores = chosen_setting(flags).with_arguments(f"steps={flags.steps}"), chosen_cores(flags)
    os.sched_setaffinity(0, cores)
    contenders = chosen_contenders(flags, flags.schedule, flags.peer_timeout)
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


def main(flags: Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as scratch:
        record = compare(flags, Path(scratch))
    publish(flags.setting, flags.title, {"command": sys.argv[1:]} | record)
    return 1 if record["failures"] else 0
