"""The flags that several commands share, and the settings that they make."""

import os
import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from unbroken.cli.values import at_least, cadence, duration, ports, size, steps
from unbroken.exact.arithmetic import Arithmetic, JobFile, environment
from unbroken.plan.layout import Schedule
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import FAN_IN, KEPT, Settings, Transport

AddCommand = Callable[[str, str], ArgumentParser]
"""Adds a command with this name and description, and returns its parser."""


def add_run_argument(parser: ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", help="the run's directory, or s3://bucket/prefix")


def add_job_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("job", metavar="JOB.py", help="a file whose function job() returns an unbroken.Job")
    add(
        "--set",
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="an argument of job(): a Python literal, or else a string; may be repeated (default: job()'s own)",
    )
    add(
        "--arithmetic",
        choices=["native", "portable"],
        default="native",
        help="portable gives the same bits on unlike processors; fixed at a run's first start (default: native)",
    )
    add(
        "--threads",
        type=at_least(1),
        default=1,
        metavar="N",
        help="threads of each worker; fixed at a run's first start (default: 1)",
    )


def add_output_flags(parser: ArgumentParser) -> None:
    parser.add_argument("--dir", required=True, help="a directory that all hosts share, or s3://bucket/prefix")
    parser.add_argument("--json", action="store_true", help="print events as JSON lines (default: a progress display)")


def add_layout_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--stages", type=at_least(1), default=1, metavar="S", help="the fewest pipeline stages (default: 1)")
    add("--max-stages", type=at_least(1), metavar="S", help="the most pipeline stages (default: no limit)")
    add(
        "--schedule",
        choices=["auto", *get_args(Schedule)],
        default="auto",
        help="the order of passes, which changes no bit (default: auto)",
    )
    add(
        "--memory",
        type=size,
        metavar="SIZE",
        help="what one worker may use, such as 2GiB (default: its share of the host)",
    )
    add(
        "--deadline",
        type=duration,
        default=5.0,
        metavar="SECONDS",
        help="a stalled or cut-off worker is evicted within this (default: 5)",
    )
    add(
        "--call-timeout",
        type=duration,
        metavar="SECONDS",
        help="how long one layer call, example load or update may take; first calls get longer "
        "(default: the deadline, or more where the measured times need it)",
    )
    add(
        "--save-every",
        type=cadence,
        default="60s",
        metavar="N|Ns",
        help="steps between saves, or a time such as 90s (default: 60s)",
    )


def add_host_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "--workers",
        type=at_least(0),
        default=1,
        metavar="N",
        help="workers on this host; with 0 it only coordinates (default: 1)",
    )
    add_layout_flags(parser)
    _add_save_flags(parser)
    add(
        "--max-restarts",
        type=at_least(0),
        metavar="N",
        help="how often a worker that died is restarted (default: no limit)",
    )
    add(
        "--exchange",
        choices=get_args(Transport),
        default="zeromq",
        help="what carries activations and sums gradients (default: zeromq)",
    )
    add(
        "--stop-timeout",
        type=duration,
        default=60.0,
        metavar="SECONDS",
        help="the most time taken to hand over or save when told to stop (default: 60)",
    )
    add("--trace", type=steps, default=(), metavar="N,N", help="steps to record for `unbroken trace` (default: none)")
    add(
        "--no-repair",
        action="store_true",
        help="redo a step that a fault interrupts, and save the memory for repairs (default: repair it)",
    )
    add(
        "--ports",
        type=ports,
        metavar="LOW-HIGH",
        help="the ports that the coordinator and workers listen on (default: any free ones)",
    )
    add(
        "--fan-in",
        type=at_least(2),
        default=FAN_IN,
        metavar="N",
        help=f"with over 2N workers, a relay speaks for every N hosts and workers (default: {FAN_IN})",
    )


def _add_save_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--from-save", type=at_least(0), metavar="STEP", help="go back to an older save (default: the newest)")
    add(
        "--keep-saves",
        type=at_least(KEPT),
        default=KEPT,
        metavar="N",
        help=f"how many saves are kept (default: {KEPT})",
    )


def add_cluster_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--etcd", required=True, metavar="A:PORT,B:PORT", help="etcd's members, each with https:// in front for TLS")
    add(
        "--advertise",
        default="",
        metavar="HOST",
        help="the name or address at which peers reach us (default: our address towards etcd)",
    )
    add(
        "--bind",
        default="",
        metavar="ADDRESS",
        help="the address to listen on (default: our address towards etcd, or all with --advertise)",
    )


def job_file(flags: Namespace) -> JobFile:
    return JobFile(str(Path(flags.job).absolute()), tuple(flags.set), Arithmetic(flags.arithmetic, flags.threads))


def enter_environment(arithmetic: Arithmetic) -> None:
    """Starts this command again, unless its variables are right for the arithmetic."""
    if not (wanted := environment(arithmetic)).items() <= os.environ.items():
        os.execve(sys.executable, [sys.executable, "-P", "-m", "unbroken", *sys.argv[1:]], os.environ | wanted)


def directory(flags: Namespace) -> str:
    """Absolute, since a job may change its working directory."""
    return flags.dir if "://" in flags.dir or not flags.dir else str(Path(flags.dir).absolute())


def host_settings(flags: Namespace, memory: int) -> Settings:
    return Settings(
        job=job_file(flags),
        directory=directory(flags),
        workers=flags.workers,
        wishes=Wishes(flags.stages, flags.max_stages, flags.schedule),
        memory=flags.memory or memory,
        deadline=flags.deadline,
        cadence=flags.save_every,
        exchange=flags.exchange,
        from_save=flags.from_save,
        max_restarts=flags.max_restarts,
        etcd=getattr(flags, "etcd", ""),
        bind=getattr(flags, "bind", ""),
        advertise=getattr(flags, "advertise", ""),
        ports=flags.ports,
        stop_timeout=flags.stop_timeout,
        trace=flags.trace,
        repair=not flags.no_repair,
        keep_saves=flags.keep_saves,
        fan_in=flags.fan_in,
        call_timeout=flags.call_timeout,
    )
