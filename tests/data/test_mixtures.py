"""`TokenShards` and `Mixture` give the right examples, on a disk or on S3."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy
import psutil
import pytest
import torch

from tests.data.test_watch import Worker
from tests.jobs import mixed
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import S3Server
from unbroken.checkpoint.store import open_store
from unbroken.data import Mixture, TokenShards
from unbroken.data.memory import DataInMemory
from unbroken.errors import Refused

JOB = JOBS / "mixed.py"
SHARDS = {"a/0.bin": range(33), "a/1.bin": range(0), "a/2.bin": range(10, 34), "b/0.bin": range(63, 0, -1)}


def encoded(tokens: range) -> bytes:
    return numpy.array(tokens, "uint16").tobytes()


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    for name, tokens in SHARDS.items():
        (tmp_path / "data" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "data" / name).write_bytes(encoded(tokens))
    return tmp_path / "data"


def test_windows_follow_each_other_and_span_no_two_files(folder: Path) -> None:
    shards = TokenShards(folder / "a/*.bin", 8, torch.uint16)
    assert [(x.tolist(), y.tolist()) for x, y in map(shards.__getitem__, range(len(shards)))] == [
        (list(range(start, start + 8)), list(range(start + 1, start + 9))) for start in (0, 8, 16, 24, 10, 18)
    ]


def test_only_the_blocks_in_use_are_pinned_and_an_edit_is_found(folder: Path) -> None:
    with (folder / "b/0.bin").open("ab") as file:
        file.truncate(1 << 40)
    worker = Worker(mixed.job(f"{folder}/a/0.bin", f"{folder}/b/0.bin"))
    assert len(worker.step(1).pins) == 2
    (folder / "a/0.bin").write_bytes(encoded(range(1, 34)))
    assert worker.step(2).changed == f"{folder}/a/0.bin//0"


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda at: TokenShards(f"{at}/*.bin", 8, "uint16"), "No file with more than 8 tokens"),
        (lambda at: TokenShards(f"{at}/a/*.bin", 0, "uint16"), "positive integer"),
        (lambda at: TokenShards(f"{at}/a/*.bin", 8, "float32"), "an integer type"),
        (lambda at: TokenShards(f"{at}/a/*.bin", 8, "uint32"), "no flat file of uint32"),
        (lambda _: Mixture([[1], []], [1, 1]), "Data set 1"),
        *(
            (lambda _, w=w: Mixture([[1], [2]], w), "needs 2 weights")
            for w in ([1], [0, 0], [2, -1], [1, numpy.nan], 1)
        ),
        (lambda _: Mixture([[1], [2]], lambda at: [1, 4 - at])[9], "at position 5"),
    ],
)
def test_a_bad_value_is_refused(folder: Path, make: Callable[[Path], object], message: str) -> None:
    with pytest.raises(Refused, match=message):
        make(folder)


@pytest.mark.parametrize(
    "weights",
    [lambda _: (0.7, 0.299, 0.001), lambda at: (1, 0, 2) if at < 15_001 else (0, 5, 1), lambda at: (at, 9000, 100)],
    ids=["constant", "switch", "slope"],
)
def test_each_source_has_its_share_at_every_position(weights: Any) -> None:
    mixture = Mixture([range(97), range(1000), range(5)], weights).in_order_of_a_run(seed=3, shuffle=True)
    drawn, due = [list[int]() for _ in range(3)], numpy.zeros(3)
    for position in range(30_000):
        source, index = mixture.source_of(position)
        drawn[source].append(index)
        due += numpy.array(weights(position)) / sum(weights(position))
        assert weights(position)[source] and abs(due - list(map(len, drawn))).max() < 3 + position / 5000
    for indices, size in zip(drawn, (97, 1000, 5), strict=True):
        first, second = indices[:size], indices[size : 2 * size]
        assert sorted(first) == sorted(second) == list(range(size)) and first != second


def test_a_late_position_needs_few_calls_of_the_weights() -> None:
    asked = list[int]()
    mixture = Mixture([range(10**13)] * 2, lambda at: asked.append(at) or ((1, 0) if at < 10**12 - 7 else (0, 1)))
    assert mixture.source_of(10**12) == (1, 7) and len(asked) < 100_000


def test_changing_weights_within_another_data_set_are_refused(folder: Path) -> None:
    job = mixed.job(f"{folder}/a/*", f"{folder}/b/*")
    with pytest.raises(Refused, match="must be the job's `dataset` itself"):
        Worker(replace(job, dataset=torch.utils.data.Subset(job.dataset, range(2, 9)))).step(1)


def test_a_mixture_from_s3_survives_chaos_and_a_new_version_is_refused(
    folder: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path / "s3") as s3:
        s3.use(monkeypatch)
        store = open_store(location := s3.location("tokens"))
        for name, tokens in (SHARDS | {"a/deeper/0.bin": range(20)}).items():
            store.put(name, encoded(tokens))
        patterns = f"{location}/a/*.bin", f"{folder}/b/*.bin"
        remote, local = mixed.job(*patterns), mixed.job(f"{folder}/a/*.bin", patterns[1])
        assert Worker(remote).load(20) == Worker(local).load(20)
        assert len(TokenShards(f"{location}/**/0.bin", 8, "uint16")) == 4 + 2 + 7
        given = sets(first=patterns[0], second=patterns[1], steps=50, pause=0.02)
        faults = "--gap", 1, "--max-faults", 4
        chaos = unbroken("chaos", JOB, "--dir", tmp_path / "run", "--workers", 4, "--stages", 2, *faults, *given)
        assert "faults: none" not in chaos.output
        pinned = DataInMemory(mixed.job(*patterns)).digests
        store.put("a/0.bin", encoded(range(1, 34)))
        assert DataInMemory(mixed.job(*patterns)).digests != pinned
        with pytest.raises(Refused, match=r"a/0\.bin has changed"):
            remote.dataset.datasets[0][0]


def test_a_shard_that_is_edited_under_a_replaced_worker_ends_the_run(folder: Path, tmp_path: Path) -> None:
    given = {"first": f"{folder}/a/*", "second": f"{folder}/b/*"}
    line = "--dir", tmp_path / "run", "--json", *sets(**given, steps=10_000, pause=0.01)
    with Command("run", JOB, *line, "--workers", 1, "--deadline", 60) as run:
        (worker,) = run.wait_for("layout")["workers"]
        run.wait_for("step", lambda event: event["step"] == 20)
        psutil.Process(worker["pid"]).kill()
        run.wait_for("step", lambda event: event["step"] >= 30, since=run.events.index(run.wait_for("evicted")))
        with (folder / "b/0.bin").open("r+b") as file:
            file.write(encoded(range(63)))
        assert "b/0.bin" in run.wait_for("failed")["message"]
        run.wait(2)
    (folder / "b/0.bin").write_bytes(encoded(SHARDS["b/0.bin"]))
    line = "--dir", tmp_path / "reference", "--json", *sets(**given, steps=max(run.bits()))
    assert run.bits() == unbroken("reference", JOB, *line).bits()
