"""The fixed settings that the benchmarks measure, and the flags that select or override one. See README.md."""

import os
from argparse import ArgumentParser, Namespace
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
DEADLINE = 5.0
"""Seconds: `--deadline` in every setting, and the peers' timeout."""


@dataclass(frozen=True)
class Setting:
    """A job, and the flags with which it is trained."""

    job: str
    """Path of the job file, relative to the repository's root."""
    arguments: tuple[str, ...]
    """NAME=VALUE arguments of `job()`, as `--set` takes them. A later value overrides an earlier one."""
    workers: int
    stages: int
    save_every: str

    def job_args(self) -> list[str]:
        return [str(ROOT / self.job), *(word for argument in self.arguments for word in ("--set", argument))]

    def flags(self) -> list[str]:
        """The flags that `unbroken run`, `join` and `chaos` have in common."""
        return ["--stages", str(self.stages), "--save-every", self.save_every, "--deadline", str(DEADLINE)]

    def with_arguments(self, *arguments: str) -> "Setting":
        return replace(self, arguments=(*self.arguments, *arguments))


def _gpt(blocks: int, sequence: int, batch: int, micro_batch: int, width: int = 128) -> tuple[str, ...]:
    shape = (f"blocks={blocks}", f"width={width}", "heads=4", f"sequence={sequence}")
    return (*shape, f"batch={batch}", f"micro_batch={micro_batch}")


SETTINGS = {
    "local-12": Setting("examples/gpt.py", _gpt(16, 128, 192, 4), workers=12, stages=4, save_every="10"),
    "local-30": Setting("examples/gpt.py", _gpt(20, 128, 480, 4), workers=30, stages=5, save_every="10"),
    "llama-12": Setting("benchmarks/jobs/llama.py", ("blocks=8", "width=512"), workers=12, stages=4, save_every="10"),
    "smollm-3": Setting("benchmarks/jobs/smollm.py", ("batch=16", "published=False"), 3, stages=3, save_every="10"),
    "cluster-64": Setting("examples/gpt.py", _gpt(32, 1024, 256, 1), workers=64, stages=8, save_every="60s"),
    "short-64": Setting("examples/gpt.py", _gpt(24, 64, 768, 8, width=192), workers=64, stages=4, save_every="60s"),
    "cluster-512": Setting("examples/gpt.py", _gpt(32, 1024, 2048, 1), workers=512, stages=8, save_every="60s"),
    # The other three of the 1,000 hosts run two coordinators, and etcd with the store.
    "cluster-1000": Setting("examples/gpt.py", _gpt(32, 1024, 2048, 1), workers=997, stages=8, save_every="60s"),
    "large-model": Setting("examples/gpt.py", _gpt(38, 32, 16, 1, width=1536), workers=22, stages=10, save_every="10"),
    "convnet": Setting("examples/convnet.py", (), workers=12, stages=4, save_every="10"),
    "gru": Setting("examples/gru.py", (), workers=12, stages=4, save_every="10"),
    "moe": Setting("benchmarks/jobs/moe.py", (), workers=12, stages=4, save_every="10"),
    "llama": Setting("benchmarks/jobs/llama.py", (), workers=12, stages=4, save_every="10"),
}


def add_setting_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("setting", help=f"{', '.join(SETTINGS)}, or a job file to run with the flags of local-12")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job()")
    add("--workers", type=int, help="overrides the setting's value")
    add("--stages", type=int, help="overrides the setting's value")
    add("--save-every", help="overrides the setting's value")
    add("--gemm", choices=("own", "stock"), help="for the ideal and all trainers (default: Unbroken's choice)")
    add("--cores", type=core_list, metavar="0-11,14", help="(default: the last available cores, one per worker)")


def chosen_setting(flags: Namespace) -> Setting:
    setting = SETTINGS.get(flags.setting)
    if setting is None:
        setting = replace(SETTINGS["local-12"], job=str(Path(flags.setting).resolve()), arguments=())
    changes = {name: value for name in ("workers", "stages", "save_every") if (value := getattr(flags, name))}
    return replace(setting, **changes).with_arguments(*flags.set)


def chosen_cores(flags: Namespace) -> list[int]:
    return flags.cores or sorted(os.sched_getaffinity(0))[-chosen_setting(flags).workers :]


def core_list(text: str) -> list[int]:
    """Parses a list such as "0-11,14"."""
    ranges = [[int(end) for end in item.split("-")] for item in text.split(",")]
    return [core for ends in ranges for core in range(ends[0], ends[-1] + 1)]
