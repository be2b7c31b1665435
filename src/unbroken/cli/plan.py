"""`unbroken plan`: predicts a run's layout, memory and speed without training."""

import math
from argparse import Namespace
from collections.abc import Iterator
from contextlib import closing
from typing import TYPE_CHECKING

import msgspec

from unbroken.cli import flags
from unbroken.cli.display import format_layers
from unbroken.cli.parser import AddCommand, at_least, duration, local_path
from unbroken.comm.settings import Settings
from unbroken.errors import Refused
from unbroken.plan.layout import LayoutConfig
from unbroken.preflight.profile import JobProfile

if TYPE_CHECKING:
    from unbroken.plan.forecast import Forecast


def register(add_command: AddCommand) -> None:
    about = "Predict the layout, memory, step time and goodput. JOB may also be a model described in a .toml file."
    parser = add_command("plan", _plan, about)
    flags.add_job_flags(parser)
    option = parser.option
    option("--workers N", at_least(1), "total number of workers on all hosts", 1)
    option("--hosts N", at_least(1), "number of hosts", unset="1, or one per worker if the hardware is described")
    flags.add_layout_flags(parser)
    option("--hardware FILE.toml", local_path, "the hardware, as in docs/projection.toml", unset="like this machine")
    option("--fault-every TIME", duration, "mean time between failures, such as 2h", math.inf, unset="never")
    # --json gives the fields in a form that programs can parse. It is off because people read the table more easily.
    # Turn it on in scripts. No gain was measured, and no journal entry covers it.
    parser.switch("--json", "print one JSON object", unset="a table")


def _plan(args: Namespace) -> int:
    from unbroken.agent.memory_limit import memory_share
    from unbroken.plan.description import Description, read_description
    from unbroken.plan.forecast import RunConditions, forecast

    described = args.job.endswith(".toml")
    description = read_description(args.job) if described else Description()
    hardware = (read_description(args.hardware) if args.hardware else description).hardware
    hosts = args.hosts or (args.workers if described or args.hardware else 1)
    memory = args.memory or int(hardware.memory or memory_share(math.ceil(args.workers / hosts)))
    layout_config, cadence = LayoutConfig(args.stages, args.max_stages, args.schedule), args.save_every
    if not described:
        settings = Settings(flags.job_file(args), "", 1, layout_config, memory, args.deadline, cadence, "zeromq")
        profile = _profile_job(msgspec.structs.replace(settings, call_timeout=args.call_timeout))
    elif description.model:
        profile = description.model.profile(hardware.flops)
    else:
        raise Refused(f"{args.job} describes no model. Give a job file, and pass this file as --hardware.")
    conditions = RunConditions(
        args.workers, hosts, memory, hardware, args.deadline, cadence.steps, cadence.seconds, args.fault_every
    )
    prediction = forecast(profile, layout_config, conditions)
    print(msgspec.json.encode(prediction).decode() if args.json else "\n".join(_table(prediction)))
    return 0


def _profile_job(settings: Settings) -> JobProfile:
    from unbroken.agent.fork_client import ForkClient
    from unbroken.agent.job_checks import preflight_job
    from unbroken.agent.linux import adopt_orphans

    adopt_orphans()
    with closing(ForkClient(settings.job.arithmetic)) as fork_client:
        return preflight_job(fork_client, settings, only_plans=True).profile


def _table(plan: "Forecast") -> Iterator[str]:
    yield f"stage  workers  {'state':>9}  gradients  {'total':>9}  {'+repairs':>9}  layers ({plan.schedule})"
    for index, stage in enumerate(plan.stages):
        sizes = "  ".join(f"{_size(size):>9}" for size in (stage.state, stage.sums, stage.memory, stage.repairs))
        yield f"{index:5}  {stage.workers:7}  {sizes}  {format_layers(stage.layers)}"
    yield f"step time  {_time(plan.step)}, against an ideal of {_time(plan.ideal_step)}"
    faults = f"{_time(plan.crash)} per crash, at most {_time(plan.stall)} per stall"
    yield f"time lost  {faults}, {_time(plan.join)} per join, {_time(plan.checkpoint)} per checkpoint"
    yield f"goodput    {plan.goodput:.1%} of the ideal, {plan.examples_per_second:,.1f} examples/s"
    yield f"run time   {_time(plan.run)}"


def _size(size: int) -> str:
    return f"{size / 2**30:,.1f} GiB" if size >= 10 << 30 else f"{size / 2**20:,.0f} MiB"


def _time(seconds: float) -> str:
    if seconds >= 7200:
        return f"{seconds / 86400:.1f} days" if seconds >= 2 * 86400 else f"{seconds / 3600:.1f} h"
    return f"{seconds:.3g} s" if seconds < 100 else f"{seconds:,.0f} s"
