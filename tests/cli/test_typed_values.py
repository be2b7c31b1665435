"""Values as users type them on the command line mean what they seem to, or are refused."""

from pathlib import Path
from typing import Any, Literal, Optional

import pytest

from unbroken.cli.main import command_line
from unbroken.errors import Refused
from unbroken.job_arguments import arguments_for, split_settings


def annotated(
    flag: bool = True,
    count: int = 1,
    rate: float = 0.1,
    name: str = "",
    limit: Optional[float] = 1.0,  # noqa: UP045
    quoted: "bool | None" = None,
    mode: Literal["false", "auto"] = "auto",
    either: bool | str = False,
    sizes: tuple[int, ...] = (),
) -> None: ...


def bare(flag=True, count=1, name="a", anything=None, **more) -> None: ...  # noqa: ANN001, ANN003


def unresolved(flag: "OnlyForTypeCheckers" = True) -> None: ...  # noqa: F821


def value(function: Any, setting: str) -> Any:
    [result] = arguments_for(function, split_settings([setting])).values()
    return result


@pytest.mark.parametrize(
    ("function", "setting", "expected"),
    [
        *[(annotated, f"flag={word}", False) for word in ("false", "False", "FALSE", "no", "off", "false\r")],
        *[(annotated, f"flag={word}", True) for word in ("true", "True", "yes", "On")],
        (annotated, "flag=0", 0),
        (annotated, "count=010", 10),
        (annotated, "count=1_000", 1000),
        (annotated, "rate=1e-3", 0.001),
        (annotated, "rate=inf", float("inf")),
        (annotated, "name=1e3", "1e3"),
        (annotated, "name=false", "false"),
        (annotated, "name=a=b", "a=b"),
        (annotated, "name='a b'", "a b"),
        (annotated, "limit=null", None),
        (annotated, "quoted=false", False),
        (annotated, "mode=false", "false"),
        (annotated, "either=false", False),
        (annotated, "either=auto", "auto"),
        (annotated, "sizes=1,2", (1, 2)),
        (bare, "flag=false", False),
        (bare, "flag=max-autotune", "max-autotune"),
        (bare, "count=0.5", 0.5),
        (bare, "name=none", "none"),
        (bare, "name=3", 3),
        *[(bare, f"name={text}", text) for text in ("1.10", "1e3", "2024_01")],
        (bare, "anything=none", "none"),
        (bare, "other=[1]", [1]),
        (unresolved, "flag=false", False),
    ],
)
def test_a_value_gets_the_declared_type(function: Any, setting: str, expected: object) -> None:
    assert repr(value(function, setting)) == repr(expected)


@pytest.mark.parametrize(
    ("function", "setting"),
    [
        *[(annotated, setting) for setting in ("flag=flase", "flag=", "count=1,000", "count=10k", "rate=0,01")],
        *[(bare, f"{name}=false") for name in ("count", "anything", "other")],
        *[(bare, f"anything={word}") for word in ("no", "Off")],
    ],
)
def test_a_value_that_would_mean_something_else_is_refused(function: Any, setting: str) -> None:
    with pytest.raises(Refused, match=f"--set {setting}"):
        value(function, setting)


MISTYPED = [
    "s3:/bucket/run",
    "s3:bucket",
    "S3://bucket",
    "gs:/bucket",
    "nas:/runs",
    "$SCRATCH/run",
    "run\r",
    "~nob0dy/a",
]


@pytest.mark.parametrize("text", [*MISTYPED, "s3://bucket/run\r"])
@pytest.mark.parametrize("words", [["run", "job.py", "--dir"], ["status"], ["verify", "a", "--against"]])
def test_a_mistyped_place_is_not_taken_for_a_local_folder(words: list[str], text: str) -> None:
    with pytest.raises(Refused, match=r"write \./|white space"):
        command_line().parse_args([*words, text])


@pytest.mark.parametrize("text", ["./s3:/bucket", "s3://bucket/run", "runs/12:30", "12:30/a", "a b/~/$c", "/a:/b"])
def test_an_unusual_place_is_left_as_it_is(text: str) -> None:
    assert command_line().parse_args(["status", text]).dir == text


def test_a_tilde_is_the_home_unless_a_run_is_in_such_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", "/home/me")
    monkeypatch.chdir(tmp_path)
    words = ["run", "~/job.py", "--dir=~/run"]
    args = command_line().parse_args(words)
    assert (args.job, args.dir) == ("/home/me/job.py", "/home/me/run")
    (tmp_path / "~/run").mkdir(parents=True)
    with pytest.raises(Refused, match=r"/home/me/run, or \./~/run"):
        command_line().parse_args(words)
