"""The commands that read a run's directory, such as `status`, `verify`, `export` and `dashboard`."""

import json
import os
import sys
from argparse import Namespace
from collections.abc import Callable, Iterator
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from unbroken.cli import flags
from unbroken.cli.display import encode_event, format_layers, format_loss
from unbroken.cli.parser import AddCommand, Parser, at_least, local_path, location
from unbroken.cli.watched import watched
from unbroken.device.arithmetic import environment
from unbroken.errors import Refused
from unbroken.numerics.job_file import JobFile

if TYPE_CHECKING:
    from unbroken.observe.status import StatusReport

_ACTIVITY_LABELS = {"sum": "accumulate", "exchange": "all-reduce", "save": "checkpoint"}
_REPLAYED_JOB = "_UNBROKEN_REPLAYED_JOB"
"""The environment variable in which `replay` and `evaluate` hand the job file to their own second start."""


def register(add_command: AddCommand) -> None:
    def add(name: str, run: Callable[[Namespace], int], about: str) -> Parser:
        parser = add_command(name, run, about)
        parser.add_argument("dir", type=location, metavar="DIR", help="the run's directory, or s3://bucket/prefix")
        return parser

    parser = add("status", _status, "Show a run's step, loss, last checkpoint, layout and missing workers.")
    # --json gives the fields in a form that programs can parse. It is off because people read the table more easily.
    # Turn it on in scripts. No gain was measured, and no journal entry covers it.
    parser.switch("--json", "print one JSON object", unset="a table")

    parser = add("history", _history, "Print a run's events as JSON lines.")
    # --examples shows which data each step used; that gain was not measured. It is off because the indices are most of
    # a history (journal/watching.md). Turn it on to find the batch behind a spike, or to audit an epoch.
    parser.switch("--examples", "include the data set indices that each step used")

    parser = add("verify", _verify, "Check a run's history and checkpoints. Exit 1 if a promise was broken.")
    parser.option("--against DIR", location, "another run; compare every step that both have")

    parser = add("export", _export, "Write a checkpoint as safetensors, for the model or nn.Sequential(*layers).")
    parser.add_argument("out", type=local_path, metavar="OUT", help="a folder on this machine")
    about = "write for from_pretrained or peft; a MODEL must have the run's configuration (default: off)"
    parser.add_argument("--huggingface", nargs="?", const="", metavar="MODEL", help=about)
    # --changed-layers exports a model whose layers the job has patched. It is off because transformers would load it
    # without the patches. Turn it on if they do not change the outputs, or if you apply them again
    # (journal/bugs/fork-ignores-changed-code.md).
    parser.switch("--changed-layers", "with --huggingface: export although the job has changed the model's layers")
    parser.switch("--accept-doubt", "export a fork although its parent's checkpoint has since been put in doubt")
    parser.option("--step N", at_least(1), "the checkpoint to export", unset="the newest")
    parser.choice("--dtype", ("same", "float32", "bfloat16", "float16"), "the type of the floating-point weights")
    parser.switch("--dcp", "write the weights and the optimizer's state as torch.distributed.checkpoint does")
    parser.option("--job JOB.py", local_path, "with --dcp: the job file", unset="the one that the run recorded")
    flags.add_set_flag(parser)

    parser = add("replay", _replay, "Recompute a past step from a checkpoint and compare it with the history.")
    parser.add_argument("--step", type=at_least(1), required=True, metavar="N", help="the step to recompute")
    parser.option("--job JOB.py", local_path, "the job file", unset="the file and --set values that the run recorded")
    flags.add_set_flag(parser)
    parser.option("--from-save STEP", at_least(0), "checkpoint to start from, or 0", unset="the last before step N")

    parser = add("trace", _trace, "Show where a step's time went, and write a timeline for ui.perfetto.dev.")
    parser.add_argument("--step", type=int, required=True, help="a step that the run recorded with --trace")
    parser.option("--out FILE.json", local_path, "where to write the timeline")

    parser = add("dashboard", _dashboard, "Serve a live or past run's dashboard and Prometheus metrics.")
    flags.add_dashboard_flag(parser, optional=False)

    add("tensorboard", _tensorboard, "Update the TensorBoard files in DIR/tensorboard.")

    parser = add("wandb", _wandb, "Log the steps so far to Weights & Biases.")
    parser.add_argument("project", type=flags.wandb_project, metavar="PROJECT", help="the project to log to")


