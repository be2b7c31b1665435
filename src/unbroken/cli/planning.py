"""`unbroken plan`: what a run would be like, without training."""

import math
from argparse import Namespace
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import TYPE_CHECKING

import msgspec

from unbroken.cli import flags as shared
from unbroken.cli.values import at_least, duration
from unbroken.errors import Refused
from unbroken.exact.facts import Facts
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Settings

if TYPE_CHECKING:
    from unbroken.plan.outlook import Outlook


def register(add: shared.AddCommand) -> None:
    parser = add("plan", "Predict the layout, memory, step time and goodput. JOB may be a described model (.toml).")
    shared.add_job_flags(parser)
    flag = parser.add_argument
    flag("--workers", type=at_least(1), default=1, metavar="N", help="workers on all hosts together (default: 1)")
    flag(
        "--hosts",
        type=at_least(1),
        metavar="N",
        help="hosts that share the workers (default: 1, or one a worker if the hardware is described)",
    )
    shared.add_layout_flags(parser)
    flag(
        "--hardware",
        metavar="FILE.toml",
        help="the hosts, described as in docs/projection.md (default: like this machine)",
    )
    flag(
        "--fault-every",
        type=duration,
        default=math.inf,
        metavar="TIME",
        help="the mean time between faults, such as 2h (default: never)",
    )
    flag("--json", action="store_true", help="print one JSON object (default: a table)")
    parser.set_defaults(command=_plan)


def _plan(flags: Namespace) -> int:
    from unbroken.host.admission import memory_share
    from unbroken.plan.described import Description, read_description
    from unbroken.plan.outlook import Prospects, outlook

    described = flags.job.endswith(".toml")
    description = read_description(flags.job) if described else Description()
    hardware = (read_description(flags.hardware) if flags.hardware else description).hardware
    hosts = flags.hosts or (flags.workers if described or flags.hardware else 1)
    memory = flags.memory or int(hardware.memory or memory_share(math.ceil(flags.workers / hosts)))
    wishes, cadence = Wishes(flags.stages, flags.max_stages, flags.schedule), flags.save_every
    if not described:
        settings = Settings(shared.job_file(flags), "", 1, wishes, memory, flags.deadline, cadence, "zeromq")
        facts = _survey(msgspec.structs.replace(settings, call_timeout=flags.call_timeout))
    elif description.model:
        facts = description.model.facts(hardware.flops)
    else:
        raise Refused(f"{flags.job} describes no model. Give a job file, and name this one with --hardware.")
    prospects = Prospects(
        flags.workers, hosts, memory, hardware, flags.deadline, cadence.steps, cadence.seconds, flags.fault_every
    )
    found = outlook(facts, wishes, prospects)
    print(msgspec.json.encode(found).decode() if flags.json else "\n".join(_lines(found)))
    return 0


def _survey(settings: Settings) -> Facts:
    from unbroken.host.admission import survey_job
    from unbroken.host.forker import Forker
    from unbroken.host.linux import adopt_orphans

    adopt_orphans()
    with closing(Forker(settings.job.arithmetic)) as forker:
        return survey_job(forker, settings).facts


def _lines(found: "Outlook") -> Iterator[str]:
    yield f"stage  workers  {'state':>9}  {'sums':>9}  {'memory':>9}  {'+repairs':>9}  layers ({found.schedule})"
    for index, stage in enumerate(found.stages):
        sizes = "  ".join(f"{_size(size):>9}" for size in (stage.state, stage.sums, stage.memory, stage.repairs))
        yield f"{index:5}  {stage.workers:7}  {sizes}  {_ranges(stage.layers)}"
    yield f"step     {_time(found.step)}, against an ideal of {_time(found.ideal_step)}"
    yield (
        f"lost to  a crash {_time(found.crash)}, a stall at most {_time(found.stall)}, a join {_time(found.join)}, "
        f"a save {_time(found.save)}"
    )
    yield f"goodput  {found.goodput:.1%} of the ideal, {found.examples_per_second:,.1f} examples a second"
    yield f"run      {_time(found.run)}"


def _ranges(layers: Sequence[int]) -> str:
    starts, ends = ([index for index in layers if index + side not in layers] for side in (-1, 1))
    return ", ".join(f"{start}-{end}" if start < end else str(start) for start, end in zip(starts, ends, strict=True))


def _size(size: int) -> str:
    return f"{size / 2**30:,.1f} GiB" if size >= 10 << 30 else f"{size / 2**20:,.0f} MiB"


def _time(seconds: float) -> str:
    if seconds >= 7200:
        return f"{seconds / 86400:.1f} days" if seconds >= 2 * 86400 else f"{seconds / 3600:.1f} h"
    return f"{seconds:.3g} s" if seconds < 100 else f"{seconds:,.0f} s"
