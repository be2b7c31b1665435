"""The audit on one machine: python -m tests.audit.local {run,check,doctor,timeline}. See tests/audit/README.md.

Exit status: 0 if every promise held, 1 if one was broken, 2 if there is no verdict on some run.
"""

import argparse
import json
import math
import os
import shutil
import sys
import sysconfig
from functools import partial
from pathlib import Path

from tests import standin

from . import checker, doctor, recording, timeline
from .checker.record import load
from .director import ENDINGS, EPISODES
from .nodes import FEATURES, NotSetUp

VERDICTS = ("every promise held", "BROKEN", "NO VERDICT")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record and check one run for each seed and store")
    run.add_argument("out", type=Path, help="a new folder for the records")
    run.add_argument("--seeds", type=int, nargs="+", default=[1])
    run.add_argument("--stores", choices=("dir", "s3"), nargs="+", default=["dir", "s3"])
    run.add_argument("--seconds", type=float, default=240, help="no episode begins later; the run then goes to its end")
    run.add_argument("--only", choices=[*EPISODES, *ENDINGS], nargs="+", default=[], help="play only these episodes")
    run.add_argument("--slow", action="store_true", help="narrow links and slow builders, for faults within recoveries")
    run.add_argument("--with", dest="features", choices=FEATURES, nargs="+", default=[], help="see the README")
    run.add_argument("--hosts", type=int, default=6)
    run.add_argument("--deadline", type=float, help="this and the next flags override what the seed chose")
    run.add_argument("--stages", type=int)
    run.add_argument("--pace", type=float, help="seconds that each forward pass sleeps")
    run.add_argument("--flags", help="further flags of `join`, as one string")
    commands.add_parser("check", help="check a record again").add_argument("folder", type=Path)
    commands.add_parser("doctor", help="show that a doctored record fails").add_argument("folder", type=Path)
    show = commands.add_parser("timeline", help="print the seconds around a finding")
    show.add_argument("folder", type=Path)
    show.add_argument("start", type=float, nargs="?", default=0)
    show.add_argument("end", type=float, nargs="?", default=math.inf)
    return parser.parse_args()


def audit(flags: argparse.Namespace, seed: int, store: str) -> int:
    """Records one run, and checks it against the reference, which the runs in `flags.out` share if their jobs agree."""
    folder = flags.out.resolve() / f"{seed}-{store}"
    folder.mkdir()
    reference = folder / "reference"
    reference.mkdir() if "future" in flags.features else reference.symlink_to("../reference")
    config = recording.configure(flags, seed, store)
    print(json.dumps(config), flush=True)
    failed = recording.isolated(partial(recording.record, folder, config, flags.seconds, flags.only))
    shutil.rmtree(folder / "disks", ignore_errors=True)
    try:
        if failed:
            raise NotSetUp("the recorder failed")
        recording.reference(reference, load(folder))
    except NotSetUp as error:
        print(f"Seed {seed}: no verdict: {error}. See {folder}.")
        return 2
    return checker.report(folder)


def run(flags: argparse.Namespace) -> int:
    os.environ["PATH"] = sysconfig.get_path("scripts") + os.pathsep + os.environ["PATH"]
    if os.geteuid() or not all(map(shutil.which, ("ip", "nft"))):
        print("The audit needs root, `ip` (iproute2) and `nft` (nftables).", file=sys.stderr)
        return 2
    if flags.out.exists():
        print(f"{flags.out} exists. Name a new folder, since each commit needs its own reference.", file=sys.stderr)
        return 2
    (flags.out / "reference").mkdir(parents=True)
    if "cuda" in flags.features:
        os.environ |= standin.environment()
    statuses = {(seed, store): audit(flags, seed, store) for seed in flags.seeds for store in flags.stores}
    print(*(f"seed {seed} on {store}: {VERDICTS[status]}" for (seed, store), status in statuses.items()), sep="\n")
    return 1 if 1 in statuses.values() else max(statuses.values())


def main() -> int:
    flags = parse_arguments()
    if flags.command == "run":
        return run(flags)
    if flags.command == "timeline":
        timeline.show(load(flags.folder), flags.start, flags.end)
        return 0
    return (checker if flags.command == "check" else doctor).report(flags.folder)


if __name__ == "__main__":
    sys.exit(main())
