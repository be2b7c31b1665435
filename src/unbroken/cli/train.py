"""The commands that train: `run`, `join` and `reference`."""

import os
import re
import resource
import secrets
import sys
import time
from argparse import ArgumentTypeError, Namespace
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from unbroken.cli import IMPORTED, flags
from unbroken.cli.display import display
from unbroken.cli.parser import AddCommand, at_least, location, place_name
from unbroken.cli.watched import watched
from unbroken.comm.etcd import plain_endpoints
from unbroken.comm.secret import given_token
from unbroken.comm.settings import Choices, InitFrom
from unbroken.errors import MustStartAgain, Refused
from unbroken.numerics.job_file import JobFile

_MOST_SKIPPED = 10**15
_BUFFER_CHOICE = r"([^=]+=)?(saved|built)", "saved, built, PATTERN=saved or PATTERN=built"
_SOURCE_CHOICE = r"same|new|[0-9]{1,9}=(same|new|[0-9]{1,9})", "same, new, NUMBER=NUMBER or NUMBER=new"


def register(add_command: AddCommand) -> None:
    run = add_command("run", _run, "Train on this machine. Run the same command again to resume.")
    join = add_command("join", _join, "Add this host to a cluster. The same command works on every host, at any time.")
    reference = add_command("reference", _reference, "Train in one process. Every run must match this bit for bit.")
    for parser in (run, join, reference):
        flags.add_job_flags(parser)
        flags.add_output_flags(parser)
        about = "begin as a fork of another run's checkpoint, by default its newest; may stay on the line"
        parser.option("--init-from DIR[@STEP]", checkpoint_of_a_run, about, unset="begin at step 0")
        parser.option("--skip-examples N", _count_of_examples, "move a fork's position in the data on", unset="none")
        parser.switch("--weights-only", "let a fork take only the weights, and begin at step 0")
        # --changed-layers lets a fork change a setting such as dropout. It is off because an edit by mistake would give
        # the parent's weights another meaning. Turn it on if you mean it (journal/bugs/fork-ignores-changed-code.md).
        parser.switch("--changed-layers", "let a fork's layers have other code or settings than its parent's")
        about = "where a fork builds a buffer otherwise than it was saved; PATTERN=built,saved chooses by name"
        parser.option("--buffers saved|built", partial(_choices, _BUFFER_CHOICE), about, unset="refuse the fork")
        about = "where a fork cannot tell which of its parent's a source is; 0=1,2=new chooses by number"
        parser.option("--sources same|new", partial(_choices, _SOURCE_CHOICE), about, unset="refuse the fork")
    for parser in (run, join):
        flags.add_host_flags(parser)
        about = "this machine's name, if the host name is not that, as in a pod"
        parser.option("--machine NAME", place_name, about, "", unset="the host name")
        about = "hosts with one name may fail together, so each layer is kept in two racks"
        parser.option("--rack NAME", place_name, about, "", unset="none")
        about = "the link between hosts with different names may be slow, so the layout sends little over it"
        parser.option("--site NAME", place_name, about, "", unset="none")
        flags.add_dashboard_flag(parser, optional=True)
        # --tensorboard keeps TensorBoard's curves current during the run; that gain was not measured. It is off because
        # it needs an optional package and adds many small files to the store. With the dashboard it took at most 0.4%
        # of 12 cores. Turn it on if you watch runs in TensorBoard (journal/watching.md).
        parser.switch("--tensorboard", "write TensorBoard files to DIR/tensorboard")
        parser.option("--wandb PROJECT", flags.wandb_project, "log to this project of Weights & Biases", unset="off")
    join.add_argument("--etcd", required=True, metavar="A:PORT,B:PORT", help="etcd endpoints; prefix https:// for TLS")
    join.option("--forget-run ID", str, "use a --dir that was emptied or replaced on purpose", unset="none")
    route = "the local address of the route to etcd"
    join.option("--advertise HOST", str, "name or address at which other hosts reach this one", "", unset=route)
    about = "address or interface to listen on"
    join.option("--bind ADDRESS", str, about, "", unset=f"{route}, or all with --advertise")


