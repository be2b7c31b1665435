"""`unbroken plan`: predicts a run's layout, memory and speed without training."""

import math
from argparse import Namespace
from collections.abc import Iterator, Mapping
from contextlib import closing
from itertools import product
from typing import TYPE_CHECKING

import msgspec

from unbroken.cli import flags
from unbroken.cli.display import format_layers
from unbroken.cli.parser import AddCommand, at_least, duration, local_path
from unbroken.comm.settings import Settings
from unbroken.errors import Refused
from unbroken.plan.layout import LayoutConfig
from unbroken.preflight.profile import JobProfile, Padding

if TYPE_CHECKING:
    from unbroken.plan.candidate import WorkerSpec
    from unbroken.plan.description import Hardware
    from unbroken.plan.forecast import Forecast

_NOTABLE_PADDING = 0.02


def register(add_command: AddCommand) -> None:
    about = "Predict the layout, memory, step time and goodput. JOB may also be a model described in a .toml file."
    parser = add_command("plan", _plan, about)
    flags.add_job_flags(parser)
    option = parser.option
    option("--workers N", at_least(1), "total number of workers on all hosts", unset="1, or the described pool's")
    option("--hosts N", at_least(1), "number of hosts", unset="1, or one per worker if the hardware is described")
    flags.add_layout_flags(parser)
    option("--hardware FILE.toml", local_path, "the hardware, as in docs/projection.toml", unset="like this machine")
    option("--fault-every TIME", duration, "mean time between failures, such as 2h", math.inf, unset="never")
    # --json gives the fields in a form that programs can parse. It is off because people read the table more easily.
    # Turn it on in scripts. No gain was measured, and no journal entry covers it.
    parser.switch("--json", "print one JSON object", unset="a table")


def _plan(args: Namespace) -> int:
    from unbroken.plan.description import ONE_CORE_FLOPS, Description, read_description
    from unbroken.plan.forecast import RunConditions, forecast

    described = args.job.endswith(".toml")
    description = read_description(args.job) if described else Description()
    hardware = (read_description(args.hardware) if args.hardware else description).hardware
    workers, kinds = _pool(args, hardware) if hardware.hosts else (_equal_workers(args, hardware), {})
    memory = max(worker.memory for worker in workers)
    layout_config, cadence = LayoutConfig(args.stages, args.max_stages, args.schedule), args.save_every
    if not described:
        settings = Settings(flags.job_file(args), "", 1, layout_config, memory, args.deadline, cadence, "zeromq")
        profile = _profile_job(msgspec.structs.replace(settings, call_timeout=args.call_timeout), hardware)
    elif description.model:
        profile = description.model.profile(hardware.profiled_flops or ONE_CORE_FLOPS)
    else:
        raise Refused(f"{args.job} describes no model. Give a job file, and pass this file as --hardware.")
    conditions = RunConditions(
        workers, kinds, hardware, args.deadline, cadence.steps, cadence.seconds, args.fault_every
    )
    prediction = forecast(profile, layout_config, conditions)
    print(msgspec.json.encode(prediction).decode() if args.json else "\n".join(_table(prediction)))
    return 0


def _equal_workers(args: Namespace, hardware: "Hardware") -> list["WorkerSpec"]:
    from unbroken.plan.candidate import WorkerSpec

    count = args.workers or 1
    hosts = args.hosts or (count if args.job.endswith(".toml") or args.hardware else 1)
    memory = _usual_memory(args, hardware, math.ceil(count / hosts))
    return [WorkerSpec(f"{n:05}", memory, speed=hardware.speed, host=str(n % hosts)) for n in range(count)]


def _pool(args: Namespace, hardware: "Hardware") -> tuple[list["WorkerSpec"], dict[str, str]]:
    """The workers of the described hosts, and the name of each one's kind."""
    from unbroken.plan.candidate import WorkerSpec

    if args.workers or args.hosts:
        raise Refused("The description lists the hosts, so leave out --workers and --hosts.")
    workers, kinds = list[WorkerSpec](), {}
    for number, kind in enumerate(hardware.hosts, start=1):
        memory = int(kind.memory or _usual_memory(args, hardware, kind.workers))
        where = "/".join(filter(None, (kind.site, kind.rack)))
        for host, _ in product(range(kind.count), range(kind.workers)):
            name, machine = f"{len(workers):05}", f"{number}.{host}"
            places = machine, machine, kind.rack, kind.site
            workers.append(WorkerSpec(name, memory, frozenset(), hardware.speed_of(kind), *places))
            kinds[name] = (kind.name or f"kind {number}") + (f" in {where}" if where else "")
    return workers, kinds


def _usual_memory(args: Namespace, hardware: "Hardware", workers_per_host: int) -> int:
    from unbroken.agent.processes.memory_limit import worker_share

    return int(args.memory or hardware.memory or worker_share(args.device, workers_per_host))


def _profile_job(settings: Settings, hardware: "Hardware") -> JobProfile:
    from unbroken.agent.checking.job_checks import preflight_job
    from unbroken.agent.processes.fork_client import ForkClient
    from unbroken.agent.processes.linux import adopt_orphans

    adopt_orphans()
    with closing(ForkClient(settings.job.arithmetic)) as fork_client:
        return preflight_job(fork_client, settings, only_plans=True, flops=hardware.profiled_flops).profile


def _table(plan: "Forecast") -> Iterator[str]:
    yield f"stage  workers  {'state':>9}  gradients  {'total':>9}  {'+repairs':>9}  layers ({plan.schedule})"
    for index, stage in enumerate(plan.stages):
        sizes = "  ".join(f"{_size(size):>9}" for size in (stage.state, stage.sums, stage.memory, stage.repairs))
        where = f" on {_kinds(stage.hosts)}" if stage.hosts else ""
        yield f"{index:5}  {stage.workers:7}  {sizes}  {format_layers(stage.layers)}{where}"
    if plan.spares:
        yield f"spares     {_kinds(plan.spares)}"
    if plan.padding.share >= _NOTABLE_PADDING:
        yield f"padding    {plan.padding.share:.0%} of each micro-batch{_less_padding(plan.padding)}"
    yield f"step time  {_time(plan.step)}, against an ideal of {_time(plan.ideal_step)}"
    faults = f"{_time(plan.crash)} per crash, at most {_time(plan.stall)} per stall"
    yield f"time lost  {faults}, {_time(plan.join)} per join, {_time(plan.checkpoint)} per checkpoint"
    yield f"goodput    {plan.goodput:.1%} of the ideal, {plan.examples_per_second:,.1f} examples/s"
    yield f"run time   {_time(plan.run)}"


def _less_padding(padding: Padding) -> str:
    if padding.share - padding.if_halved < _NOTABLE_PADDING:
        return ""
    return f", or {padding.if_halved:.0%} with half the micro_batch, which gives other bits"


def _kinds(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count} of {kind}" for kind, count in counts.items())


def _size(size: int) -> str:
    return f"{size / 2**30:,.1f} GiB" if size >= 10 << 30 else f"{size / 2**20:,.0f} MiB"


def _time(seconds: float) -> str:
    if seconds >= 7200:
        return f"{seconds / 86400:.1f} days" if seconds >= 2 * 86400 else f"{seconds / 3600:.1f} h"
    return f"{seconds:.3g} s" if seconds < 100 else f"{seconds:,.0f} s"
