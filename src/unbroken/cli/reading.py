"""The commands that read a run's store."""

import sys
from argparse import Namespace
from pathlib import Path

import msgspec

from unbroken.cli import flags as shared
from unbroken.errors import Refused


def register(add: shared.AddCommand) -> None:
    history = add("history", "Print a run's events as JSON lines.")
    shared.add_run_argument(history)
    history.add_argument(
        "--examples", action="store_true", help="add the indices that each step really used (default: off)"
    )
    history.set_defaults(command=_history)
    trace = add("trace", "Say where a step's time went, and write it as a file for ui.perfetto.dev.")
    shared.add_run_argument(trace)
    trace.add_argument("--step", type=int, required=True, help="a step that the run was given --trace for")
    trace.add_argument("--out", metavar="FILE.json", help="the file for Perfetto (default: none)")
    trace.set_defaults(command=_trace)
    verify = add("verify", "Check a run's record and saves against the promises. Exit 0 or 1.")
    shared.add_run_argument(verify)
    verify.add_argument(
        "--against", metavar="DIR", help="also compare every step that this run has too (default: none)"
    )
    verify.set_defaults(command=_verify)
    status = add("status", "Show how a run is doing.")
    shared.add_run_argument(status)
    status.add_argument("--json", action="store_true", help="print one JSON object (default: a table)")
    status.set_defaults(command=_status)
    export = add("export", "Write the newest save's weights as safetensors, for nn.Sequential(*layers).")
    shared.add_run_argument(export)
    export.add_argument("out", metavar="OUT", help="a folder on this machine")
    export.add_argument(
        "--huggingface",
        metavar="MODEL",
        help="write for from_pretrained: the folder with the job's config.json (default: do not)",
    )
    export.set_defaults(command=_export)


def _history(flags: Namespace) -> int:
    from unbroken.observe.history import history

    for event in history(flags.dir, flags.examples):
        sys.stdout.buffer.write(msgspec.json.encode(event) + b"\n")
    sys.stdout.flush()
    return 0


def _verify(flags: Namespace) -> int:
    from unbroken.observe.verify import verify

    verdict = verify(flags.dir, flags.against)
    print(verdict)
    return 0 if verdict.ok else 1


def _status(flags: Namespace) -> int:
    from unbroken.observe.status import describe, status

    report = status(flags.dir)
    print(msgspec.json.encode(report).decode() if flags.json else describe(report))
    return 0


def _export(flags: Namespace) -> int:
    if flags.huggingface:
        from unbroken import huggingface

        step = huggingface.export(flags.dir, flags.out, flags.huggingface)
    else:
        from unbroken.observe.export import export

        step = export(flags.dir, flags.out, warn=lambda text: print(text, file=sys.stderr))
    print(f"exported step {step} to {flags.out}")
    return 0


def _trace(flags: Namespace) -> int:
    from unbroken.observe.trace import breakdown, load_step, perfetto

    traces = load_step(flags.dir, flags.step)
    seconds = breakdown(traces)
    for activity, own in seconds.items():
        print(f"{activity:9} {1000 * own:9.1f} ms {own / sum(seconds.values()):6.1%}")
    if flags.out:
        try:
            Path(flags.out).write_bytes(msgspec.json.encode(perfetto(traces)))
        except OSError as error:
            raise Refused(f"Cannot write {flags.out}: {error.strerror}.") from None
    return 0