def _status(args: Namespace) -> int:
    from unbroken.observe.status import status

    report = status(args.dir)
    print(msgspec.json.encode(report).decode() if args.json else format_status(report))
    return 0


def format_status(report: "StatusReport") -> str:
    return "\n".join(f"{name:11} {text}" for name, text in _status_rows(report))


def _status_rows(report: "StatusReport") -> Iterator[tuple[str, str]]:
    yield "state", f"{report.state}. {report.detail}" if report.detail else report.state
    yield "step", f"{report.step} of {report.steps}"
    yield "loss", ("none" if report.step else "none yet") if report.loss is None else f"{report.loss:.4f}"
    for one in report.evaluated.each_set() if report.evaluated else ():
        yield "eval loss", f"{format_loss(one.loss)} at step {one.step}{f' on {one.name}' if one.name else ''}"
    yield "checkpoint", f"step {report.saved}" if report.saved else "none yet"
    for fork in reversed(report.lineage):
        yield "fork of", fork.describe()
    if report.live and report.etcd:
        yield "etcd", report.etcd
    if report.live and report.relays:
        yield "relays", ", ".join(report.relays)
    if layout := report.layout:
        coordinator = f"coordinated by process {layout.coordinator.pid} on {layout.coordinator.host}"
        yield "layout", f"{layout.schedule}, {coordinator}" + ("" if report.live else " (when the run was last live)")
        for stage, group in groupby(layout.workers, key=lambda worker: worker.stage):
            workers = list(group)
            more = f" and {len(workers) - 8} more" if len(workers) > 8 else ""
            names = ", ".join(worker.id for worker in workers[:8]) + more
            yield f"  stage {stage}", f"layers {format_layers(workers[0].layers)} on {names}"
    for worker, speed in report.slow.items():
        yield "slow", f"{worker}, at {speed:.0%} of the usual speed"
    for worker, reason in report.missing.items():
        yield "missing", f"{worker}: {reason}"
    for worker in report.left:
        yield "left", worker


def _history(args: Namespace) -> int:
    from unbroken.observe.history import history

    sys.stdout.buffer.writelines(encode_event(event) + b"\n" for event in history(args.dir, args.examples))
    sys.stdout.flush()
    return 0


def _verify(args: Namespace) -> int:
    from unbroken.observe.verify import verify

    result = verify(args.dir, args.against)
    print(result)
    return 0 if result.ok else 1


def _export(args: Namespace) -> int:
    if args.dcp:
        return _export_dcp(args)
    if args.job or args.set:
        raise Refused("Only an export with --dcp loads the job. Drop --job and --set.")
    if os.path.isdir("/sys/kernel/mm/transparent_hugepage"):  # Page faults would be a third of an export's time.
        os.environ.setdefault("THP_MEM_ALLOC_ENABLE", "1")
    import torch

    dtype = None if args.dtype == "same" else getattr(torch, args.dtype)
    if args.huggingface is not None:
        from unbroken import huggingface

        step = huggingface.export(
            args.dir,
            args.out,
            args.huggingface or None,
            step=args.step,
            dtype=dtype,
            changed_layers=args.changed_layers,
            accept_doubt=args.accept_doubt,
        )
    else:
        from unbroken.observe.export import export

        step = export(
            args.dir,
            args.out,
            warn=partial(print, file=sys.stderr),
            step=args.step,
            dtype=dtype,
            accept_doubt=args.accept_doubt,
        )
    print(f"exported step {step} to {args.out}")
    return 0


