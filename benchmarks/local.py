"""Measures Unbroken and the peers on one machine. README.md defines the settings and the figures.

python benchmarks/local.py once llama-12
python benchmarks/local.py compare llama-12                        # this tree against main, side by side
python benchmarks/local.py no-faults local-12                      # `make bench`
python benchmarks/local.py no-faults llama --peers "" --unbroken old=31758e7 --unbroken now= --same-bits
python benchmarks/local.py no-faults local-12 --peers "" --unbroken now= --unbroken "gpipe=--schedule gpipe"
python benchmarks/local.py storm local-12 --gap 15 --steps 100 --peers torchft-flat,torchrun --schedule dualpipe-v
python benchmarks/local.py time-lost local-12 --kinds crash,freeze --count 16 --step 1.1
"""

import sys
from argparse import ArgumentParser, RawDescriptionHelpFormatter
from pathlib import Path

from harness.local import compare, no_faults, once, storms, time_lost
from harness.local.contenders import parse_variant
from harness.machine import choose_gemm
from harness.settings import DEADLINE, add_setting_flags, core_list
from peers.commands import PEERS
from peers.config import SCHEDULES


def add_variant_flag(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--unbroken",
        action="append",
        type=parse_variant,
        metavar='"NAME=[TREE] FLAGS"',
        help="a variant of Unbroken; TREE is a folder or a git revision. Repeat it to compare (default: this tree)",
    )


def add_once_flags(parser: ArgumentParser) -> None:
    add_variant_flag(parser)
    parser.add_argument("--warm-up", type=int, default=5, help="steps that are not timed, at least 1 (default: 5)")
    parser.add_argument("--steps", type=int, default=10, help="steps that are timed (default: 10)")


def add_compare_flags(parser: ArgumentParser) -> None:
    add, variant = parser.add_argument, {"type": parse_variant, "metavar": '"NAME=[TREE] FLAGS"'}
    add("--old", default="old=main", **variant, help="TREE is a folder or a git revision (default: old=main)")
    add("--new", default="new=", **variant, help="(default: this tree)")
    add("--pairs", type=int, default=2, help="how often both are run; the cores are swapped each time (default: 2)")
    add("--first-pair", type=int, default=1, metavar="N", help="an even number starts with the cores swapped")
    add("--warm-up", type=int, default=3, help="steps that are not timed, at least 1 (default: 3)")
    add("--steps", type=int, default=8, help="steps that are timed (default: 8)")


def add_comparison_flags(parser: ArgumentParser) -> None:
    add_variant_flag(parser)
    add = parser.add_argument
    # --no-unbroken saves the time of Unbroken's runs. It is off because a fair comparison alternates them with the
    # peers' (journal/like-for-like.md). Turn it on to debug a peer. The gain was not measured.
    add("--no-unbroken", action="store_true", help="run only the peers")
    add("--peers", type=_names, default=PEERS, help=f'"" for none (default: {",".join(PEERS)})')
    add("--ideal-seconds", type=float, default=10.0, help="how long to measure the ideal (default: 10)")
    add("--ideal-micro-batch", type=int, metavar="N", help="the ideal's micro-batch size (default: the fastest)")
    add("--title", help="append the raw results to results/SETTING.jsonl, under this title")


def add_no_faults_flags(parser: ArgumentParser) -> None:
    add_comparison_flags(parser)
    add = parser.add_argument
    add("--rounds", type=int, default=3, help="runs of each contender (default: 3)")
    add("--first-round", type=int, default=1, metavar="N", help="to continue a series, with its order and its cores")
    add("--beside", type=core_list, default=[], metavar="CORES", help="run the first contender beside each other one")
    add("--warm-up", type=int, default=12, help="steps that are not timed, at least 1 (default: 12)")
    add("--steps", type=int, default=40, help="steps that are timed (default: 40)")
    add("--schedules", type=_names, default=list(SCHEDULES), help=f"the peers get the fastest of {','.join(SCHEDULES)}")
    # --same-bits catches a change that alters the results. It is off because variants may differ on purpose, as in
    # their GEMM. Turn it on to compare two commits, as journal/one-machine.md does. No gain was measured.
    add("--same-bits", action="store_true", help="fail unless all runs of Unbroken have the same losses and hashes")
    # --pinned gives a like baseline for --slow-after; that gain was not measured. It is off because it stops the
    # rotation of cores, which users get. Turn it on beside a run with --slow-after (journal/step-overheads.md).
    add("--pinned", action="store_true", help="pin each worker to its own core, as --slow-after does")
    add("--slow-after", type=int, metavar="STEP", help="after this step, a busy loop shares one worker's core")
    add("--slow-until", type=int, metavar="STEP", help="stop the busy loop after this step (default: never)")
    add("--slow-worker", type=int, default=0, metavar="N", help="that worker's index in the first layout (default: 0)")


def add_storm_flags(parser: ArgumentParser) -> None:
    add_comparison_flags(parser)
    add = parser.add_argument
    add("--gap", type=float, default=15.0, help="mean seconds between faults (default: 15)")
    add("--seeds", type=lambda text: list(map(int, text.split(","))), default=[1, 2, 3], help="(default: 1,2,3)")
    add("--faults", metavar="FILE", help="a list of faults instead of the storm, as `unbroken chaos` takes it")
    add("--steps", type=int, default=250, help="the length of Unbroken's runs (default: 250)")
    add("--seconds", type=float, help="how much of each run is timed (default: all of Unbroken's, or ten gaps)")
    add("--against", type=Path, metavar="DIR", help="a run without faults to compare bits with (default: make one)")
    add("--beside", type=core_list, metavar="CORES", help="run a twin without faults there; even seeds swap the cores")
    add("--peer-timeout", type=float, default=DEADLINE, metavar="SECONDS", help=f"(default: {DEADLINE:g})")
    add("--schedule", choices=SCHEDULES, default="1f1b", help="for the peers; no-faults finds the best (default: 1f1b)")


def add_time_lost_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--kinds", type=_names, required=True, help="the kinds of fault, which are injected in turn")
    add("--count", type=int, default=30, help="how many faults to inject (default: 30)")
    add("--step", type=float, required=True, help="seconds that a step takes without faults")
    # --coordinator times a failover with each fault. It is off because most faults strike other hosts. Turn it on to
    # measure a change to elections (journal/failover.md). It changes what is measured, and has no measured gain.
    add("--coordinator", action="store_true", help="aim every fault at the coordinator's host")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="an extra flag for `unbroken chaos`")


def _names(text: str) -> list[str]:
    return [name for name in text.split(",") if name]


def main() -> int:
    parser = ArgumentParser(description=__doc__, formatter_class=RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    for name, module, add_flags, purpose in (
        ("once", once, add_once_flags, "one short run: tokens a second, the time to step 1 and the results' hash"),
        (
            "compare",
            compare,
            add_compare_flags,
            "two revisions side by side: speed, bits, and where a step's time goes",
        ),
        ("no-faults", no_faults, add_no_faults_flags, "goodput without faults, or with one slowed worker"),
        ("storm", storms, add_storm_flags, "goodput under seeded faults (needs root)"),
        ("time-lost", time_lost, add_time_lost_flags, "the time that each kind of fault costs (needs root)"),
    ):
        command = commands.add_parser(name, help=purpose, description=module.__doc__)
        command.set_defaults(main=module.main)
        add_setting_flags(command)
        add_flags(command)
    flags = parser.parse_args()
    choose_gemm(flags.gemm)
    return flags.main(flags)


if __name__ == "__main__":
    sys.exit(main())
