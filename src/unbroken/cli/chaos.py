"""`unbroken chaos`: its flags, and the display of injected faults and of the final report."""

import signal
import sys
from argparse import Namespace
from collections.abc import Iterator

import msgspec

from unbroken.chaos.faults import InjectedFault
from unbroken.chaos.report import ChaosReport
from unbroken.cli import flags
from unbroken.cli.display import display, format_event
from unbroken.cli.parser import AddCommand, at_least, duration
from unbroken.errors import Refused

_FAULTS_HELP = """inject the faults listed in FILE, one per line: {"at": 3, "kind": "freeze", "hosts": [1],
"seconds": 8}. Kinds: crash, freeze, cut (with "direction": "in" or "out", and "peers"), slow, coordinator, eighth,
join, leave, stage (with "stage") and power. "at" is in seconds after the first step. "forever": true replaces
"seconds", and "coordinator": true replaces "hosts", which are numbered from 0"""


def register(add_command: AddCommand) -> None:
    parser = add_command("chaos", _chaos, "Train on this machine with injected faults, then check the promises.")
    flags.add_job_flags(parser)
    flags.add_output_flags(parser)
    flags.add_host_flags(parser)
    option = parser.option
    option("--seed N", int, "seed of the random faults", 0)
    option("--gap SECONDS", duration, "mean time between random faults", unset="3 deadlines")
    about = "inject nothing more once no step has completed for this long, since a fault could hide a hang"
    option("--hold-after SECONDS", duration, about, unset="8 deadlines")
    # --harsh also tests leaving hosts and restores from a checkpoint; how many more bugs it finds was not measured. It
    # is off because some of its faults lose steps by design, which lowers the goodput that `chaos` reports. Turn it on
    # to test correctness, as half of `make storm`'s seeds do (journal/chaos.md).
    parser.switch("--harsh", "also inject SIGTERMs, cuts between two hosts, the loss of a stage and power failures")
    option("--faults FILE", str, _FAULTS_HELP, unset="random faults")
    option("--max-faults N", at_least(0), "stop injecting after N faults, and let the run finish", unset="no limit")
    option("--per-host N", at_least(1), "workers per simulated host", 1)
    option("--spare N", at_least(0), "number of hosts that are never killed", 0)
    # --cold makes restarts as slow as on real machines. It is off because a host then took 3.8 to 4.6 s to return, in
    # place of 0.9 to 1.0 s, so fewer faults fit in a run. Turn it on to measure goodput (journal/chaos.md).
    parser.switch("--cold", "restarted hosts import PyTorch again, as real machines do", unset="hosts are forked")
    option("--against DIR", str, "a finished `unbroken reference` of this job", unset="run the reference afterwards")
    option("--ideal RATE", float, "tokens/s of plain PyTorch on one worker, to report goodput as a share of the ideal")


def _chaos(args: Namespace) -> int:
    from unbroken.agent.processes.memory_limit import worker_share
    from unbroken.chaos.experiment import ChaosConfig, run_experiment

    args.workers = flags.workers(args)
    if not args.workers or args.workers % args.per_host:
        raise Refused(f"--workers must be a positive multiple of --per-host, which is {args.per_host}.")
    if args.workers < args.stages:
        raise Refused(f"--stages {args.stages} needs at least as many --workers, or the run would only pause.")
    settings = flags.host_settings(args, worker_share(args.device, args.workers))
    config = flags.from_flags(
        ChaosConfig,
        args,
        settings=msgspec.structs.replace(settings, workers=args.per_host),
        hosts=args.workers // args.per_host,
        gap=args.gap or 3 * args.deadline,
        hold_after=args.hold_after or 8 * args.deadline,
    )
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with display(args.json, _format) as show:
        show(report := run_experiment(config, show))
    return 0 if report.passed else 1


def _format(item: msgspec.Struct) -> str:
    if isinstance(item, ChaosReport):
        return "\n".join(_report_lines(item))
    return _format_fault(item) if isinstance(item, InjectedFault) else format_event(item)


def _format_fault(fault: InjectedFault) -> str:
    text = f"FAULT {fault.kind}: host{'s' * (len(fault.hosts) > 1)} {', '.join(map(str, fault.hosts))}"
    if fault.peers:
        text += f" from host {', '.join(map(str, fault.peers))}"
    if fault.direction != "both":
        text += f", {fault.direction}bound only"
    if fault.coordinator and fault.kind != "coordinator":
        text += ", including the coordinator"
    return text


def _report_lines(report: ChaosReport) -> Iterator[str]:
    yield ""
    for check in report.findings:
        yield f"{'BROKEN' if check.violations else 'kept':8}{check.claim:32}{check.evidence}".rstrip()
        yield from (f"{'':8}- {violation}" for violation in check.violations[:5])
    yield "\nfaults: " + (", ".join(f"{count} {kind}" for kind, count in report.faults.items()) or "none")
    if report.left_out:
        yield report.left_out
    share = "" if report.share_of_ideal is None else f", {report.share_of_ideal:.1%} of the ideal"
    yield f"goodput: {report.goodput:,.0f} tokens/s with {report.mean_hosts:.1f} hosts up on average{share}"
    if report.costs:
        yield f"{'time lost to':14}{'count':>6}{'median':>10}{'worst':>10}"
    yield from (f"{cost.kind:14}{cost.count:6}{cost.median:8.2f} s{cost.worst:8.2f} s" for cost in report.costs)
    yield "\nPASSED" if report.passed else "\nFAILED"
