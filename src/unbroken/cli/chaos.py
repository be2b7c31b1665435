"""The `chaos` command."""

import signal
import sys
from argparse import ArgumentParser, Namespace
from typing import TYPE_CHECKING

import msgspec

from unbroken.cli import flags as shared
from unbroken.cli.display import describe, display
from unbroken.cli.values import at_least, duration
from unbroken.errors import Refused

if TYPE_CHECKING:
    from unbroken.chaos.log import Strike
    from unbroken.chaos.report import Report

_FAULTS = """a list in place of the storm, with lines like {"at": 3, "kind": "freeze", "hosts": [1], "seconds": 8}.
Kinds: crash, freeze, cut (with "direction": "in" or "out", and "peers"), slow, coordinator, eighth, join, leave,
stage (with "stage") and power. "at" counts from the first step, "forever": true replaces "seconds", and
"coordinator": true replaces "hosts" (default: the storm)"""


def register(add: shared.AddCommand) -> None:
    parser = add("chaos", "Train on this machine under faults, then check every promise against the reference.")
    parser.set_defaults(command=_chaos)
    shared.add_job_flags(parser)
    shared.add_output_flags(parser)
    shared.add_host_flags(parser)
    _add_fault_flags(parser)


def _add_fault_flags(parser: ArgumentParser) -> None:
    flag = parser.add_argument_group("faults").add_argument
    flag("--seed", type=int, default=0, help="the storm's seed (default: 0)")
    flag("--gap", type=duration, metavar="SECONDS", help="the mean time between faults (default: 3 deadlines)")
    flag(
        "--hold-after",
        type=duration,
        metavar="SECONDS",
        help="after so long a stall, faults wait for the next step, so as not to hide a hang (default: 8 deadlines)",
    )
    flag(
        "--harsh",
        action="store_true",
        help="add leaves, cuts between two hosts, and the loss of a stage or of power (default: off)",
    )
    flag("--faults", metavar="FILE", help=_FAULTS)
    flag(
        "--max-faults",
        type=at_least(0),
        metavar="N",
        help="after so many faults, let the run finish (default: no limit)",
    )
    flag("--per-host", type=at_least(1), default=1, metavar="N", help="workers on each host (default: 1)")
    flag("--spare", type=at_least(0), default=0, metavar="N", help="hosts that are never ended (default: 0)")
    flag(
        "--cold",
        action="store_true",
        help="each host that starts imports PyTorch anew, as a real machine does (default: hosts are forked)",
    )
    flag("--against", metavar="DIR", help="a finished `reference` of this job (default: run one)")
    flag(
        "--ideal",
        type=float,
        metavar="RATE",
        help="tokens/s of plain PyTorch for one worker, to report the share (default: none)",
    )


def _chaos(flags: Namespace) -> int:
    from unbroken.chaos.trial import Trial, run_trial
    from unbroken.host.admission import memory_share

    if not flags.workers or flags.workers % flags.per_host:
        raise Refused(f"--workers must be a multiple of --per-host, which is {flags.per_host}, and not 0.")
    settings = shared.host_settings(flags, memory_share(flags.workers))
    trial = Trial(
        settings=msgspec.structs.replace(settings, workers=flags.per_host),
        hosts=flags.workers // flags.per_host,
        seed=flags.seed,
        gap=flags.gap or 3 * flags.deadline,
        hold_after=flags.hold_after or 8 * flags.deadline,
        harsh=flags.harsh,
        written=flags.faults,
        max_faults=flags.max_faults,
        spared=flags.spare,
        cold=flags.cold,
        against=flags.against,
        ideal=flags.ideal,
    )
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with display(flags.json, _describe) as show:
        report = run_trial(trial, show)
        show(report)
    return 0 if report.passed else 1


def _describe(item: msgspec.Struct) -> str:
    from unbroken.chaos.log import Strike
    from unbroken.chaos.report import Report

    if isinstance(item, Report):
        return "\n".join(["", *_findings(item), "", *_costs(item), "", "PASSED" if item.passed else "FAILED"])
    return _strike(item) if isinstance(item, Strike) else describe(item)


def _strike(strike: "Strike") -> str:
    text = f"FAULT {strike.kind}: host{'s' * (len(strike.hosts) > 1)} {', '.join(map(str, strike.hosts))}"
    if strike.peers:
        text += f" from host {', '.join(map(str, strike.peers))}"
    if strike.direction != "both":
        text += f", {strike.direction}bound only"
    if strike.coordinator and strike.kind != "coordinator":
        text += ", with the coordinator"
    return text


def _findings(report: "Report") -> list[str]:
    lines = []
    for finding in report.findings:
        lines.append(f"{'BROKEN' if finding.violations else 'kept':8}{finding.claim:32}{finding.evidence}".rstrip())
        lines += [f"{'':8}- {violation}" for violation in finding.violations[:5]]
    return lines


def _costs(report: "Report") -> list[str]:
    faults = ", ".join(f"{count} {kind}" for kind, count in report.faults.items()) or "none"
    share = "" if report.share_of_ideal is None else f", {report.share_of_ideal:.1%} of the ideal"
    lines = [f"faults: {faults}", *filter(None, [report.left_out])]
    lines.append(f"goodput: {report.goodput:,.0f} tokens/s with {report.mean_hosts:.1f} hosts up on average{share}")
    if report.costs:
        lines.append(f"{'time lost to':14}{'times':>6}{'median':>10}{'worst':>10}")
    return lines + [f"{c.kind:14}{c.count:6}{c.median:8.2f} s{c.worst:8.2f} s" for c in report.costs]
