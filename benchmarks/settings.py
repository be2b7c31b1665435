"""The fixed settings at which we measure, and the flags with which a benchmark picks one. See README.md."""

import os
from argparse import ArgumentParser, Namespace
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
DEADLINE = 5.0


@dataclass(frozen=True)
class Setting:
    job: str
    """The job file, from the top of the repository."""
    arguments: tuple[str, ...]
    """As `--set` takes them. A later one overrides an earlier."""
    workers: int
    stages: int
    save_every: str

    def job_words(self) -> list[str]:
        return [str(ROOT / self.job), *(word for argument in self.arguments for word in ("--set", argument))]

    def flags(self) -> list[str]:
        """Those that `run` and `join` share."""
        return ["--stages", str(self.stages), "--save-every", self.save_every, "--deadline", str(DEADLINE)]

    def having(self, *arguments: str) -> "Setting":
        return replace(self, arguments=(*self.arguments, *arguments))


def _gpt(blocks: int, sequence: int, batch: int, micro_batch: int, width: int = 128) -> tuple[str, ...]:
    shape = (f"blocks={blocks}", f"width={width}", "heads=4", f"sequence={sequence}")
    return (*shape, f"batch={batch}", f"micro_batch={micro_batch}")


SETTINGS = {
    "desk": Setting("examples/gpt.py", _gpt(16, 128, 192, 4), workers=12, stages=4, save_every="10"),
    "rack": Setting("examples/gpt.py", _gpt(32, 1024, 256, 1), workers=64, stages=8, save_every="60s"),
    "larkspur": Setting("examples/gpt.py", _gpt(32, 1024, 2048, 1), workers=512, stages=8, save_every="60s"),
    "oversize": Setting("examples/gpt.py", _gpt(38, 32, 16, 1, width=1536), workers=22, stages=10, save_every="10"),
    "convnet": Setting("examples/convnet.py", (), workers=12, stages=4, save_every="10"),
    "gru": Setting("examples/gru.py", (), workers=12, stages=4, save_every="10"),
    "moe": Setting("benchmarks/jobs/moe.py", (), workers=12, stages=4, save_every="10"),
    "llama": Setting("benchmarks/jobs/llama.py", (), workers=12, stages=4, save_every="10"),
}
SETTINGS |= {
    "local-12": SETTINGS["desk"],
    "cluster-64": SETTINGS["rack"],
    "short-64": Setting("examples/gpt.py", _gpt(24, 64, 768, 8, width=192), workers=64, stages=4, save_every="60s"),
    "cluster-512": SETTINGS["larkspur"],
}


def add_setting_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("setting", help=f"{', '.join(SETTINGS)}, or a job file to run as on desk")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job()")
    add("--workers", type=int, help="in place of the setting's")
    add("--stages", type=int, help="in place of the setting's")
    add("--save-every", help="in place of the setting's")
    add("--gemm", choices=("own", "stock"), help="for all sides alike (default: the one that Unbroken picks)")
    add("--cores", type=core_list, metavar="0-11,14", help="(default: the last ones that we may use, one for a worker)")


def chosen_setting(flags: Namespace) -> Setting:
    setting = SETTINGS.get(flags.setting)
    if setting is None:
        setting = replace(SETTINGS["desk"], job=str(Path(flags.setting).resolve()), arguments=())
    changes = {name: value for name in ("workers", "stages", "save_every") if (value := getattr(flags, name))}
    return replace(setting, **changes).having(*flags.set)


def chosen_cores(flags: Namespace) -> list[int]:
    return flags.cores or sorted(os.sched_getaffinity(0))[-chosen_setting(flags).workers :]


def core_list(text: str) -> list[int]:
    spans = [[int(end) for end in part.split("-")] for part in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]
