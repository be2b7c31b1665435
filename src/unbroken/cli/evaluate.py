"""The command `evaluate`."""

import time
from argparse import Namespace
from functools import partial

from msgspec.structs import replace

from unbroken.cli import flags
from unbroken.cli.display import display
from unbroken.cli.inspection import job_of_run
from unbroken.cli.parser import AddCommand, local_path
from unbroken.cli.train import checkpoint_of_a_run
from unbroken.cli.watched import watched
from unbroken.events import Warned
from unbroken.numerics.job_file import JobFile


def register(add_command: AddCommand) -> None:
    parser = add_command("evaluate", _evaluate, "Evaluate a kept checkpoint on a job's held-out sets, in one process.")
    parser.add_argument("job", type=local_path, metavar="JOB.py", help="the run's job, with any held-out sets")
    about = "the run's directory or s3:// URL, and the step if it is not the newest"
    parser.add_argument("checkpoint", type=checkpoint_of_a_run, metavar="DIR[@STEP]", help=about)
    flags.add_set_flag(parser)
    parser.switch("--json", "print an `evaluated` event for each set", unset="a line of text")


def _evaluate(args: Namespace) -> int:
    return watched(partial(_show_evaluation, args, job_of_run(args, args.checkpoint.directory)))


def _show_evaluation(args: Namespace, file: JobFile) -> int:
    from unbroken.observe.evaluate import evaluate

    with display(args.json) as show:
        place = args.checkpoint
        evaluated = evaluate(place.directory, file, place.step, lambda message: show(Warned(time.time(), message)))
        show(replace(evaluated, time=time.time()))
    return 0