def _export_dcp(args: Namespace) -> int:
    if args.huggingface is not None or args.dtype != "same":
        raise Refused("--dcp writes the state as it was trained, so it takes neither --huggingface nor --dtype.")
    directory, out = flags.directory(args), args.out if "://" in args.out else str(Path(args.out).absolute())
    file = job_of_run(args, directory)

    def write() -> int:
        from unbroken.observe.export_dcp import export_dcp

        step = export_dcp(directory, out, file, args.step, args.accept_doubt, partial(print, file=sys.stderr))
        print(f"exported step {step} to {args.out}", flush=True)
        return 0

    return watched(write)


def job_of_run(args: Namespace, directory: str) -> JobFile:
    """Starts this command again, in the environment that the job's arithmetic needs. Only then does it return."""
    if not (encoded := os.environ.pop(_REPLAYED_JOB, "")):
        # Always in a new process: S3's client has started threads in this one, and they do not survive a fork.
        found = _replayed_job(args, directory)
        flags.execute_again(environment(found.arithmetic) | {_REPLAYED_JOB: json.dumps(msgspec.to_builtins(found))})
    return msgspec.convert(json.loads(encoded), JobFile)


def _replay(args: Namespace) -> int:
    directory = flags.directory(args)
    file = job_of_run(args, directory)

    def compare() -> int:
        from unbroken.checkpoint.store import StoreError
        from unbroken.observe.replay import replay

        try:
            return 0 if replay(directory, file, args.step, args.from_save, partial(print, flush=True)) else 1
        except StoreError as error:  # Status 1 would say that a result differs.
            raise Refused(f"The run cannot be replayed now: {error}") from None

    return watched(compare)


def _replayed_job(args: Namespace, directory: str) -> JobFile:
    from unbroken.observe.history import open_run, trusted_job_file

    arithmetic = open_run(directory)[1].job.arithmetic
    if args.job:
        return JobFile(str(Path(args.job).absolute()), tuple(args.set), arithmetic)
    recorded = trusted_job_file(directory)
    return JobFile(recorded.path, (*recorded.arguments, *args.set), arithmetic)


def _trace(args: Namespace) -> int:
    from unbroken.observe.trace import breakdown, load_step, perfetto

    traces = load_step(args.dir, args.step)
    total = sum((by_activity := breakdown(traces)).values())
    for activity, seconds in by_activity.items():
        print(f"{_ACTIVITY_LABELS.get(activity, activity):10} {1000 * seconds:9.1f} ms {seconds / total:6.1%}")
    if args.out:
        try:
            Path(args.out).write_bytes(msgspec.json.encode(perfetto(traces)))
        except OSError as error:
            raise Refused(f"Cannot write {args.out}: {error.strerror}. Give --out another path.") from None
    return 0


def _dashboard(args: Namespace) -> int:
    from unbroken.observe.dashboard.server import DashboardServer
    from unbroken.observe.history import open_run
    from unbroken.observe.sidecars import listen, root_path, url_of

    try:
        open_run(args.dir)
    except Refused as error:  # The dashboard may be started before the run.
        print(f"{error} The dashboard waits for the run to start.", file=sys.stderr)
    with DashboardServer(listen(*args.dashboard), flags.directory(args), root_path(args.dashboard[0])) as server:
        print(url_of(server.socket, server.root), flush=True)
        server.serve_forever()
    return 0


def _tensorboard(args: Namespace) -> int:
    from unbroken.observe.history import open_run
    from unbroken.observe.sidecars import require_tracker

    require_tracker("tensorboard")
    from unbroken.observe.tensorboard import FOLDER, update_event_files

    print(f"{args.dir.rstrip('/')}/{FOLDER} reaches step {update_event_files(open_run(args.dir)[0])}")
    return 0


def _wandb(args: Namespace) -> int:
    from unbroken.observe.sidecars import require_tracker

    require_tracker("wandb")
    from unbroken.observe.wandb import log_run

    print("{} reaches step {}".format(*log_run(args.dir, args.project)))
    return 0
