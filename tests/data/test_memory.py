"""Data in memory is hashed wherever the data set keeps it, and nothing else about the process is."""

import logging
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy
import pytest
import torch
from tokenizers import Tokenizer, models
from transformers import PreTrainedTokenizerFast

from tests.data.test_start import JOB, Hooked
from unbroken.data import memory
from unbroken.data.memory import DataInMemory

TABLE = numpy.zeros(100)


@dataclass(slots=True)
class Record:
    label: float


@dataclass
class Features:
    tokens: list[float]


def digests(held: object) -> set[str]:
    return set(DataInMemory(replace(JOB, dataset=Hooked(held))).digests.values())


def cyclic(values: list[float]) -> object:
    nodes: list[Any] = [SimpleNamespace(value=value) for value in values]
    for node in nodes:
        node.all = nodes
    return nodes


HOLDERS: dict[str, Callable[[list[float]], object]] = {
    "tensor": torch.tensor,
    "bfloat16": lambda values: torch.tensor(values).bfloat16(),
    "array": numpy.array,
    "column": lambda values: numpy.array([values, values]).T.copy()[:, 0],
    "overlapping windows": lambda values: torch.tensor(values).unfold(0, 50, 1),
    "sparse": lambda values: torch.tensor(values).to_sparse(),
    "list": list,
    "deque": deque,
    "rows": lambda values: list(zip(torch.tensor(values)[:, None], range(300), strict=True)),
    "dictionary": lambda values: dict(enumerate(values)),
    "records": lambda values: [{"text": f"a b {value}", "path": "/data/1.txt"} for value in values],
    "objects": lambda values: [Record(value) for value in values],
    "plain objects": lambda values: [Features([value] * 20) for value in values],
    "objects that refer to each other": cyclic,
    "text": str,
    "texts with a slash": lambda values: [f"{value}/2" for value in values],
    "comments": lambda values: [f"// {value} /" for value in values],
    "bytes": lambda values: numpy.array(values).tobytes(),
    "paths": lambda values: [Path(f"/data/{value}.jpg") for value in values],
    "closure": lambda values: lambda index: values[index],
    "partial": lambda values: partial(max, values),
    "tokenizer": lambda values: PreTrainedTokenizerFast(
        tokenizer_object=Tokenizer(models.WordLevel({f"{n} {value}": n for n, value in enumerate(values)}, "0 0.0"))
    ),
}


@pytest.mark.parametrize("kind", HOLDERS)
def test_one_other_number_shows(kind: str) -> None:
    values = [float(number) for number in range(300)]
    first, second = (digests(HOLDERS[kind](list(values))) for _ in range(2))
    values[123] = -1.0
    assert first == second != digests(HOLDERS[kind](values))


def test_a_global_that_the_data_set_names_shows(monkeypatch: pytest.MonkeyPatch) -> None:
    before = digests(lookup := lambda index: TABLE[index])
    monkeypatch.setitem(globals(), "TABLE", TABLE + 1)
    assert digests(lookup) != before


def test_what_belongs_to_the_host_or_the_process_does_not_count(tmp_path: Path) -> None:
    def held(host: int) -> object:
        (folder := tmp_path / f"copy{host}" / "cat").mkdir(parents=True, exist_ok=True)
        return SimpleNamespace(
            rank=torch.tensor([host]),
            options={"steps": 100 * host, **{f"option{number}": number for number in range(40)}},
            shards=[SimpleNamespace(folder=str(folder.parent), path=Path(f"/{host}/{n}.bin")) for n in range(50)],
            images=[(f"{folder}/{number}.jpg", number) for number in range(50)],
            generators=(random.Random(), numpy.random.default_rng(), numpy.random.RandomState(), torch.Generator()),
            others=(time.time(), os.environ, logging.getLogger(), threading.Lock(), os),
        )

    assert digests(held(1)) == digests(held(2)) != digests(None)


def test_the_working_directory_does_not_count(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    names = [[f"shards/{number}{suffix}" for number in range(50)] for suffix in (".npy", "")]
    elsewhere = digests(names)
    (tmp_path / "shards").mkdir()
    monkeypatch.chdir(tmp_path)
    memory._is_folder.cache_clear()
    assert digests(names) == elsewhere


def test_a_mapped_file_is_not_read_unless_job_has_changed_it_in_memory(tmp_path: Path) -> None:
    numpy.arange(100.0).tofile(tmp_path / "rows")
    mapped = numpy.memmap(tmp_path / "rows", float, "c")
    assert digests(torch.from_numpy(mapped)) == digests(None)
    mapped *= 2
    assert digests(mapped) == digests(numpy.arange(100.0) * 2)