def checkpoint_of_a_run(text: str) -> InitFrom:
    """Only digits after the last @ are a step. The path is made absolute, since a job may change directory."""
    place, at, step = text.rpartition("@")
    has_step = bool(at) and step.isdecimal()
    if not (place := location(place if has_step else text)) or not place.isprintable():
        raise ArgumentTypeError(f"{text!r} is not a run's directory or s3:// URL, with an optional @STEP")
    place = place.rstrip("/") if place.startswith("s3://") else str(Path(place).absolute())
    return InitFrom(place, at_least(0)(step) if has_step else None)


def _count_of_examples(text: str) -> int:
    if (count := at_least(0)(text)) > _MOST_SKIPPED:
        raise ArgumentTypeError(f"{text} is more than {_MOST_SKIPPED}")
    return count


def _choices(form: tuple[str, str], text: str) -> Choices:
    """`form` has the pattern of an item, and its description."""
    pattern, described = form
    items = [item.strip() for item in text.split(",")]
    for item in items:
        if not re.fullmatch(pattern, item):
            raise ArgumentTypeError(f"{item!r} is not {described}")
    pairs = ((key, choice) for key, _, choice in (item.rpartition("=") for item in items))
    return tuple(sorted(pairs, key=lambda pair: not pair[0]))


def _with_fork_flags(args: Namespace) -> InitFrom | None:
    names = "changed_layers", "skip_examples", "weights_only", "buffers", "sources"
    given = {name: getattr(args, name) for name in names if getattr(args, name)}
    if given and not args.init_from:
        raise Refused(f"--{min(given).replace('_', '-')} is for a fork. Add --init-from DIR, and give a new --dir.")
    return replace(args.init_from, **given) if args.init_from else None


def _run(args: Namespace) -> int:
    return _run_agent(args, given_token() or secrets.token_urlsafe(32))


def _join(args: Namespace) -> int:
    if not args.etcd.strip():
        raise Refused("--etcd needs at least one HOST:PORT.")
    args.etcd = plain_endpoints(args.etcd)
    if not given_token():
        raise Refused("Set UNBROKEN_TOKEN to the run's secret, the same on every host (try `openssl rand -hex 32`).")
    return _run_agent(args, given_token())


def _start_time() -> float:
    """The Unix time at which this process began, unless it has run other commands, as a shell may before an `exec`."""
    if not resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt:
        with suppress(OSError, ValueError, IndexError):
            ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]) + 1
            return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
    return IMPORTED


def _run_agent(args: Namespace, token: str) -> int:
    began, args.init_from = _start_time(), _with_fork_flags(args)
    from unbroken.agent.main import run_agent
    from unbroken.agent.processes.memory_limit import worker_share
    from unbroken.observe.sidecars import sidecars

    settings = flags.host_settings(args, worker_share(args.device, flags.workers(args)))
    stdout = os.dup(sys.stdout.fileno())  # `display` redirects it.
    with (
        suppress(MustStartAgain),
        display(args.json) as print_event,
        sidecars(settings.directory, args.dashboard, args.tensorboard, args.wandb, print_event) as (show, url),
    ):
        return run_agent(settings, token, show, dashboard=url, began=began)
    # A new process keeps nothing of a timeline or keys that the run has left, and loads and checks the job afresh.
    os.dup2(stdout, sys.stdout.fileno())
    return os.execv(sys.executable, [sys.executable, "-P", "-m", "unbroken", *sys.argv[1:]])


def _reference(args: Namespace) -> int:
    file, args.init_from = flags.job_file(args), _with_fork_flags(args)
    flags.enter_environment(file.arithmetic)
    return watched(partial(_train_reference, args, file))


def _train_reference(args: Namespace, file: JobFile) -> int:
    from unbroken.agent.reference import reference

    with display(args.json) as show:
        reference(file, flags.directory(args), show, args.init_from)
    return 0
