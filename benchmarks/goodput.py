"""Times one `unbroken run`, verifies it, and prints JSON. Flags that are not ours go to `run`.

python benchmarks/goodput.py desk --cores 0-11 --schedule gpipe
python benchmarks/goodput.py desk --tree first-version --slow-after 20
"""

import json
import sys
import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from ideal import measure_ideal
from machine import UNBROKEN, choose_gemm, commit, processor, started
from settings import ROOT, Setting, add_setting_flags, chosen_cores, chosen_setting
from timing import Slowdown, Watched, timing, watch
from trees import source_tree

_COOL_DOWN = 2
"""Steps at the end that are not timed. What a run does once, such as its last spot checks, would skew a short one."""


@dataclass(frozen=True)
class Trial:
    """What every trainer in a comparison is given."""

    setting: Setting
    cores: Sequence[int]
    warm_up: int
    steps: int
    """Timed ones, after the warm-up."""
    slowdown: Slowdown | None
    pinned: bool

    @property
    def timed(self) -> range:
        return range(self.warm_up + 1, self.warm_up + self.steps + 1)

    @property
    def last_step(self) -> int:
        return self.timed[-1] + _COOL_DOWN

    def job_words(self) -> list[str]:
        return self.setting.having(f"steps={self.last_step}").job_words()


def run_unbroken(trial: Trial, tree: Path, flags: Sequence[str], variables: Mapping[str, str]) -> tuple[Watched, bool]:
    """Also says whether the run passed `unbroken verify`. One that did not does not count."""
    environment = {"PYTHONPATH": str(tree / "src"), **variables}
    with tempfile.TemporaryDirectory(prefix="unbroken-bench-") as directory:
        words = [*UNBROKEN, "run", *trial.job_words(), "--dir", directory, "--workers", str(trial.setting.workers)]
        words += [*trial.setting.flags(), "--json", *flags]
        watched = watch(words, trial.cores, environment, trial.slowdown, trial.pinned)
        with started([*UNBROKEN, "verify", directory], trial.cores, environment) as verify:
            verdict, _ = verify.communicate()
    if verify.returncode:
        print(verdict, file=sys.stderr)
    return watched, verify.returncode == 0


def add_trial_flags(parser: ArgumentParser) -> None:
    add_setting_flags(parser)
    add = parser.add_argument
    add("--warm-up", type=int, default=12, help="steps that are not timed, at least 1 (default: 12)")
    add("--steps", type=int, default=40, help="steps that are timed (default: 40)")
    add("--pinned", action="store_true", help="pin each worker to a core of its own, as a slowdown does")
    add("--slow-after", type=int, metavar="STEP", help="from then on a busy loop shares one worker's core")
    add("--slow-until", type=int, metavar="STEP", help="(default: to the end)")
    add("--slow-worker", type=int, default=0, metavar="N", help="its place in the first layout (default: 0)")
    add("--ideal-seconds", type=float, default=10.0, help="to measure the ideal (default: 10)")


def chosen_trial(flags: Namespace) -> Trial:
    slowdown = Slowdown(flags.slow_after, flags.slow_until, flags.slow_worker) if flags.slow_after else None
    return Trial(chosen_setting(flags), chosen_cores(flags), flags.warm_up, flags.steps, slowdown, flags.pinned)


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    add_trial_flags(parser)
    parser.add_argument("--tree", default=str(ROOT), help="the folder or git revision to time (default: this one)")
    parser.add_argument("--ideal", type=float, help="tokens a second, or 0 for none (default: measure it first)")
    flags, others = parser.parse_known_args()
    choose_gemm(flags.gemm)
    trial, tree, ideal = chosen_trial(flags), source_tree(flags.tree), flags.ideal
    if ideal is None:
        ideal = measure_ideal(trial.setting, trial.cores, flags.ideal_seconds).total
    watched, verified = run_unbroken(trial, tree, others, {})
    if watched.status:
        sys.exit(f"The run ended with status {watched.status}. Its last event was {watched.events[-1:]}.")
    figures = asdict(timing(watched, trial.timed, ideal, trial.setting.workers, trial.slowdown))
    about = {"commit": commit(tree), "processor": processor(), "flags": others, "ideal": ideal, "verified": verified}
    print(json.dumps(about | figures, separators=(",", ":")))
    sys.exit(0 if verified else 1)


if __name__ == "__main__":
    main()
